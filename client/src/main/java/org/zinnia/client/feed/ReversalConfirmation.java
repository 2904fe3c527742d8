package org.zinnia.client.feed;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventId;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.KeyReuse;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Determines the current receipt of reversals that do not prove their disposition. Nothing proves
 * that an entry has no current receipt, or that one is of the same use of its id. Such a claim
 * needs the bank's own replica, or more replicas than may be faulty. Not thread-safe.
 */
public final class ReversalConfirmation {
  /** A connection has at most 128 open calls, which the bank's other reads share. */
  private static final int MAXIMUM_QUERY_COUNT = 32;

  /** After this, a query goes to every replica that has neither answered nor an open call. */
  private static final long RETRY_INTERVAL_MILLIS = 1_000;

  private static final class Query {
    final ReversalProof reversal;
    final long deadlineMillis;
    final Map<Integer, FeedTransport.ReceiptCall> callsByBank = new LinkedHashMap<>();

    /** The current receipt that each replica has claimed. */
    final Map<Integer, Optional<EventId>> claimsByBank = new HashMap<>();

    long retryMillis;
    @Nullable ReversalProof confirmed;

    Query(ReversalProof reversal, long nowMillis) {
      this.reversal = reversal;
      deadlineMillis = nowMillis + EventStream.STALL_TIMEOUT_MILLIS;
      retryMillis = nowMillis + RETRY_INTERVAL_MILLIS;
    }
  }

  private final FeedTransport transport;
  private final List<Integer> banks;
  private final int ownBank;
  private final int requiredCount;
  private final EpochHistory history;
  private final IdentityHashMap<ReversalProof, Query> queriesByReversal = new IdentityHashMap<>();
  private final List<Query> openQueries = new ArrayList<>();

  /** The replicas that a new query goes to: those that have confirmed the last one. */
  private List<Integer> preferredBanks;

  /** {@code banks} are the replicas of the newest epoch, with the bank's own first. */
  ReversalConfirmation(FeedTransport transport, List<Integer> banks, int ownBank) {
    this.transport = transport;
    this.ownBank = ownBank;
    history = transport.getHistory();
    this.banks = banks;
    requiredCount = Math.min(banks.size(), countRequiredReplicas(history));
    preferredBanks = banks.subList(0, Math.min(banks.size(), requiredCount + 1));
  }

  /** Returns how many other banks' replicas replace the own one. */
  public static int countRequiredReplicas(EpochHistory history) {
    return Thresholds.getConfirmationCount(history.getCommittee().getSize());
  }

  /** Returns whether a newer epoch is known, whose seats and receipts need a new instance. */
  boolean isOutdated() {
    return transport.getHistory().getEpoch() != history.getEpoch();
  }

  /**
   * Starts a query for the verified {@code reversal}, unless this instance has one. Returns false
   * if it has too many others.
   */
  boolean startQuery(ReversalProof reversal, int supplierBank) {
    if (queriesByReversal.containsKey(reversal)) {
      return true;
    }
    if (queriesByReversal.size() >= MAXIMUM_QUERY_COUNT) {
      return false;
    }
    Query query = new Query(reversal, transport.getTimeMillis());
    queriesByReversal.put(reversal, query);
    recordClaim(query, supplierBank, reversal.current());
    if (query.confirmed == null) {
      openQueries.add(query);
      startCalls(query, preferredBanks);
    }
    return true;
  }

  /**
   * Records the answers that have arrived, and waits up to {@code timeoutMillis} for one of them.
   *
   * @throws UnavailableException if a query has timed out
   */
  void pollReplicas(long timeoutMillis) throws InterruptedException {
    long waitMillis = timeoutMillis;
    for (Query query : List.copyOf(openQueries)) {
      for (int bank : List.copyOf(query.callsByBank.keySet())) {
        if (query.confirmed == null) {
          pollCall(query, bank, waitMillis);
          waitMillis = 0;
        }
      }
      if (query.confirmed == null) {
        retryQuery(query);
      } else {
        openQueries.remove(query);
      }
    }
    if (waitMillis > 0 && !openQueries.isEmpty()) {
      transport.awaitTimeout(waitMillis);
    }
  }

  /** Returns {@code reversal} with its confirmed current receipt, or null. */
  @Nullable ReversalProof findConfirmed(ReversalProof reversal) {
    Query query = queriesByReversal.get(reversal);
    return query == null ? null : query.confirmed;
  }

  /** Like {@link #findConfirmed}, and removes a confirmed query. */
  @Nullable ReversalProof takeConfirmed(ReversalProof reversal) {
    ReversalProof confirmed = findConfirmed(reversal);
    if (confirmed != null) {
      queriesByReversal.remove(reversal);
    }
    return confirmed;
  }

  /** Returns the confirmed reversals whose suppliers claimed another disposition. */
  List<ReversalProof> listCorrectedReversals() {
    List<ReversalProof> corrected = new ArrayList<>();
    for (Query query : queriesByReversal.values()) {
      ReversalProof confirmed = query.confirmed;
      if (confirmed != null && confirmed.getDisposition() != query.reversal.getDisposition()) {
        corrected.add(confirmed);
      }
    }
    return corrected;
  }

  private void retryQuery(Query query) {
    long nowMillis = transport.getTimeMillis();
    if (nowMillis < query.retryMillis) {
      return;
    }
    // The reader can have paused, so the last retry must also have had its time.
    if (query.retryMillis > query.deadlineMillis) {
      throw new UnavailableException(
          "fewer than %d replicas confirm the disposition of a reversal at height %d"
              .formatted(
                  requiredCount, query.reversal.displacedReceipt().blockProof().header().height()));
    }
    query.retryMillis = nowMillis + RETRY_INTERVAL_MILLIS;
    startCalls(query, banks);
  }

  private void startCalls(Query query, List<Integer> targetBanks) {
    Wire.SubmitReceiptRequest request =
        Wire.SubmitReceiptRequest.newBuilder()
            .setKnownEpoch(history.getEpoch())
            .setReceipt(WireCodec.encodeValue(query.reversal.displacedReceipt()))
            .setAcceptsMissingCulprits(true)
            .build();
    for (int bank : targetBanks) {
      if (!query.claimsByBank.containsKey(bank)) {
        query.callsByBank.computeIfAbsent(bank, unused -> transport.submitReceipt(bank, request));
      }
    }
  }

  private void pollCall(Query query, int bank, long timeoutMillis) throws InterruptedException {
    try {
      Wire.SubmitReceiptResponse response =
          Objects.requireNonNull(query.callsByBank.get(bank)).pollResponse(timeoutMillis);
      if (response != null) {
        query.callsByBank.remove(bank);
        recordResponse(query, bank, response);
      }
    } catch (UnavailableException | InvalidDataException exception) {
      // The next retry calls this replica again.
      query.callsByBank.remove(bank);
    }
  }

  private void recordResponse(Query query, int bank, Wire.SubmitReceiptResponse response) {
    transport.acceptView(bank, response.getView());
    if (!response.hasReversalProof() || response.getView().getEpoch() != history.getEpoch()) {
      return;
    }
    Receipt current =
        WireCodec.decodeValue(response.getReversalProof(), ReversalProof::read).current();
    replaceCurrent(query.reversal, current).verifyCurrentReceipt(history);
    FeedVerifier.requireSurvivingReceipt(current, history);
    recordClaim(query, bank, current);
  }

  private void recordClaim(Query query, int bank, @Nullable Receipt claimed) {
    ReversalProof reversal = KeyReuse.omitLaterOrder(replaceCurrent(query.reversal, claimed));
    if (reversal.isDispositionProven(history)) {
      query.confirmed = reversal;
      return;
    }
    Optional<EventId> claim = Optional.ofNullable(reversal.current()).map(EventId::of);
    query.claimsByBank.put(bank, claim);
    List<Integer> agreeingBanks =
        banks.stream().filter(other -> claim.equals(query.claimsByBank.get(other))).toList();
    if (agreeingBanks.contains(ownBank) || agreeingBanks.size() >= requiredCount) {
      query.confirmed = reversal;
      preferredBanks = agreeingBanks;
    }
  }

  private static ReversalProof replaceCurrent(ReversalProof reversal, @Nullable Receipt current) {
    return new ReversalProof(
        reversal.displacedReceipt(), reversal.displacement(), reversal.proofs(), current);
  }
}
