package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.zinnia.client.connection.CachingVerifier;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;

class CachingVerifierTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  private final AtomicInteger callCount = new AtomicInteger();
  private final SignatureVerifier countingVerifier =
      new SignatureVerifier() {
        @Override
        public boolean verify(PublicKey key, byte[] message, Signature signature) {
          callCount.incrementAndGet();
          return LibraryVerifier.INSTANCE.verify(key, message, signature);
        }

        @Override
        public boolean isValidKey(PublicKey key) {
          return LibraryVerifier.INSTANCE.isValidKey(key);
        }
      };

  @Test
  void acceptsARememberedSignatureOnlyWithItsKeyAndMessage() {
    var verifier = new CachingVerifier(countingVerifier);
    var key = MockChain.createKey("first");
    var otherKey = MockChain.createKey("second");
    byte[] message = {1};
    Signature signature = key.sign(message);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(verifier.verify(key.getPublicKey(), message, signature)).isTrue();
      assertThat(verifier.verify(key.getPublicKey(), new byte[] {2}, signature)).isFalse();
      assertThat(verifier.verify(otherKey.getPublicKey(), message, signature)).isFalse();
      assertThat(verifier.verify(key.getPublicKey(), message, otherKey.sign(message))).isFalse();
    }

    assertThat(callCount).hasValue(7);
  }

  @Test
  void verifiesTheProofsOfAForkOnceInARuntime() {
    var anchor = cluster.chain.getHistory().withVerifier(countingVerifier);
    cluster.chain.recoverFromFork(0);
    var proof = cluster.chain.getHistory().getRecords().getFirst().getAllProofs().getFirst();
    try (var process = new SimulatedProcess(cluster, anchor)) {
      proof.verify(process.runtime.getHistory().getVerifier());
      int firstCount = callCount.get();

      proof.verify(process.runtime.getHistory().getVerifier());

      assertThat(callCount).hasPositiveValue().hasValue(firstCount);
    }
  }
}
