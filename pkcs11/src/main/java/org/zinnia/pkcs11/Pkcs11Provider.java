package org.zinnia.pkcs11;

import java.io.IOException;
import java.net.URI;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SigningKeyProvider;

/**
 * Opens the key that an RFC 7512 URI names. An error that a retry cannot correct, such as a wrong
 * PIN, is an {@link IllegalArgumentException}; an unavailable device is an {@link IOException}.
 */
public final class Pkcs11Provider implements SigningKeyProvider {
  @Override
  public String getScheme() {
    return "pkcs11";
  }

  @Override
  public SigningKey openKey(URI reference) throws IOException {
    KeyUri uri = KeyUri.parse(reference);
    return new TokenKey(Cryptoki.loadModule(uri.getModulePath()), uri);
  }
}
