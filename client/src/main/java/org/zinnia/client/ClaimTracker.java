package org.zinnia.client;

import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Fences the gateway's other journals. A process journals a claim before its first number, and
 * sends orders only with the token of that claim, once that has a saved receipt. Only a final
 * receipt shows that a claim has failed, or that another journal has claimed. Runs on the client's
 * loop.
 */
final class ClaimTracker implements ReceiptAuditor.Handler {
  private static final int LOOKUP_WINDOW = 256;

  interface Handler {
    /** {@link #isActive} has become true. */
    void onClaimActive();

    /**
     * An own claim cannot apply, so the numbers from {@code firstSequence} on may be another
     * journal's.
     */
    void onClaimFailed(long firstSequence);

    /** Another journal owns the numbers from {@code firstSequence} on. */
    void onForeignClaim(long firstSequence);
  }

  private final Caller caller;
  private final ClientJournal journal;
  private final int gatewayId;
  private final ClaimChain chain;
  private final Outbox outbox;
  private final EntrySender sender;
  private final ReceiptAuditor auditor;
  private final Handler handler;

  /** By claim number, a claim that is sent or a lookup, which is historical. */
  private final NavigableMap<Long, Submission> requests = new TreeMap<>();

  /** The lowest claim number without a final receipt. It is that of the first open claim. */
  private long nextSequence;

  /** The claim numbers below this one are looked up. */
  private long lookupEnd;

  /** The newest claim of this process, unless it has failed or been replaced. */
  private Operation.@Nullable Claim ownClaim;

  /** The epoch in which the anchor was last audited. */
  private int auditedEpoch;

  /** If true, the journal has processed the claims before a displaced anchor. */
  private boolean wasChainReset;

  private int unsyncedCount;
  private boolean isActive;

  ClaimTracker(
      Caller caller,
      ClientJournal journal,
      Outbox outbox,
      EntrySender sender,
      SubmissionTracker.Options options,
      Handler handler) {
    this.caller = caller;
    this.journal = journal;
    this.outbox = outbox;
    this.sender = sender;
    this.handler = handler;
    gatewayId = options.credentials().gatewayId();
    chain = new ClaimChain(journal, gatewayId);
    nextSequence = chain.getSequenceAfterAnchor();
    auditor = new ReceiptAuditor(caller, this, options.order());
  }

  /** Returns whether the claim of this process is applied, so that it may send orders. */
  boolean isActive() {
    return isActive;
  }

  /** Returns whether this process has journaled a claim that is open or applied. */
  boolean hasOwnClaim() {
    return ownClaim != null;
  }

  /** Only while {@link #isActive}. */
  long getFirstSequence() {
    return Objects.requireNonNull(ownClaim).firstSequence();
  }

  /** Returns false while a claim that may be another journal's lacks a final receipt. */
  boolean isSettled() {
    Submission request = requests.get(nextSequence + countAppliedClaims());
    return request == null || (!request.isHistorical && request.needsReceipt());
  }

  boolean isRequest(Submission submission) {
    long sequence = submission.getContent().sequence();
    return sequence >= Claims.FIRST_SEQUENCE && submission.equals(requests.get(sequence));
  }

  ReceiptAuditor getAuditor() {
    return auditor;
  }

  /** See {@link ClaimChain#storeChanges}. */
  void storeChanges() {
    chain.storeChanges();
  }

  void addClaimIfAbsent() {
    if (ownClaim == null) {
      addClaim();
    }
  }

  /** A stored token is never used again, because a copy of the journal has it too. */
  void addClaim() {
    if (chain.isEmpty()) {
      nextSequence = Claims.FIRST_SEQUENCE;
    }
    unsyncedCount++;
    isActive = false;
    ClientLoop loop = caller.getLoop();
    ownClaim = chain.appendClaim(loop.getRandom(), () -> loop.execute(this::acceptSync));
  }

  /**
   * Replicas say that the last applied claim has {@code appliedSequence}. Only receipts prove it.
   */
  void acceptSurvey(long appliedSequence) {
    // An earlier claim can cover numbers that the journal counts as known.
    if (chain.isEmpty() && (wasChainReset || journal.getKnownSequence() == 0)) {
      nextSequence = Math.max(Claims.FIRST_SEQUENCE, appliedSequence);
    }
    if (appliedSequence >= nextSequence + chain.getOpenCount()) {
      lookupEnd = appliedSequence + 1;
      advanceChain();
    }
  }

  /** Looks for another journal's claim. */
  void lookUpNextClaim() {
    if (chain.isEmpty()) {
      // A survey names the last applied claim, which spares the lookups of all earlier ones.
      return;
    }
    lookupEnd = Math.max(lookupEnd, nextSequence + chain.getOpenCount() + 1);
    advanceChain();
  }

  /** A replica lacks an own claim, or has a later one. A recovery can have missed a saved claim. */
  void acceptRefusal() {
    requests
        .values()
        .removeIf(
            request ->
                !request.isProvenFinal
                    && !request.needsReceipt()
                    && !caller
                        .getRuntime()
                        .isInHistory(ReceiptImporter.getReceipt(request).blockProof()));
    lookUpNextClaim();
    ClientRuntime runtime = caller.getRuntime();
    Receipt anchor = chain.getAnchorReceipt();
    int epoch = runtime.getHistory().getEpoch();
    if (anchor != null && epoch > auditedEpoch && !runtime.isInHistory(anchor.blockProof())) {
      auditedEpoch = epoch;
      Submission request = new Submission(null, anchor.content(), true);
      request.result = request.result.withReceipt(anchor);
      auditor.trackReceipt(request, runtime.getBlocks().addVerifiedBlock(anchor.blockProof()));
    }
  }

  void acceptReceipt(Submission request, Receipt receipt, TrackedBlock block) {
    request.result = request.result.withReceipt(receipt);
    request.isProvenFinal = block.findFinalProof(caller.getRuntime()) != null;
    if (!request.isProvenFinal) {
      auditor.trackReceipt(request, block);
    }
    advanceChain();
  }

  /** After a false denial, the next own claim gets the receipt for that number. */
  void acceptUnused(Submission request) {
    long sequence = request.getContent().sequence();
    requests.remove(sequence);
    lookupEnd = Math.min(lookupEnd, sequence);
    advanceChain();
  }

  @Override
  public void onFinal(Submission request, TrackedBlock block, BlockProof finalProof) {
    request.isProvenFinal = true;
    advanceChain();
  }

  @Override
  public void onDisplaced(Submission request, TrackedBlock.Displacement displacement) {
    requests.remove(request.getContent().sequence(), request);
    if (ReceiptImporter.getReceipt(request).equals(chain.getAnchorReceipt())) {
      resetChain();
    }
    advanceChain();
  }

  /**
   * A recovery has displaced a final claim, so the journal must find the current one as a new
   * journal does.
   */
  private void resetChain() {
    for (long sequence : requests.keySet()) {
      outbox.entries.removeSubmission(sequence);
      outbox.lookups.removeSubmission(sequence);
    }
    requests.clear();
    chain.dropAllClaims();
    wasChainReset = true;
    nextSequence = Claims.FIRST_SEQUENCE;
    lookupEnd = 0;
    ownClaim = null;
    isActive = false;
    handler.onClaimFailed(Long.MAX_VALUE);
  }

  private void acceptSync() {
    unsyncedCount--;
    advanceChain();
  }

  private void advanceChain() {
    for (Submission request = requests.get(nextSequence);
        request != null && request.isProvenFinal;
        request = requests.get(nextSequence)) {
      requests.remove(nextSequence++);
      applyFinalReceipt(ReceiptImporter.getReceipt(request));
    }
    int appliedCount = countAppliedClaims();
    if (ownClaim != null && unsyncedCount == 0 && appliedCount < chain.getOpenCount()) {
      addRequest(nextSequence + appliedCount, chain.getOpenClaim(appliedCount));
    }
    for (int offset = 0; offset < LOOKUP_WINDOW && nextSequence + offset < lookupEnd; offset++) {
      addRequest(nextSequence + offset, null);
    }
    boolean wasActive = isActive;
    isActive = ownClaim != null && appliedCount == chain.getOpenCount();
    outbox.isClaimActive = isActive;
    if (isActive && !wasActive) {
      outbox.prefersCancels = true;
      outbox.token = Objects.requireNonNull(ownClaim).token();
      handler.onClaimActive();
    }
  }

  private void applyFinalReceipt(Receipt receipt) {
    Operation operation = receipt.content().operation();
    boolean hasOpenClaim = chain.getOpenCount() > 0;
    boolean isOwn = hasOpenClaim && chain.getOpenClaim(0).equals(operation);
    boolean isApplied = receipt.outcome() == Outcome.APPLIED;
    if (isOwn && isApplied) {
      chain.advanceAnchor(receipt);
      return;
    }
    // The open claims fail, or move to the next numbers if another journal's claim was rejected.
    requests.keySet().removeIf(sequence -> outbox.entries.removeSubmission(sequence) != null);
    lookupEnd = Math.max(lookupEnd, nextSequence + 1);
    if (!isOwn && !isApplied) {
      return;
    }
    ownClaim = null;
    isActive = false;
    Operation.Claim failed = hasOpenClaim ? chain.getOpenClaim(0) : null;
    chain.dropOpenClaims();
    // A handler can apply later receipts, so the anchor must move before any is called.
    if (isApplied && operation instanceof Operation.Claim) {
      chain.advanceAnchor(receipt);
    }
    if (failed != null) {
      handler.onClaimFailed(failed.firstSequence());
    }
    if (isApplied && operation instanceof Operation.Claim claim) {
      handler.onForeignClaim(claim.firstSequence());
    }
  }

  /**
   * Returns how many open claims, from the first one on, have a receipt that shows them applied.
   */
  private int countAppliedClaims() {
    for (int index = 0; index < chain.getOpenCount(); index++) {
      Submission request = requests.get(nextSequence + index);
      Receipt receipt = request == null ? null : request.result.receipt();
      if (receipt == null
          || receipt.outcome() != Outcome.APPLIED
          || !receipt.content().operation().equals(chain.getOpenClaim(index))) {
        return index;
      }
    }
    return chain.getOpenCount();
  }

  /** Sends {@code claim}, or a lookup if that is null, unless {@code sequence} has a request. */
  private void addRequest(long sequence, Operation.@Nullable Claim claim) {
    if (!requests.containsKey(sequence)) {
      Operation operation = claim == null ? new Operation.Cancel() : claim;
      Submission request =
          new Submission(null, new EntryContent(gatewayId, sequence, operation), claim == null);
      requests.put(sequence, request);
      (claim == null ? outbox.lookups : outbox.entries).addSubmission(request);
      sender.scheduleFlush();
    }
  }
}
