package org.zinnia.ledger.signature;

import java.util.ArrayList;
import java.util.List;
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
import org.zinnia.protocol.entry.Group;

/**
 * Verifies the signatures of groups in place and records the verdicts on their batches.
 * Thread-safe.
 */
final class EntryVerifier {
  /**
   * Returns the key for the group of the entry at {@code index}, or null to leave it unverified.
   */
  @FunctionalInterface
  public interface KeySelector {
    @Nullable PublicKey selectKey(Batch batch, int index);
  }

  private static final int TASK_GROUP_COUNT = 32;

  private final SignatureVerifier verifier;
  private final byte[] entryPrefix;
  private final byte[] groupPrefix;
  private final AtomicLong inlineCheckCount = new AtomicLong();

  EntryVerifier(CertificateVerifier certificateVerifier) {
    verifier = certificateVerifier.signatureVerifier();
    entryPrefix = Entry.createSigningPrefix(certificateVerifier.chainId()).toBytes();
    groupPrefix = Group.createSigningPrefix(certificateVerifier.chainId()).toBytes();
  }

  long getInlineCheckCount() {
    return inlineCheckCount.get();
  }

  /** For the executing thread. */
  void verifyBatch(Batch batch, KeySelector selector) {
    inlineCheckCount.addAndGet(batch.getGroupCount());
    verifyBatches(List.of(batch), selector, null);
  }

  /** For the executing thread. */
  boolean verifyGroup(Batch batch, int group, PublicKey key) {
    inlineCheckCount.incrementAndGet();
    boolean[] result = new boolean[1];
    Request request = new Request(1);
    request.addGroup(batch, group, key, result, 0);
    request.verifyAll();
    return result[0];
  }

  /**
   * Returns the batch's verdicts under {@code keys}, without recording them. A block waits for
   * this, so it uses all cores.
   */
  SignatureChecks refreshVerdicts(Batch batch, @Nullable PublicKey[] keys) {
    SignatureChecks checks = new SignatureChecks(keys, new boolean[keys.length]);
    IntStream.range(0, Math.ceilDiv(keys.length, TASK_GROUP_COUNT))
        .parallel()
        .map(task -> task * TASK_GROUP_COUNT)
        .forEach(
            start -> {
              Request request = new Request(TASK_GROUP_COUNT);
              request.addGroups(
                  batch, start, Math.min(keys.length, start + TASK_GROUP_COUNT), checks);
              request.verifyAll();
            });
    return checks;
  }

  /**
   * Replaces each batch's verdicts. One that exists under the selected key is not computed again.
   */
  void verifyBatches(List<Batch> batches, KeySelector selector, @Nullable Object keySetVersion) {
    Request request = new Request(batches.stream().mapToInt(Batch::getGroupCount).sum());
    List<SignatureChecks> pendingChecks = new ArrayList<>(batches.size());
    for (Batch batch : batches) {
      SignatureChecks checks =
          new SignatureChecks(
              selectKeys(batch, selector), new boolean[batch.getGroupCount()], keySetVersion);
      request.addGroups(batch, 0, batch.getGroupCount(), checks);
      pendingChecks.add(checks);
    }
    request.verifyAll();
    for (int index = 0; index < batches.size(); index++) {
      batches.get(index).setSignatureChecks(pendingChecks.get(index));
    }
  }

  /** Writes the keys and verdicts of a range of groups to {@code checks}. */
  void verifyGroups(
      Batch batch, int startGroup, int endGroup, KeySelector selector, SignatureChecks checks) {
    for (int group = startGroup; group < endGroup; group++) {
      checks.keys()[group] = selector.selectKey(batch, batch.getGroupStart(group));
    }
    Request request = new Request(endGroup - startGroup);
    request.addGroups(batch, startGroup, endGroup, checks);
    request.verifyAll();
  }

  /** Returns a key or null for each group. */
  static @Nullable PublicKey[] selectKeys(Batch batch, KeySelector selector) {
    @Nullable PublicKey[] keys = new PublicKey[batch.getGroupCount()];
    for (int group = 0; group < keys.length; group++) {
      keys[group] = selector.selectKey(batch, batch.getGroupStart(group));
    }
    return keys;
  }

  /** Up to {@code capacity} signatures. Those with a sequence number have a shorter message. */
  private final class Request {
    private final int capacity;
    private @Nullable Call entryCall;
    private @Nullable Call groupCall;

    Request(int capacity) {
      this.capacity = capacity;
    }

    /** Adds the groups that have a key in {@code checks}, and no recorded verdict under it. */
    void addGroups(Batch batch, int startGroup, int endGroup, SignatureChecks checks) {
      SignatureChecks oldChecks = batch.getSignatureChecks();
      for (int group = startGroup; group < endGroup; group++) {
        PublicKey key = checks.keys()[group];
        if (key != null && oldChecks != null && oldChecks.hasKey(group, key)) {
          checks.results()[group] = oldChecks.results()[group];
        } else if (key != null) {
          addGroup(batch, group, key, checks.results(), group);
        }
      }
    }

    /** {@link #verifyAll} writes the verdict to {@code target[targetIndex]}. */
    void addGroup(Batch batch, int group, PublicKey key, boolean[] target, int targetIndex) {
      Call call = batch.hasSequence(batch.getGroupStart(group)) ? getEntryCall() : getGroupCall();
      call.addGroup(batch, group, key, target, targetIndex);
    }

    void verifyAll() {
      if (entryCall != null) {
        entryCall.verifyAll();
      }
      if (groupCall != null) {
        groupCall.verifyAll();
      }
    }

    private Call getEntryCall() {
      if (entryCall == null) {
        entryCall = new Call(capacity, entryPrefix, Entry.UNSIGNED_LENGTH);
      }
      return entryCall;
    }

    private Call getGroupCall() {
      if (groupCall == null) {
        groupCall = new Call(capacity, groupPrefix, Group.SIGNED_FIELDS_LENGTH);
      }
      return groupCall;
    }
  }

  /** The arguments of one call of {@link SignatureVerifier#verifyAll}. */
  private final class Call {
    private final byte[] prefix;
    private final int messageLength;
    private final PublicKey[] keys;
    private final byte[] messages;
    private final byte[] signatures;
    private final boolean[][] targets;
    private final int[] targetIndexes;
    private int count;

    Call(int capacity, byte[] prefix, int fieldsLength) {
      this.prefix = prefix;
      messageLength = prefix.length + fieldsLength;
      keys = new PublicKey[capacity];
      messages = new byte[Math.multiplyExact(capacity, messageLength)];
      signatures = new byte[capacity * Signature.LENGTH];
      targets = new boolean[capacity][];
      targetIndexes = new int[capacity];
    }

    void addGroup(Batch batch, int group, PublicKey key, boolean[] target, int targetIndex) {
      System.arraycopy(prefix, 0, messages, count * messageLength, prefix.length);
      batch.copySignedFields(group, messages, count * messageLength + prefix.length);
      batch.copySignature(group, signatures, count * Signature.LENGTH);
      targets[count] = target;
      targetIndexes[count] = targetIndex;
      keys[count++] = key;
    }

    void verifyAll() {
      boolean[] results = new boolean[count];
      verifier.verifyAll(count, keys, messages, messageLength, signatures, results);
      for (int index = 0; index < count; index++) {
        targets[index][targetIndexes[index]] = results[index];
      }
    }
  }
}
