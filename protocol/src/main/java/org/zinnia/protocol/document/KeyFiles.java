package org.zinnia.protocol.document;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.URISyntaxException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ServiceLoader;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SigningKeyProvider;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.file.DurableFiles;

/**
 * Key files. One holds either a private key, as unencrypted PKCS#8 in PEM form, or the URI of a key
 * that a {@link SigningKeyProvider} opens.
 */
public final class KeyFiles {
  private static final int MAXIMUM_LENGTH = 4096;
  private static final Pattern KEY_URI = Pattern.compile("([a-z][a-z0-9+.-]{0,31}):\\S+");

  private KeyFiles() {}

  /** Creates {@code file} with mode 0600. It never replaces an existing file. */
  public static void write(Path file, SoftwareSigningKey key) throws IOException {
    DurableFiles.createFile(
        file,
        key.toPem().getBytes(StandardCharsets.US_ASCII),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  public static SigningKey read(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      String text = new String(input.readNBytes(MAXIMUM_LENGTH), StandardCharsets.US_ASCII).strip();
      Matcher reference = KEY_URI.matcher(text);
      return reference.matches()
          ? openReference(reference.group(1), text)
          : SoftwareSigningKey.fromPem(text);
    } catch (IllegalArgumentException exception) {
      throw new InvalidDataException(file + ": " + exception.getMessage());
    }
  }

  /** A URI can hold a PIN, so no error message repeats it. */
  private static SigningKey openReference(String scheme, String text) throws IOException {
    // The last provider of a scheme wins, so one in ZINNIA_CLASSPATH replaces the shipped one.
    for (SigningKeyProvider provider :
        ServiceLoader.load(SigningKeyProvider.class).stream()
            .map(ServiceLoader.Provider::get)
            .toList()
            .reversed()) {
      if (provider.getScheme().equals(scheme)) {
        try {
          return provider.openKey(new URI(text));
        } catch (URISyntaxException exception) {
          throw new IllegalArgumentException("the key URI is invalid: " + exception.getReason());
        }
      }
    }
    throw new IllegalArgumentException(
        "no SigningKeyProvider on the class path has the scheme \""
            + scheme
            + "\"; see ZINNIA_CLASSPATH");
  }
}
