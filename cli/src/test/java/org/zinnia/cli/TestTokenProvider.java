package org.zinnia.cli;

import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SigningKeyProvider;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.hash.Digest;

/** Stands in for a hardware security module: its keys can sign, and cannot be exported. */
public final class TestTokenProvider implements SigningKeyProvider {
  /** The threads that have signed with a replica key. */
  static final Set<String> REPLICA_THREAD_NAMES = ConcurrentHashMap.newKeySet();

  /** The key files, such as bank0/replica.key, whose keys cannot sign. */
  static final Set<String> FAILING_KEYS = ConcurrentHashMap.newKeySet();

  static final AtomicInteger FAILURE_COUNT = new AtomicInteger();

  @Override
  public String getScheme() {
    return "test-token";
  }

  @Override
  public SigningKey openKey(URI reference) {
    SigningKey key =
        SoftwareSigningKey.fromSeed(
            Digest.compute(reference.toString().getBytes(StandardCharsets.UTF_8)).encode());
    return new SigningKey() {
      @Override
      public PublicKey getPublicKey() {
        return key.getPublicKey();
      }

      @Override
      public Signature sign(byte[] message) {
        String name = reference.getSchemeSpecificPart();
        if (FAILING_KEYS.contains(name)) {
          FAILURE_COUNT.incrementAndGet();
          throw new KeyUnavailableException("the test token is offline", new IOException());
        }
        if (name.endsWith("replica.key")) {
          REPLICA_THREAD_NAMES.add(Thread.currentThread().getName());
        }
        return key.sign(message);
      }
    };
  }
}
