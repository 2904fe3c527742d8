package org.zinnia.ledger;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;

/**
 * The valid gateway and admin keys after the last executed block, for any thread. A reader may see
 * a stale or speculative key; execution uses a verdict only if its key is the right one.
 */
public final class GatewayKeys {
  private final Map<Integer, PublicKey> keys = new ConcurrentHashMap<>();
  private final EntryVerifier verifier;

  /** Creates an empty set for {@link Ledger#fromSnapshot} to fill. */
  public GatewayKeys(CertificateVerifier verifier) {
    this.verifier = new EntryVerifier(verifier);
  }

  /** Returns null for an unknown or revoked gateway. */
  public @Nullable PublicKey getKey(int gatewayId) {
    return keys.get(gatewayId);
  }

  /**
   * Returns all keys, in no particular order. The ledger passes only keys that it installs by
   * execution to {@link SignatureVerifier#registerKey}; the host registers these after loading.
   */
  public List<PublicKey> listKeys() {
    return List.copyOf(keys.values());
  }

  /** Records a verdict for each entry with a known key, unless the batch has verdicts already. */
  public void checkSignatures(Batch batch) {
    checkSignatures(List.of(batch));
  }

  /** Like {@link #checkSignatures(Batch)}, with one call of the verifier for all batches. */
  public void checkSignatures(List<Batch> batches) {
    verifier.verifyBatches(
        batches.stream().filter(batch -> batch.getSignatureChecks() == null).toList(),
        this::selectKey);
  }

  SignatureVerdicts createVerdicts() {
    return createVerdicts(this::selectKey);
  }

  SignatureVerdicts createVerdicts(EntryVerifier.KeySelector selector) {
    return new ComputedVerdicts(verifier, selector);
  }

  void putKey(int gatewayId, PublicKey key) {
    keys.put(gatewayId, key);
  }

  void removeKey(int gatewayId) {
    keys.remove(gatewayId);
  }

  /** A key that stays valid is never absent in between. */
  void replaceKeys(Map<Integer, PublicKey> validKeys) {
    keys.putAll(validKeys);
    keys.keySet().retainAll(validKeys.keySet());
  }

  private @Nullable PublicKey selectKey(Batch batch, int index) {
    return getKey(batch.getGatewayId(index));
  }
}
