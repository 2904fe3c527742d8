package org.zinnia.node.runner;

import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.crypto.KeyUnavailableException;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SigningKey;

/** Remembers which replica key has failed, so that its outage lasts until it signs again. */
final class ReplicaKeyMonitor {
  /** No signed format starts with this byte, so the signature states nothing. */
  private static final byte[] PROBE_MESSAGE = "zinnia key probe".getBytes(StandardCharsets.UTF_8);

  private volatile @Nullable SigningKey failedKey;

  NodeKeys monitorKeys(NodeKeys keys) {
    List<SigningKey> replicaKeys = keys.replicaKeys().stream().map(this::monitorKey).toList();
    return new NodeKeys(keys.transportKey(), replicaKeys, keys.memberStatement());
  }

  /** Throws {@link KeyUnavailableException} while a key fails. It can wait for the device. */
  void probeFailedKey() {
    SigningKey key = failedKey;
    if (key != null) {
      key.sign(PROBE_MESSAGE);
      failedKey = null;
    }
  }

  private SigningKey monitorKey(SigningKey key) {
    return new SigningKey() {
      @Override
      public PublicKey getPublicKey() {
        return key.getPublicKey();
      }

      @Override
      public Signature sign(byte[] message) {
        try {
          return key.sign(message);
        } catch (KeyUnavailableException exception) {
          failedKey = key;
          throw exception;
        }
      }
    };
  }
}
