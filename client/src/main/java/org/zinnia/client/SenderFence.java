package org.zinnia.client;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.grpc.Status;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.RegistryProof;

/**
 * Fences every sender of a gateway before a loss of orders is reported. A paused host can hold a
 * lost order, which must not execute after the operator has read the statement.
 *
 * <p>A claim owns only the numbers above the highest used one, and a recovery can replay a lost
 * order under a lower one. So the unused lower numbers are cancelled. A survey does not prove that
 * a number is used, so each needs a registry proof at a certified checkpoint, or the final receipt
 * that answers its cancel. Not thread-safe.
 */
final class SenderFence implements AutoCloseable {
  private static final long TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_INTERVAL_MILLIS = 200;
  private static final long PROOF_REFRESH_INTERVAL_MILLIS = 1_000;
  private static final int CANCEL_WINDOW_SIZE = 16_384;

  /** A replica's last checkpoint, and the epoch in which that replica had a seat when asked. */
  private record NamedCheckpoint(int requestEpoch, Statement checkpoint) {}

  private final Caller caller;
  private final Credentials credentials;
  private final int token;
  private final JournalBehindException loss;
  private final long skippedSequence;

  /** It has no token, so the claims of other hosts do not fence its cancels. */
  private GatewayClient client;

  /** The cancels without a final receipt. */
  private final Map<Long, Submission> cancels = new HashMap<>();

  /** The numbers that a registry proof or a final receipt proves used. */
  private final RangeSet<Long> finalSequences = TreeRangeSet.create();

  /** The banks with an unanswered request for a registry proof. Only on the caller's loop. */
  private final Set<Integer> pendingProofBanks = new HashSet<>();

  /** The banks that sent a valid registry proof, or have none. Only on the caller's loop. */
  private final Set<Integer> answeringBanks = new HashSet<>();

  /** The checkpoint of each bank's last valid proof. Only on the caller's loop. */
  private final Map<Integer, NamedCheckpoint> checkpointsByBank = new HashMap<>();

  /** The union of the used numbers in the accepted proofs. Only on the caller's loop. */
  private final RangeSet<Long> checkpointSequences = TreeRangeSet.create();

  private @Nullable CompletableFuture<SequenceSurvey.Result> pendingSurvey;
  private @Nullable CompletableFuture<Long> pendingClaim;

  /** The number of the applied claim, or 0. */
  private long claimSequence;

  /** The lowest number that the last attempted claim owns. */
  private long firstOwnedSequence;

  private long nextSequence;
  private long nextRequestMillis;
  private long deadlineMillis;

  /** The used numbers of the last survey. Their cancels wait for {@link #provenSequences}. */
  private RangeSet<Long> surveyedSequences = TreeRangeSet.create();

  /** The block of the claim, once that is final. */
  private volatile @Nullable BlockHeader finalClaimHeader;

  /**
   * A copy of {@link #checkpointSequences}, once a proof follows the claim or a quorum has
   * answered.
   */
  private volatile @Nullable RangeSet<Long> provenSequences;

  /**
   * @param token no entry may be signed with it
   * @param skippedSequence no lost order has a lower number
   */
  SenderFence(
      Caller caller,
      Credentials credentials,
      int token,
      long skippedSequence,
      JournalBehindException loss) {
    this.skippedSequence = skippedSequence;
    this.caller = caller;
    this.credentials = credentials;
    this.token = token;
    this.loss = loss;
    client = openClient();
    nextSequence = loss.getNextSequence();
    deadlineMillis = caller.getRuntime().getNowMillis() + TIMEOUT_MILLIS;
  }

  /**
   * Throws {@link JournalBehindException} once all its entries are final, or after the timeout.
   * Once the claim is final, each newly proven number restarts the timeout.
   */
  void pollClaim() {
    long nowMillis = caller.getRuntime().getNowMillis();
    if (pendingSurvey != null && pendingSurvey.isDone()) {
      if (pendingSurvey.state() == Future.State.SUCCESS) {
        acceptSurvey(pendingSurvey.resultNow());
      } else if (SequenceSurvey.isKeyRefused(caller, pendingSurvey.exceptionNow())) {
        throw loss.withNextSequence(
            0,
            "; the replicas refuse the gateway's key (%s), so the relay cannot fence the lost orders; if the gateway is revoked, read the statement with another key once that is final"
                .formatted(pendingSurvey.exceptionNow().getMessage()));
      }
      pendingSurvey = null;
    }
    RangeSet<Long> usedSequences = provenSequences;
    RangeSet<Long> previousSequences = listUnprovenSequences();
    collectFinalSequences(usedSequences);
    RangeSet<Long> unprovenSequences = listUnprovenSequences();
    if (finalClaimHeader != null && unprovenSequences.isEmpty()) {
      throw loss.withNextSequence(nextSequence, "");
    }
    if (finalClaimHeader != null && !unprovenSequences.equals(previousSequences)) {
      deadlineMillis = nowMillis + TIMEOUT_MILLIS;
    }
    if (usedSequences == null) {
      unprovenSequences.removeAll(surveyedSequences);
    }
    cancelLowestSequences(unprovenSequences);
    if (nowMillis >= deadlineMillis) {
      throw loss.withNextSequence(
          0,
          "; the fence was not final within %d ms, so lost orders can still execute; run the relay again before you call skipSequences"
              .formatted(TIMEOUT_MILLIS));
    }
    if (pendingClaim != null && pendingClaim.isDone()) {
      claimSequence = pendingClaim.resultNow();
      pendingClaim = null;
    }
    if (pendingSurvey != null || pendingClaim != null || nowMillis < nextRequestMillis) {
      return;
    }
    nextRequestMillis =
        nowMillis
            + (provenSequences == null ? RETRY_INTERVAL_MILLIS : PROOF_REFRESH_INTERVAL_MILLIS);
    BlockHeader claimHeader = finalClaimHeader;
    if (claimHeader != null) {
      caller.getLoop().execute(() -> requestRegistryProofs(claimHeader));
    } else if (claimSequence == 0) {
      pendingSurvey =
          CompletableFuture.completedFuture(credentials.gatewayId())
              .thenComposeAsync(id -> SequenceSurvey.surveyQuorum(caller, id, 0), caller.getLoop());
    } else {
      long sequence = claimSequence;
      caller.getLoop().execute(() -> requestReceipts(sequence));
    }
  }

  @Override
  public void close() {
    if (pendingClaim != null) {
      pendingClaim.cancel(false);
    }
    client.close();
  }

  private static boolean hasFinalReceipt(Submission cancel) {
    return cancel.isFinalResultDone()
        && (cancel.getFinal().state() == Future.State.SUCCESS
            || cancel.getFinal().exceptionNow() instanceof SequenceConflictException);
  }

  private void acceptSurvey(SequenceSurvey.Result used) {
    firstOwnedSequence = used.nextSequence();
    nextSequence = Math.max(nextSequence, firstOwnedSequence);
    surveyedSequences = used.used();
    pendingClaim = new ClaimSender(caller, credentials, token, used).startAttempt();
  }

  private GatewayClient openClient() {
    return GatewayClient.builder(caller.getRuntime(), credentials)
        .setFailoverOrder(ClaimSender.shuffleBanks(caller, credentials.gatewayId(), token))
        .open();
  }

  /** Returns the numbers below the claim under which a lost order may still execute. */
  private RangeSet<Long> listUnprovenSequences() {
    Range<Long> range =
        Range.closedOpen(skippedSequence, Math.max(skippedSequence, firstOwnedSequence));
    return TreeRangeSet.create(finalSequences.complement().subRangeSet(range));
  }

  private void collectFinalSequences(@Nullable RangeSet<Long> usedSequences) {
    for (long sequence : List.copyOf(cancels.keySet())) {
      if (hasFinalReceipt(Objects.requireNonNull(cancels.get(sequence)))) {
        cancels.remove(sequence);
        finalSequences.add(Range.closedOpen(sequence, sequence + 1));
      }
    }
    if (usedSequences != null) {
      finalSequences.addAll(usedSequences);
      // The client sends the lowest numbers first, so obsolete cancels would delay the others.
      if (cancels.keySet().stream().anyMatch(usedSequences::contains)) {
        client.close();
        cancels.clear();
        client = openClient();
      }
    }
  }

  /** Submits the missing cancels of the lowest {@link #CANCEL_WINDOW_SIZE} of {@code sequences}. */
  private void cancelLowestSequences(RangeSet<Long> sequences) {
    sequences.asRanges().stream()
        .flatMapToLong(range -> LongStream.range(range.lowerEndpoint(), range.upperEndpoint()))
        .limit(CANCEL_WINDOW_SIZE)
        .forEach(sequence -> cancels.computeIfAbsent(sequence, this::submitCancel));
  }

  /** No order has the empty key, so an open order with this number ends as SUPERSEDED. */
  private Submission submitCancel(long sequence) {
    Operation cancel = ClientJournal.createCancel("");
    return client.submitOrder(
        new Order("", credentials.gatewayId(), sequence, cancel, false, Order.State.OPEN), false);
  }

  private void requestReceipts(long sequence) {
    ClaimSender.requestReceipts(caller, credentials.gatewayId(), sequence, this::acceptReceipt);
  }

  /** After a recovery, the claim's number can belong to another claim. */
  private void acceptReceipt(Receipt receipt) {
    if (receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Claim claim
        && claim.token() == token
        && caller.getRuntime().getHistory().classifyBlockProof(receipt.blockProof())
            == BlockVerdict.FINAL) {
      finalClaimHeader = receipt.blockProof().header();
    }
  }

  private void requestRegistryProofs(BlockHeader claimHeader) {
    EpochHistory history = caller.getRuntime().getHistory();
    Wire.GetGatewayRequest request =
        Wire.GetGatewayRequest.newBuilder()
            .setKnownEpoch(history.getEpoch())
            .setGatewayId(credentials.gatewayId())
            .setWithProof(true)
            .setWithoutConfirmation(true)
            .build();
    for (int bank : history.getCommittee().getSeats().keySet()) {
      if (pendingProofBanks.add(bank)) {
        caller
            .callReplica(
                bank, GatewayServiceGrpc.getGetGatewayMethod(), request, true, TIMEOUT_MILLIS)
            .thenAccept(
                response -> acceptRegistryProof(bank, history.getEpoch(), response, claimHeader))
            .whenComplete(
                (unusedResult, failure) -> {
                  pendingProofBanks.remove(bank);
                  // A replica without a certified checkpoint answers FAILED_PRECONDITION.
                  if (failure == null
                      || Status.fromThrowable(failure).getCode()
                          == Status.Code.FAILED_PRECONDITION) {
                    countAnswer(bank);
                  }
                });
      }
    }
  }

  /**
   * Retired keys can sign a checkpoint of a closed epoch, so a quorum of the newest committee must
   * name such a one.
   */
  private void acceptRegistryProof(
      int bank, int requestEpoch, Wire.GetGatewayResponse response, BlockHeader claimHeader) {
    caller.acceptView(bank, response.getView());
    if (response.getCheckpoint().isEmpty()) {
      return;
    }
    EpochHistory history = caller.getRuntime().getHistory();
    Statement checkpoint =
        AccountReading.verifyCheckpoint(response.getCheckpoint(), history).statement();
    RegistryProof.Gateway gateway =
        WireCodec.decodeValue(response.getRegistryProof(), RegistryProof::read)
            .verifyGateway(checkpoint.dataDigest(), credentials.gatewayId(), history);
    checkpointsByBank.put(bank, new NamedCheckpoint(requestEpoch, checkpoint));
    if (checkpoint.epoch() != history.getEpoch()
        && Collections.frequency(
                checkpointsByBank.values(), new NamedCheckpoint(history.getEpoch(), checkpoint))
            < history.getCommittee().getQuorum()) {
      return;
    }
    if (gateway != null) {
      gateway
          .usedSequences()
          .forEach(used -> checkpointSequences.add(Range.closedOpen(used.start(), used.end())));
    }
    if (checkpoint.epoch() > claimHeader.epoch()
        || checkpoint.getHeight() >= claimHeader.height()) {
      provenSequences = TreeRangeSet.create(checkpointSequences);
    }
  }

  /** Each used number without a proof costs a cancel, so those wait for the answers of a quorum. */
  private void countAnswer(int bank) {
    answeringBanks.add(bank);
    if (answeringBanks.size() >= caller.getRuntime().getHistory().getCommittee().getQuorum()) {
      provenSequences = TreeRangeSet.create(checkpointSequences);
    }
  }
}
