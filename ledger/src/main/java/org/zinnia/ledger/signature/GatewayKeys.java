package org.zinnia.ledger.signature;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Ids;

/**
 * The valid gateway and admin keys after the last executed block, for any thread. A reader may see
 * a stale or speculative key; execution uses a verdict only if its key is the right one.
 */
public final class GatewayKeys {
  private final EntryVerifier verifier;
  private final SignatureVerifier signatureVerifier;
  private final KeyTableQuota tableQuota;

  /** Banks choose the ids. This map keeps colliding ones in a tree. */
  private volatile Map<Integer, PublicKey> keys = new ConcurrentHashMap<>();

  private volatile int bankCount = 1;

  /** Replaced after each new key, and read before keys are selected. */
  private volatile Object version = new Object();

  /** Creates an empty set for {@link Ledger#fromSnapshot} to fill. */
  public GatewayKeys(CertificateVerifier verifier) {
    this(
        new EntryVerifier(verifier),
        verifier.signatureVerifier(),
        new KeyTableQuota(verifier.signatureVerifier().getKeyCapacity()));
  }

  private GatewayKeys(
      EntryVerifier verifier, SignatureVerifier signatureVerifier, KeyTableQuota tableQuota) {
    this.verifier = verifier;
    this.signatureVerifier = signatureVerifier;
    this.tableQuota = tableQuota;
  }

  /** Creates an empty set for a copy of the ledger. Both sets have one quota of tables. */
  public GatewayKeys createPrivateKeys() {
    return new GatewayKeys(verifier, signatureVerifier, tableQuota);
  }

  /** Returns null for an unknown or revoked gateway. */
  public @Nullable PublicKey getKey(int gatewayId) {
    return keys.get(gatewayId);
  }

  /** Returns the number of valid keys of each bank, by its number. */
  public int[] countKeysByBank() {
    int[] counts = new int[bankCount];
    for (int gatewayId : keys.keySet()) {
      int bank = Ids.getGatewayBank(gatewayId);
      if (bank < counts.length) {
        counts[bank]++;
      }
    }
    return counts;
  }

  /**
   * Builds the verifier's tables for the current keys, within each bank's quota. Execution does
   * that for the keys that it installs, and the host calls this after loading a state.
   */
  public void registerKeys() {
    // Gateway ids fall into few bins of the map, which would therefore not split among threads.
    new ArrayList<>(keys.entrySet())
        .parallelStream().forEach(entry -> registerKey(entry.getKey(), entry.getValue()));
  }

  /** Builds the verifier's table for a valid key, unless that exceeds its bank's quota. */
  public void registerKey(int gatewayId, PublicKey key) {
    if (tableQuota.admitKey(Ids.getGatewayBank(gatewayId), bankCount, key)) {
      signatureVerifier.registerKey(key);
    }
  }

  /** Records a verdict for each group with a known key, unless the batch has verdicts already. */
  public void checkSignatures(Batch batch) {
    checkSignatures(List.of(batch));
  }

  /** Like {@link #checkSignatures(Batch)}, with one call of the verifier for all batches. */
  public void checkSignatures(List<Batch> batches) {
    verifier.verifyBatches(
        batches.stream().filter(batch -> batch.getSignatureChecks() == null).toList(),
        this::selectKey,
        version);
  }

  public PartialCheck createPartialCheck(Batch batch, int partCount) {
    return new PartialCheck(verifier, this::selectKey, version, batch, partCount);
  }

  /** Returns whether the batch was checked before one of its senders got its present key. */
  public boolean hasStaleVerdicts(Batch batch) {
    Batch.SignatureChecks checks = batch.getSignatureChecks();
    if (checks == null || version.equals(checks.keySetVersion())) {
      return false;
    }
    for (int group = 0; group < batch.getGroupCount(); group++) {
      PublicKey key = selectKey(batch, batch.getGroupStart(group));
      if (key != null && !checks.hasKey(group, key)) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns a task for any thread, which computes the batch's verdicts under the keys of this
   * moment.
   */
  public Supplier<Batch.SignatureChecks> prepareRefresh(Batch batch) {
    @Nullable PublicKey[] selectedKeys = EntryVerifier.selectKeys(batch, this::selectKey);
    return () -> verifier.refreshVerdicts(batch, selectedKeys);
  }

  /** Returns how many groups the executing thread has verified itself. */
  public long getInlineCheckCount() {
    return verifier.getInlineCheckCount();
  }

  public SignatureVerdicts createVerdicts() {
    return createVerdicts(this::selectKey);
  }

  public SignatureVerdicts createVerdicts(EntryVerifier.KeySelector selector) {
    return new ComputedVerdicts(verifier, selector);
  }

  public void putKey(int gatewayId, PublicKey key) {
    keys.put(gatewayId, key);
    version = new Object();
  }

  public void removeKey(int gatewayId) {
    keys.remove(gatewayId);
  }

  public void replaceKeys(Map<Integer, PublicKey> validKeys, int newBankCount) {
    bankCount = newBankCount;
    keys = new ConcurrentHashMap<>(validKeys);
    version = new Object();
  }

  private @Nullable PublicKey selectKey(Batch batch, int index) {
    return getKey(batch.getGatewayId(index));
  }
}
