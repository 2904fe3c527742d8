package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.file.DurableFiles;
import org.zinnia.protocol.hash.Digest;

/**
 * A machine's statement that this release runs on it, reads its configuration, and has indexed its
 * log up to {@code height}. A node of an earlier release cannot report any of that.
 */
record UpgradeReadiness(
    int version, Digest chainId, PublicKey transportKey, long height, Signature signature) {
  private static final int FORMAT_VERSION = 1;

  static UpgradeReadiness sign(Digest chainId, long height, SigningKey transportKey) {
    return new UpgradeReadiness(
        FORMAT_VERSION,
        chainId,
        transportKey.getPublicKey(),
        height,
        transportKey.sign(createSignedBytes(chainId, height)));
  }

  /** Throws {@link InvalidDataException} unless the file is signed for this chain. */
  static UpgradeReadiness readFile(Path file, EpochHistory history) throws IOException {
    try {
      UpgradeReadiness statement =
          RecordMapper.fromJson(
              Documents.parseJson(Files.readAllBytes(file)), UpgradeReadiness.class);
      InvalidDataException.require(
          statement.version == FORMAT_VERSION,
          "its version is %d, expected %d",
          statement.version,
          FORMAT_VERSION);
      Documents.requireChain(statement.chainId, history);
      InvalidDataException.require(
          history
              .getVerifier()
              .signatureVerifier()
              .verify(
                  statement.transportKey,
                  createSignedBytes(statement.chainId, statement.height),
                  statement.signature),
          "it is not signed by its transport key");
      return statement;
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  void writeFile(Path file) throws IOException {
    DurableFiles.createFile(
        file, Documents.formatJson(RecordMapper.toJson(this)).getBytes(StandardCharsets.UTF_8));
  }

  private static byte[] createSignedBytes(Digest chainId, long height) {
    return Domain.UPGRADE_READINESS.createWriter().write(chainId).writeLong(height).toBytes();
  }
}
