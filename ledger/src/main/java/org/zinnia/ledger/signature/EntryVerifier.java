package org.zinnia.ledger.signature;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SignatureVerifier;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Batch.SignatureChecks;
import org.zinnia.protocol.entry.Entry;

/** Verifies entry signatures in place and records the verdicts on their batches. Thread-safe. */
final class EntryVerifier {
  /** Returns the key under which to verify an entry, or null to leave it unverified. */
  @FunctionalInterface
  public interface KeySelector {
    @Nullable PublicKey selectKey(Batch batch, int index);
  }

  private static final int TASK_ENTRY_COUNT = 32;

  private final SignatureVerifier verifier;
  private final byte[] signingPrefix;
  private final int messageLength;
  private final AtomicLong inlineCheckCount = new AtomicLong();

  EntryVerifier(CertificateVerifier certificateVerifier) {
    verifier = certificateVerifier.signatureVerifier();
    signingPrefix = Entry.createSigningPrefix(certificateVerifier.chainId()).toBytes();
    messageLength = signingPrefix.length + Entry.UNSIGNED_LENGTH;
  }

  long getInlineCheckCount() {
    return inlineCheckCount.get();
  }

  /** For the executing thread. */
  void verifyBatch(Batch batch, KeySelector selector) {
    inlineCheckCount.addAndGet(batch.getEntryCount());
    verifyBatches(List.of(batch), selector);
  }

  /** For the executing thread. */
  boolean verifyEntry(Batch batch, int index, PublicKey key) {
    inlineCheckCount.incrementAndGet();
    Request request = new Request(1);
    request.addEntry(batch, index, key);
    return request.verifyAll()[0];
  }

  /**
   * Returns the batch's verdicts under {@code keys}, without recording them. A block waits for
   * this, so it uses all cores.
   */
  SignatureChecks refreshVerdicts(Batch batch, @Nullable PublicKey[] keys) {
    SignatureChecks oldChecks = batch.getSignatureChecks();
    SignatureChecks checks =
        new SignatureChecks(
            keys, oldChecks == null ? new boolean[keys.length] : oldChecks.results().clone());
    IntArrayList indexes = new IntArrayList();
    for (int index = 0; index < keys.length; index++) {
      PublicKey key = keys[index];
      if (key != null && (oldChecks == null || !oldChecks.hasKey(index, key))) {
        indexes.add(index);
      }
    }
    IntStream.range(0, Math.ceilDiv(indexes.size(), TASK_ENTRY_COUNT))
        .parallel()
        .map(task -> task * TASK_ENTRY_COUNT)
        .forEach(
            start ->
                verifyEntries(
                    batch,
                    indexes.subList(start, Math.min(indexes.size(), start + TASK_ENTRY_COUNT)),
                    checks));
    return checks;
  }

  /**
   * Replaces each batch's verdicts. One that exists under the selected key is not computed again.
   */
  void verifyBatches(List<Batch> batches, KeySelector selector) {
    if (batches.isEmpty()) {
      return;
    }
    Request request = new Request(batches.stream().mapToInt(Batch::getEntryCount).sum());
    List<PendingChecks> pendingChecks = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      pendingChecks.add(selectEntries(batch, selector, request));
    }
    boolean[] results = request.verifyAll();
    int resultIndex = 0;
    for (PendingChecks pending : pendingChecks) {
      for (int index = 0; index < pending.isRequested.length; index++) {
        if (pending.isRequested[index]) {
          pending.checks.results()[index] = results[resultIndex++];
        }
      }
      pending.batch.setSignatureChecks(pending.checks);
    }
  }

  private void verifyEntries(Batch batch, IntList indexes, SignatureChecks checks) {
    Request request = new Request(indexes.size());
    indexes
        .intStream()
        .forEach(
            index -> request.addEntry(batch, index, Objects.requireNonNull(checks.keys()[index])));
    boolean[] results = request.verifyAll();
    for (int position = 0; position < results.length; position++) {
      checks.results()[indexes.getInt(position)] = results[position];
    }
  }

  private static PendingChecks selectEntries(Batch batch, KeySelector selector, Request request) {
    int entryCount = batch.getEntryCount();
    SignatureChecks oldChecks = batch.getSignatureChecks();
    SignatureChecks checks =
        new SignatureChecks(new PublicKey[entryCount], new boolean[entryCount]);
    boolean[] isRequested = new boolean[entryCount];
    for (int index = 0; index < entryCount; index++) {
      PublicKey key = selector.selectKey(batch, index);
      if (key == null) {
        continue;
      }
      checks.keys()[index] = key;
      if (oldChecks != null && oldChecks.hasKey(index, key)) {
        checks.results()[index] = oldChecks.results()[index];
      } else {
        isRequested[index] = true;
        request.addEntry(batch, index, key);
      }
    }
    return new PendingChecks(batch, checks, isRequested);
  }

  private record PendingChecks(Batch batch, SignatureChecks checks, boolean[] isRequested) {}

  /** The arguments of one call of {@link SignatureVerifier#verifyAll}. */
  private final class Request {
    private final PublicKey[] keys;
    private final byte[] messages;
    private final byte[] signatures;
    private int count;

    Request(int capacity) {
      keys = new PublicKey[capacity];
      messages = new byte[Math.multiplyExact(capacity, messageLength)];
      signatures = new byte[capacity * Signature.LENGTH];
    }

    void addEntry(Batch batch, int index, PublicKey key) {
      byte[] entries = batch.getLegacyEntryBytes();
      int entryOffset = index * Entry.LENGTH;
      int messageOffset = count * messageLength;
      System.arraycopy(signingPrefix, 0, messages, messageOffset, signingPrefix.length);
      System.arraycopy(
          entries,
          entryOffset,
          messages,
          messageOffset + signingPrefix.length,
          Entry.UNSIGNED_LENGTH);
      System.arraycopy(
          entries,
          entryOffset + Entry.UNSIGNED_LENGTH,
          signatures,
          count * Signature.LENGTH,
          Signature.LENGTH);
      keys[count++] = key;
    }

    boolean[] verifyAll() {
      boolean[] results = new boolean[count];
      if (count > 0) {
        verifier.verifyAll(count, keys, messages, messageLength, signatures, results);
      }
      return results;
    }
  }
}
