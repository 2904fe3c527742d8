package org.zinnia.ledger.signature;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;

/**
 * The valid gateway and admin keys after the last executed block, for any thread. A reader may see
 * a stale or speculative key; execution uses a verdict only if its key is the right one.
 */
public final class GatewayKeys {
  private final Int2ObjectOpenHashMap<PublicKey> keys = new Int2ObjectOpenHashMap<>();
  private final EntryVerifier verifier;

  /** An unchanging copy of {@link #keys} for reads without a lock; null after a change. */
  private volatile @Nullable Int2ObjectMap<PublicKey> publishedKeys;

  /** Creates an empty set for {@link Ledger#fromSnapshot} to fill. */
  public GatewayKeys(CertificateVerifier verifier) {
    this.verifier = new EntryVerifier(verifier);
  }

  /** Returns null for an unknown or revoked gateway. */
  public @Nullable PublicKey getKey(int gatewayId) {
    Int2ObjectMap<PublicKey> current = publishedKeys;
    return (current != null ? current : publishKeys()).get(gatewayId);
  }

  /**
   * Returns all keys, in no particular order. The ledger passes only keys that it installs by
   * execution to {@link SignatureVerifier#registerKey}; the host registers these after loading.
   */
  public synchronized List<PublicKey> listKeys() {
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

  public SignatureVerdicts createVerdicts() {
    return createVerdicts(this::selectKey);
  }

  public SignatureVerdicts createVerdicts(EntryVerifier.KeySelector selector) {
    return new ComputedVerdicts(verifier, selector);
  }

  public synchronized void putKey(int gatewayId, PublicKey key) {
    publishedKeys = null;
    keys.put(gatewayId, key);
  }

  public synchronized void removeKey(int gatewayId) {
    publishedKeys = null;
    keys.remove(gatewayId);
  }

  public synchronized void replaceKeys(Map<Integer, PublicKey> validKeys) {
    publishedKeys = null;
    keys.clear();
    keys.putAll(validKeys);
  }

  private synchronized Int2ObjectMap<PublicKey> publishKeys() {
    Int2ObjectMap<PublicKey> current = Objects.requireNonNullElseGet(publishedKeys, keys::clone);
    publishedKeys = current;
    return current;
  }

  private @Nullable PublicKey selectKey(Batch batch, int index) {
    return getKey(batch.getGatewayId(index));
  }
}
