package org.zinnia.node.runner;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.consensus.api.EpochStore;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.file.DurableFiles;

/**
 * Ties a signer directory to its chain and replica keys. Another replica's state says nothing about
 * what this key has signed, so with it the replica could sign twice, or never vote.
 */
final class SignerOwner {
  private static final String FILE_NAME = "OWNER";
  private static final String FORMAT = "zinnia-signer 1";

  private SignerOwner() {}

  /**
   * Refuses a foreign state, and otherwise records the present owner. The caller holds the lock.
   */
  static void claimDirectory(
      Path directory, NodeStorage storage, EpochHistory knownHistory, NodeKeys keys)
      throws IOException {
    Path file = directory.resolve(FILE_NAME);
    List<String> storedLines =
        Files.exists(file) ? Files.readAllLines(file, StandardCharsets.ISO_8859_1) : List.of();
    String firstLine = FORMAT + " " + knownHistory.getChainId().toHex();
    List<String> ownKeys =
        keys.replicaKeys().stream().map(key -> key.getPublicKey().toHex()).toList();
    List<String> storedKeys = storedLines.stream().skip(1).toList();
    byte[] state = storage.signerStore().load();
    if (state != null && !Arrays.equals(state, SignerState.createInitial().encode())) {
      if (storedLines.isEmpty()
          ? !hasOwnCertificate(state, storage, knownHistory)
          : !storedLines.getFirst().equals(firstLine)) {
        throw createError(directory, "of another chain than " + knownHistory.getChainId().toHex());
      }
      // A seat that changes its key holds both keys for a while.
      if (!ownKeys.isEmpty()
          && !storedKeys.isEmpty()
          && Collections.disjoint(ownKeys, storedKeys)) {
        throw createError(
            directory,
            "of replica key " + storedKeys.getFirst() + ", which replica_key_files lacks");
      }
    }
    List<String> lines =
        Stream.concat(Stream.of(firstLine), (ownKeys.isEmpty() ? storedKeys : ownKeys).stream())
            .toList();
    if (!lines.equals(storedLines)) {
      DurableFiles.replaceFile(
          file, (String.join("\n", lines) + "\n").getBytes(StandardCharsets.ISO_8859_1));
    }
  }

  /** A directory without the file shows its chain only in the signatures that its state holds. */
  private static boolean hasOwnCertificate(
      byte[] state, NodeStorage storage, EpochHistory knownHistory) {
    Certificate entry = ByteReader.decode(state, SignerState::read).main().viewEntry();
    EpochHistory history =
        knownHistory.getPrefix(0).mergeRecords(EpochStore.loadRecords(storage.chainStore()));
    return entry == null
        || entry.statement().epoch() > history.getEpoch()
        || !history
            .getVerifier()
            .findValidSigners(entry, history.getCommittee(entry.statement().epoch()))
            .isEmpty();
  }

  private static IOException createError(Path directory, String owner) {
    return new IOException(
        "signer_directory "
            + directory
            + " holds the signer state "
            + owner
            + ". Mount this replica's own, or if that is lost run `zinnia node rejoin`");
  }
}
