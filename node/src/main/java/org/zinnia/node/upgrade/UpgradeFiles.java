package org.zinnia.node.upgrade;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.zinnia.io.ThrottledLog;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.file.DurableFiles;

/**
 * The files in {@code upgrade} below the signer directory. Each is replaced atomically. Releases of
 * all protocol versions share them, so their format never changes. A damaged file reads as null.
 */
public final class UpgradeFiles {
  /** The release that waits for an approval. */
  private static final String STAGED_FILE_NAME = "staged.json";

  /** The release that owns the node's state. No lower protocol version opens that state. */
  private static final String ACTIVE_FILE_NAME = "active.json";

  /** The protocol version for which the node has stopped signing. */
  private static final String APPROVED_FILE_NAME = "approved.json";

  private static final ThrottledLog LOG = new ThrottledLog(UpgradeFiles.class);

  private record Approved(int protocolVersion) {}

  private final Path signerDirectory;
  private final Path directory;

  public UpgradeFiles(NodeConfig config) {
    signerDirectory = config.signerDirectory();
    directory = signerDirectory.resolve("upgrade");
  }

  Path getActiveFile() {
    return directory.resolve(ACTIVE_FILE_NAME);
  }

  Path getStagedFile() {
    return directory.resolve(STAGED_FILE_NAME);
  }

  public @Nullable InstalledRelease readStaged() throws IOException {
    return readFile(STAGED_FILE_NAME, InstalledRelease.class);
  }

  /** Null removes the staged release. */
  public void writeStaged(@Nullable InstalledRelease staged) throws IOException {
    writeFile(STAGED_FILE_NAME, staged);
  }

  /** Returns null until the node has started once. */
  public @Nullable InstalledRelease readActive() throws IOException {
    return readFile(ACTIVE_FILE_NAME, InstalledRelease.class);
  }

  void writeActive(InstalledRelease active) throws IOException {
    writeFile(ACTIVE_FILE_NAME, active);
  }

  @Nullable Integer readApprovedVersion() throws IOException {
    Approved approved = readFile(APPROVED_FILE_NAME, Approved.class);
    return approved == null ? null : approved.protocolVersion;
  }

  void writeApprovedVersion(@Nullable Integer version) throws IOException {
    writeFile(APPROVED_FILE_NAME, version == null ? null : new Approved(version));
  }

  private <T> @Nullable T readFile(String name, Class<T> type) throws IOException {
    Path file = directory.resolve(name);
    try {
      return RecordMapper.fromJson(Documents.parseJson(Files.readAllBytes(file)), type);
    } catch (NoSuchFileException _) {
      return null;
    } catch (InvalidDataException exception) {
      LOG.atWarn()
          .addKeyValue("file", file)
          .addKeyValue("reason", exception.getMessage())
          .log("ignoring a damaged file");
      return null;
    }
  }

  private void writeFile(String name, @Nullable Object content) throws IOException {
    Path file = directory.resolve(name);
    if (content == null) {
      if (Files.deleteIfExists(file)) {
        DurableFiles.syncParentDirectory(file);
      }
      return;
    }
    if (!NodeLayout.hasEntries(signerDirectory)) {
      throw new IOException("signer_directory " + signerDirectory + " is missing or empty");
    }
    Files.createDirectories(directory);
    DurableFiles.syncParentDirectory(directory);
    DurableFiles.replaceFile(
        file, Documents.formatJson(RecordMapper.toJson(content)).getBytes(StandardCharsets.UTF_8));
  }
}
