package org.zinnia.protocol.crypto;

import java.io.IOException;
import java.net.URI;

/**
 * Opens keys that are held outside the process, such as in a hardware security module. An
 * implementation is registered as a {@link java.util.ServiceLoader} service and selected by the
 * scheme of the URI that a key file holds in place of a private key.
 */
public interface SigningKeyProvider {
  /** Returns the URI scheme in lower case, such as "pkcs11". */
  String getScheme();

  /** The key must be thread-safe and usable for the life of the process. */
  SigningKey openKey(URI reference) throws IOException;
}
