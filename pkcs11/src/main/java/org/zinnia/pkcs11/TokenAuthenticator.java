package org.zinnia.pkcs11;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Logs in to the tokens of one module. It never presents a refused PIN to the same token again, for
 * any key, because a few attempts lock the token.
 */
final class TokenAuthenticator {
  private final Cryptoki module;
  private final Map<Map<String, String>, Set<ByteBuffer>> refusedPinsByToken =
      new ConcurrentHashMap<>();

  TokenAuthenticator(Cryptoki module) {
    this.module = module;
  }

  /** Throws {@link IllegalArgumentException} if the token refuses or has refused {@code pin}. */
  void authenticateSession(long slot, long session, byte[] pin) throws CryptokiException {
    Map<String, String> tokenIdentifiers = new HashMap<>(module.describeToken(slot));
    // A token can have another slot after a reset of the module.
    tokenIdentifiers.remove("slot-id");
    Set<ByteBuffer> refusedPins =
        refusedPinsByToken.computeIfAbsent(tokenIdentifiers, _ -> new HashSet<>());
    synchronized (refusedPins) {
      if (refusedPins.contains(ByteBuffer.wrap(pin))) {
        throw new IllegalArgumentException("the token has refused this PIN before");
      }
      try {
        module.logIn(session, pin);
      } catch (CryptokiException exception) {
        if (!exception.isPinRefusal()) {
          throw exception;
        }
        refusedPins.add(ByteBuffer.wrap(pin));
        throw new IllegalArgumentException(
            "the token refuses the PIN: " + exception.getMessage(), exception);
      }
    }
  }
}
