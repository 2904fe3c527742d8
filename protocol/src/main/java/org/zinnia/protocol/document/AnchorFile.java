package org.zinnia.protocol.document;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.MissingRecordsException;
import org.zinnia.protocol.epoch.RecordSource;
import org.zinnia.protocol.epoch.TrustState;

/**
 * A genesis file or a trust anchor, with the epoch records that this machine has for it: its {@link
 * RecordFile}, and the {@link TrustFile}s in which clients store what they have verified.
 */
public record AnchorFile(Path path) implements RecordSource {
  @Override
  public EpochHistory loadHistory(EpochHistory anchor, int recordCount) {
    try {
      return RecordFile.ofAnchor(path).loadHistory(anchor, recordCount);
    } catch (MissingRecordsException missing) {
      try {
        TrustState state = TrustState.of(anchor.getPrefix(0));
        for (Path file : listReadableEpochsFiles(anchor)) {
          state = TrustFile.readState(state, file);
        }
        if (state.getHistory().getEpoch() >= Math.max(recordCount, anchor.getFirstEpoch())) {
          return anchor.mergeHistory(state.getHistory());
        }
      } catch (IOException | InvalidDataException exception) {
        missing.addSuppressed(exception);
      }
      throw missing;
    }
  }

  /** An earlier process may have been able to write only one of the files. */
  public List<Path> listReadableEpochsFiles(EpochHistory anchor) throws IOException {
    return listEpochsFiles(anchor).stream()
        .filter(file -> Files.isRegularFile(file) && Files.isReadable(file))
        .toList();
  }

  /** Returns the files in which a client should try to store new records, the best first. */
  public List<Path> listTargetEpochsFiles(EpochHistory anchor) throws IOException {
    List<Path> files = listEpochsFiles(anchor);
    return Files.isWritable(Objects.requireNonNull(path.toAbsolutePath().getParent()))
        ? files
        : List.of(files.getLast());
  }

  /** Returns the file beside the anchor, if this chain can use it, and the user's own. */
  private List<Path> listEpochsFiles(EpochHistory anchor) throws IOException {
    Path sharedFile = Path.of(path + ".epochs");
    String stateDirectory =
        Objects.requireNonNullElse(
            System.getenv("XDG_STATE_HOME"), System.getProperty("user.home") + "/.local/state");
    Path userFile = Path.of(stateDirectory, "zinnia", anchor.getChainId().toHex() + ".epochs");
    return TrustFile.isOfAnotherChain(anchor, sharedFile)
        ? List.of(userFile)
        : List.of(sharedFile, userFile);
  }
}
