package org.zinnia.client.submit;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.ClientLoop;
import org.zinnia.client.ClientStatus;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayListener;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.connection.TrackedBlock;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.read.LostKeyFinder;
import org.zinnia.client.read.PaymentFinder;
import org.zinnia.client.submit.TrackedSubmission.State;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Moves the submissions of one client through their {@link State}s. The public methods are
 * thread-safe, and everything else runs on the client's loop.
 */
public final class SubmissionTracker {
  private static final Logger LOGGER = LoggerFactory.getLogger(SubmissionTracker.class);
  private static final long TICK_MILLIS = 250;

  /**
   * {@code order} has each bank once; the first is the home, and the first {@code preferredCount}
   * are tried in that order.
   */
  public record Options(
      Credentials credentials,
      GatewayListener listener,
      List<Integer> order,
      int preferredCount,
      long timeoutMillis,
      int groupLimit,
      int submissionLimit,
      int watchLimit) {}

  private final Caller caller;
  private final RuntimeCore runtime;
  private final GatewayListener listener;
  private final SubmissionRegistry registry;
  private final AdminNumbering numbering;
  private final Outbox outbox;
  private final EntrySender sender;
  private final DeadlineQueue deadlines = new DeadlineQueue();
  private final PaymentFinder finder;
  private final ReceiptLookups lookups;
  private final ReceiptAuditor auditor;
  private final FinalReceiptAuditor finalAuditor;
  private final ReversalResolver reversals;
  private final OldReceiptCheck oldReceipts;
  private final LostKeyFinder lostKeys;
  private final OldOrderCheck oldOrders;

  /** The watches whose receipts are of an epoch that the runtime does not know yet. */
  private final List<TrackedSubmission> earlyWatches = new ArrayList<>();

  private volatile ClientStatus status;

  /** Submissions whose displaced receipt has no successor yet. */
  private int displacedCount;

  private int alarmedEpoch;
  private boolean isClosed;

  public SubmissionTracker(Caller caller, Options options) {
    int gatewayId = options.credentials.gatewayId();
    Events events = new Events();
    this.caller = caller;
    runtime = caller.getRuntime();
    listener = new GuardedListener(options.listener);
    registry =
        new SubmissionRegistry(
            gatewayId,
            options.submissionLimit,
            options.watchLimit,
            () -> caller.getLoop().execute(this::applyChanges));
    numbering = new AdminNumbering(caller, gatewayId, registry);
    outbox = new Outbox(runtime, options.credentials, options.groupLimit, events);
    sender =
        new EntrySender(
            caller, outbox, events, options.order, options.preferredCount, options.timeoutMillis);
    finder = new PaymentFinder(caller, () -> listLookupBanks(options.order), /* isPinned= */ false);
    lookups = new ReceiptLookups(caller, finder, outbox.horizon, events);
    auditor = new ReceiptAuditor(caller, events, options.order);
    finalAuditor = new FinalReceiptAuditor(caller, options.order, this::reopenSubmission);
    oldReceipts = new OldReceiptCheck(caller, events);
    lostKeys = new LostKeyFinder(caller, gatewayId, finder, () -> listLookupBanks(options.order));
    oldOrders = new OldOrderCheck(caller, lostKeys, outbox.horizon, events);
    reversals = new ReversalResolver(caller, events);
    status =
        new ClientStatus(
            runtime.getHistory().getEpoch(), -1, sender.getLastState(), 0, 0, 0, false, "");
  }

  public void start() {
    ClientLoop loop = caller.getLoop();
    loop.execute(
        () -> {
          sender.start();
          lostKeys.prefetchUpgradeBlock();
          loop.scheduleAt(
              loop.getNowMillis() + loop.getRandom().nextLong(TICK_MILLIS), this::runTasks);
        });
  }

  public Submission submitRequest(SubmissionRequest request) {
    return registry.registerRequest(request);
  }

  public Submission watchReceipt(Receipt receipt) {
    return registry.registerWatch(receipt);
  }

  public void cancelSubmission(Submission submission) {
    if (!(submission instanceof TrackedSubmission tracked) || tracked.isWatch()) {
      throw new IllegalArgumentException(
          "submission only watches a receipt, or is not of this library; cancel its key instead");
    }
    registry.requestCancel(tracked);
  }

  public List<Submission> listOpenSubmissions() {
    return List.copyOf(registry.listSubmissions());
  }

  public PaymentFinder getFinder() {
    return finder;
  }

  public ClientStatus getStatus() {
    return status;
  }

  /** Stops sending and fails the futures that are not complete. */
  public void close(String cause) {
    caller.getLoop().runAndWait(() -> stop(cause));
  }

  private void stop(String cause) {
    if (isClosed) {
      return;
    }
    isClosed = true;
    sender.close();
    numbering.close();
    auditor.close();
    finalAuditor.close();
    reversals.close();
    updateStatus(cause);
    UnavailableException exception = new UnavailableException(cause + "; the outcome is unknown");
    registry.close(cause).forEach(submission -> submission.fail(exception));
  }

  private void runTasks() {
    String conflict = runtime.findEpochConflict();
    if (conflict != null) {
      stop(conflict);
    }
    if (isClosed) {
      return;
    }
    long nowMillis = caller.getLoop().getNowMillis();
    caller.getLoop().scheduleAt(nowMillis + TICK_MILLIS, this::runTasks);
    Horizon horizon = outbox.horizon.findHorizon(runtime.getHistory());
    if (horizon != null) {
      registry.applyUnexpiredCancels(horizon);
    }
    // The ledger skips a late transfer, so only a cancel gives it a receipt. No replica's claim
    // causes that, or a faulty one could cancel transfers early.
    deadlines.pollLateSubmissions(runtime.getClock().millis()).forEach(registry::requestCancel);
    sender.runTasks(nowMillis);
    reversals.runTasks(nowMillis, sender.isGatewayRefused());
    if (!sender.isDrainingBacklog(nowMillis)) {
      auditor.runTasks(nowMillis, sender.getBank());
      finalAuditor.runTasks(nowMillis, sender.getBank());
    }
    if (!isClosed) {
      updateStatus(
          Stream.of(numbering.getLastError(), sender.getLastError(), oldOrders.getLastError())
              .filter(error -> !error.isEmpty())
              .findFirst()
              .orElse(""));
    }
  }

  private void updateStatus(String lastError) {
    int epoch = runtime.getHistory().getEpoch();
    int nonFinalCount = auditor.getSubmissionCount() + displacedCount;
    status =
        new ClientStatus(
            epoch,
            sender.getBank(),
            sender.getLastState(),
            registry.getSubmissionCount() - nonFinalCount,
            nonFinalCount,
            auditor.countUnaccounted(epoch) + displacedCount,
            sender.isFinalityDelayReported()
                || auditor.isFinalityDelayed(caller.getLoop().getNowMillis()),
            lastError);
  }

  /** The replica of the submit stream is known to answer, so it comes first. */
  private List<Integer> listLookupBanks(List<Integer> order) {
    return Stream.concat(
            Stream.of(sender.getBank()),
            runtime.getDistances().sortByDistance(caller, order).stream())
        .distinct()
        .filter(bank -> bank >= 0 && runtime.getHistory().getCommittee().getBanks().contains(bank))
        .toList();
  }

  private void applyChanges() {
    for (TrackedSubmission submission : registry.takeChanges()) {
      if (submission.getState() == State.WAITING) {
        startSubmission(submission);
      } else if (submission.getState() == State.SENDING) {
        outbox.addSubmission(submission, caller.getLoop().getNowMillis());
        sender.scheduleFlush();
      }
    }
  }

  private void startSubmission(TrackedSubmission submission) {
    if (submission.getOpenReversal() != null) {
      reversals.addSubmission(submission);
    }
    if (submission.isWatch()) {
      startWatch(submission);
    } else if (!submission.hasId()) {
      numbering.addSubmission(submission);
    } else {
      oldOrders.checkSubmission(submission);
    }
  }

  private void sendSubmission(TrackedSubmission submission) {
    submission.enterState(State.SENDING);
    outbox.addSubmission(submission, caller.getLoop().getNowMillis());
    sender.scheduleFlush();
  }

  private void startWatch(TrackedSubmission submission) {
    Receipt receipt = submission.getWatchedReceipt();
    if (submission.getOpenReversal() != null) {
      submission.enterState(State.DISPLACED);
    } else if (getRequiredEpoch(receipt.blockProof()) > runtime.getHistory().getEpoch()) {
      earlyWatches.add(submission);
    } else if (receipt.getEpoch() < runtime.getHistory().getFirstEpoch()
        && !runtime.getHistory().hasAllRecords()) {
      runtime
          .getEpochs()
          .requestOmittedRecords()
          .thenRunAsync(() -> resumeWatch(submission), caller.getLoop());
    } else {
      TrackedBlock block;
      try {
        receipt.verifyInclusion();
        block = runtime.getBlocks().verifyBlock(receipt.blockProof(), runtime.getHistory());
      } catch (InvalidDataException exception) {
        failSubmission(submission, exception);
        return;
      }
      boolean isNewBlock = !auditor.isTracking(block);
      acceptReceipt(submission, new Delivery(receipt, block, -1));
      if (isNewBlock && submission.getState() == State.SAVED) {
        auditor.presentElsewhere(receipt, sender.getBank(), caller.getLoop().getNowMillis());
      }
    }
  }

  /** A winner path leads to the record that closes the epoch of the certificate. */
  private void resumeWatch(TrackedSubmission submission) {
    if (!isClosed && submission.getState() == State.WAITING) {
      startWatch(submission);
    }
  }

  private static int getRequiredEpoch(BlockProof proof) {
    return proof.certificate().statement().epoch() + (proof.winnerPath() == null ? 0 : 1);
  }

  private void acceptReceipt(TrackedSubmission submission, Delivery delivery) {
    if (isClosed) {
      return;
    }
    outbox.removeSubmission(submission);
    deadlines.removeSubmission(submission);
    ReversalProof reversal = submission.acceptDelivery(delivery);
    if (reversal != null) {
      displacedCount--;
      listener.onReversal(submission, reversal);
    }
    if (submission.getState() == State.SAVED) {
      followReceipt(submission);
    }
  }

  /** Continues a submission in the state SAVED that the auditor does not track. */
  private void followReceipt(TrackedSubmission submission) {
    Delivery delivery = submission.getDelivery();
    BlockProof finalProof = delivery.block().findFinalProof(runtime);
    Receipt linked = submission.getLinkedReceipt();
    boolean needsLink = ReceiptMatcher.needsLink(submission, delivery.receipt());
    if (finalProof == null) {
      auditor.trackSubmission(submission);
      if (needsLink) {
        lookups.findLinkedReceipt(submission);
      } else {
        publishSaved(submission);
      }
    } else if (needsLink && (linked == null || !runtime.isFinalInHistory(linked.blockProof()))) {
      submission.enterState(State.LINKING);
      lookups.findLinkedReceipt(submission);
    } else {
      publishFinal(submission, finalProof);
    }
  }

  private void acceptLinkedReceipt(TrackedSubmission submission, @Nullable Receipt linked) {
    submission.setLinkedReceipt(linked);
    BlockProof finalProof = submission.getDelivery().block().findFinalProof(runtime);
    if (submission.getState() == State.SAVED) {
      publishSaved(submission);
    } else if (finalProof != null) {
      publishFinal(submission, finalProof);
    } else {
      // The epoch of its final proof has closed during the lookup.
      submission.enterState(State.SAVED);
      auditor.trackSubmission(submission);
    }
  }

  /** A conflict waits for finality, because a recovery can free the id or the reference. */
  private void publishSaved(TrackedSubmission submission) {
    Receipt receipt = submission.getDelivery().receipt();
    if (runtime.isInHistory(receipt.blockProof())
        && ReceiptMatcher.matchReceipt(submission, receipt)
            instanceof ReceiptMatcher.Result(SubmissionResult result)) {
      reportReceipt(submission, result);
      submission.completeSaved(result);
    }
  }

  private void publishFinal(TrackedSubmission submission, BlockProof finalProof) {
    Receipt receipt = submission.getDelivery().receipt().withBlockProof(finalProof);
    switch (ReceiptMatcher.matchReceipt(submission, receipt)) {
      case ReceiptMatcher.Result(SubmissionResult result) -> {
        submission.enterState(State.FINAL);
        registry.removeSubmission(submission);
        finalAuditor.retainSubmission(submission);
        reportReceipt(submission, result);
        listener.onFinal(submission, Objects.requireNonNull(result.receipt()));
        submission.completeFinal(result);
      }
      case ReceiptMatcher.Conflict conflict -> {
        numbering.forgetNextSequence();
        failSubmission(submission, conflict.createException(submission));
      }
    }
  }

  private void reportReceipt(TrackedSubmission submission, SubmissionResult result) {
    int bank = submission.getDelivery().bank();
    if (bank >= 0 && submission.markReported()) {
      listener.onReceipt(submission, Objects.requireNonNull(result.receipt()), bank);
    }
  }

  private void failSubmission(TrackedSubmission submission, RuntimeException failure) {
    if (!isClosed) {
      if (submission.getOpenReversal() != null) {
        displacedCount--;
        reversals.recordFailure();
      }
      deadlines.removeSubmission(submission);
      registry.removeSubmission(submission);
      submission.fail(failure);
    }
  }

  private void withdrawReceipt(
      TrackedSubmission submission, TrackedBlock.Displacement displacement) {
    Receipt receipt = submission.getDelivery().receipt();
    if (!submission.isWatch() && !ReceiptMatcher.isOwnReceipt(submission, receipt)) {
      submission.withdrawDelivery(null);
      return;
    }
    displacedCount++;
    submission.withdrawDelivery(
        new ReversalProof(receipt, displacement.survivingBlock(), displacement.proofs(), null));
    // The application may have repeated a payment that did not apply, so only its id is consumed.
    // A duplicate has told it that the order is paid.
    if (!submission.isWatch()
        && receipt.outcome() != Outcome.APPLIED
        && !receipt.isDuplicateTransfer()) {
      submission.requestCancel();
    }
  }

  /**
   * A recovery has displaced a final receipt, which takes more faulty replicas than finality
   * allows.
   */
  private void reopenSubmission(
      TrackedSubmission submission, TrackedBlock.Displacement displacement) {
    int epoch = runtime.getHistory().getEpoch();
    if (epoch > alarmedEpoch) {
      alarmedEpoch = epoch;
      LOGGER.error(
          "a recovery displaced final receipts of gateway {}, such as that of {}; its event feed lists all of them",
          Ids.formatGatewayId(submission.getContent().gatewayId()),
          submission);
    }
    withdrawReceipt(submission, displacement);
    registry.addSubmission(submission);
  }

  /** Receives the events of the tracker's parts. */
  private final class Events
      implements Outbox.Handler,
          EntrySender.Handler,
          ReceiptLookups.Handler,
          ReceiptAuditor.Handler,
          ReversalResolver.Handler,
          OldReceiptCheck.Handler,
          OldOrderCheck.Handler {
    @Override
    public void onChecked(TrackedSubmission submission) {
      deadlines.addSubmission(submission);
      sendSubmission(submission);
    }

    @Override
    public void onOldPayment(TrackedSubmission submission, Delivery delivery) {
      acceptReceipt(submission, delivery);
    }

    @Override
    public void onReceipt(TrackedSubmission submission, Delivery delivery) {
      if (submission.getState() == State.SENDING
          && OldReceiptCheck.canBeOfLaterOrder(
              submission, delivery.receipt(), runtime.getHistory())) {
        submission.enterState(State.EXPIRED);
        lookups.findLateOrder(submission);
      } else if (submission.getState() != State.SENDING
          || !oldReceipts.canBeOfOtherUse(submission, delivery.receipt())) {
        onRetainedReceipt(submission, delivery);
      } else if (!oldReceipts.holdReceipt(submission, delivery)) {
        onUnconfirmedReceipt(submission);
        // The sender leaves the replica of an invalid response.
        throw new InvalidDataException(
            "too few replicas retain the receipt of id " + submission.getId());
      }
    }

    @Override
    public void onUnconfirmedReceipt(TrackedSubmission submission) {
      if (!isClosed) {
        outbox.removeSubmission(submission);
        outbox.addSubmission(submission, caller.getLoop().getNowMillis());
        sender.scheduleFlush();
      }
    }

    @Override
    public void onRetainedReceipt(TrackedSubmission submission, Delivery delivery) {
      if (submission.getOpenReversal() != null) {
        reversals.recordProgress();
      }
      acceptReceipt(submission, delivery);
    }

    @Override
    public void onSuccessor(TrackedSubmission submission, Delivery delivery) {
      acceptReceipt(submission, delivery);
    }

    @Override
    public void onExpired(TrackedSubmission submission) {
      submission.enterState(State.EXPIRED);
      lookups.findExpiredOrder(submission);
    }

    @Override
    public void onUnexpired(TrackedSubmission submission) {
      sendSubmission(submission);
    }

    @Override
    public void onFailure(TrackedSubmission submission, RuntimeException failure) {
      failSubmission(submission, failure);
    }

    @Override
    public void onLinkedReceipt(TrackedSubmission submission, @Nullable Receipt linked) {
      acceptLinkedReceipt(submission, linked);
    }

    @Override
    public void onFinalProof(TrackedBlock block) {
      auditor.applyResolution(block);
    }

    @Override
    public void onFinal(TrackedSubmission submission) {
      followReceipt(submission);
    }

    @Override
    public void onDisplaced(TrackedSubmission submission, TrackedBlock.Displacement displacement) {
      withdrawReceipt(submission, displacement);
      startSubmission(submission);
    }

    @Override
    public void onSuccessorAbsent(TrackedSubmission submission) {
      ReversalProof reversal = Objects.requireNonNull(submission.getOpenReversal());
      if (submission.isWatch() && outbox.horizon.mayHaveForgotten(reversal.displacedReceipt())) {
        listener.onReversal(submission, reversal);
        failSubmission(
            submission,
            new OrderTooOldException(
                "the receipt of id %s is displaced, and the ledger may have forgotten a later execution"
                    .formatted(submission.getId())));
        return;
      }
      if (submission.isWatch()) {
        displacedCount--;
        submission.recordDisposition(reversal);
        submission.enterState(State.FINAL);
        registry.removeSubmission(submission);
      }
      listener.onReversal(submission, reversal);
      if (submission.isWatch()) {
        submission.completeFinal(submission.createResult(null, null));
      }
    }

    @Override
    public void onReversalAfterFailure(TrackedSubmission submission, ReversalProof reversal) {
      listener.onReversal(submission, reversal);
    }

    @Override
    public void onRefusal(int bank, Wire.Refusal refusal) {
      listener.onRefusal(bank, refusal);
    }

    @Override
    public void onEpochChanged(EpochHistory history) {
      if (isClosed) {
        return;
      }
      // The auditor no longer has those in the state LINKING, whose saved result is not final yet.
      registry.visitSubmissions(TrackedSubmission::withdrawSavedResult);
      finalAuditor.auditClosedEpoch();
      List<TrackedSubmission> watches = List.copyOf(earlyWatches);
      earlyWatches.clear();
      watches.forEach(SubmissionTracker.this::resumeWatch);
      listener.onEpochChanged(history);
    }
  }
}
