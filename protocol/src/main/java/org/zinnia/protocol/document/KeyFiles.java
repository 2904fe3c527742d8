package org.zinnia.protocol.document;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.SoftwareSigningKey;

/** Private key files: unencrypted PKCS#8 in PEM form, readable only by their owner. */
public final class KeyFiles {
  private static final int MAXIMUM_LENGTH = 4096;

  private KeyFiles() {}

  /** Creates {@code file} with mode 0600. It never replaces an existing file. */
  public static void write(Path file, SoftwareSigningKey key) throws IOException {
    DurableFiles.createFile(
        file,
        key.toPem().getBytes(StandardCharsets.US_ASCII),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  public static SoftwareSigningKey read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return SoftwareSigningKey.fromPem(
          new String(input.readNBytes(MAXIMUM_LENGTH), StandardCharsets.US_ASCII));
    } catch (IllegalArgumentException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }
}
