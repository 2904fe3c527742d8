package org.zinnia.ledger.signature;

import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Batch.SignatureChecks;

/**
 * Checks the signatures of one batch in several tasks, which may run concurrently. The methods
 * belong to one thread, which must see the end of each task before it calls {@link #finishPart}.
 */
public final class PartialCheck {
  private final EntryVerifier verifier;
  private final EntryVerifier.KeySelector selector;
  private final Batch batch;
  private final SignatureChecks checks;
  private final int partCount;
  private int startedCount;
  private int finishedCount;

  PartialCheck(
      EntryVerifier verifier,
      EntryVerifier.KeySelector selector,
      Object keySetVersion,
      Batch batch,
      int partCount) {
    this.verifier = verifier;
    this.selector = selector;
    this.batch = batch;
    this.partCount = partCount;
    int groupCount = batch.getGroupCount();
    checks = new SignatureChecks(new PublicKey[groupCount], new boolean[groupCount], keySetVersion);
  }

  public boolean hasUnstartedPart() {
    return startedCount < partCount;
  }

  /** Returns the task of the next part, for any thread. */
  public Runnable startPart() {
    int startGroup = batch.getGroupCount() * startedCount / partCount;
    startedCount++;
    int endGroup = batch.getGroupCount() * startedCount / partCount;
    return () -> verifier.verifyGroups(batch, startGroup, endGroup, selector, checks);
  }

  /** Returns whether this was the last part, after which the batch has its verdicts. */
  public boolean finishPart() {
    finishedCount++;
    if (finishedCount == partCount && batch.getSignatureChecks() == null) {
      batch.setSignatureChecks(checks);
    }
    return finishedCount == partCount;
  }
}
