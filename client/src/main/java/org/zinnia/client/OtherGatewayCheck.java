package org.zinnia.client;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Detects for an {@link OrderSession} that the database has lost an order of another gateway. Keys
 * are unique among all gateways, so any order of the session can repeat that one.
 *
 * <p>The session sends an order only after a comparison with the log that began after the order was
 * read. The comparison requires the own receipt of each open order whose number is used, and needs
 * neither the other gateway's key nor its relay. Not thread-safe.
 */
final class OtherGatewayCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(OtherGatewayCheck.class);
  private static final int LOOKUP_WINDOW_SIZE = 64;
  private static final long SURVEY_INTERVAL_MILLIS = 1_000;
  private static final long WARNING_INTERVAL_MILLIS = 30_000;
  private static final long NO_COMPARISON = -1;

  private record Lookup(int seatIndex, Future<Receipt> receipt) {}

  private final Caller caller;
  private final int gatewayId;
  private final boolean isSameBank;
  private final OrderTable table;
  private final LastOrderFile lastOrder;
  private final VerifiedOrderCache verifiedOrders;

  /**
   * The used numbers whose rows were compared in {@link #epoch}. A new session reads them again.
   */
  private final RangeSet<Long> verifiedSequences = TreeRangeSet.create();

  /** The remaining numbers of the running comparison, or null before its first survey. */
  private @Nullable RangeSet<Long> unverifiedSequences;

  private Map<Long, Lookup> lookups = new HashMap<>();
  private @Nullable Future<SequenceSurvey.Result> pendingSurvey;
  private SequenceSurvey.@Nullable Result survey;
  private OrderTable.@Nullable RowId fileRow;
  private int epoch;
  private int preferredSeatIndex;
  private long nextSurveyMillis;
  private long nextWarningMillis;

  /** The value of {@link #approvedEndSequence} after the running comparison. */
  private long comparisonEndSequence = NO_COMPARISON;

  private long approvedEndSequence = NO_COMPARISON;

  /**
   * @param lastOrder that of the session's gateway
   */
  OtherGatewayCheck(
      Caller caller,
      int sessionGatewayId,
      int gatewayId,
      LastOrderFile lastOrder,
      VerifiedOrderCache verifiedOrders) {
    this.caller = caller;
    this.gatewayId = gatewayId;
    this.lastOrder = lastOrder;
    this.verifiedOrders = verifiedOrders;
    isSameBank = Ids.getGatewayBank(sessionGatewayId) == Ids.getGatewayBank(gatewayId);
    table = new OrderTable(caller.getRuntime().getHistory().getChainId(), gatewayId);
    preferredSeatIndex = Math.max(0, listBanks().indexOf(Ids.getGatewayBank(gatewayId)));
  }

  /** Returns the number below which the session may send its own orders. */
  long getApprovedEndSequence() {
    return approvedEndSequence;
  }

  boolean hasCompletedComparison() {
    return approvedEndSequence != NO_COMPARISON;
  }

  /**
   * Must precede the transaction of {@link #pollDatabase}, whose snapshot then has every order that
   * the survey or the file shows.
   *
   * @param endSequence the session has read a counter that covers its orders below it
   */
  void collectEvidence(long endSequence) {
    fileRow = lastOrder.readOtherFile(gatewayId);
    // Replicas serve only the gateways of the caller's bank.
    if (!isSameBank) {
      approvedEndSequence = endSequence;
      return;
    }
    long nowMillis = caller.getRuntime().getNowMillis();
    int currentEpoch = caller.getRuntime().getHistory().getEpoch();
    verifiedOrders.setEpoch(currentEpoch);
    if (epoch != currentEpoch) {
      epoch = currentEpoch;
      verifiedSequences.clear();
      comparisonEndSequence = NO_COMPARISON;
    }
    if (comparisonEndSequence == NO_COMPARISON) {
      pendingSurvey = null;
      survey = null;
      unverifiedSequences = null;
      lookups.clear();
      if (endSequence <= approvedEndSequence) {
        return;
      }
      comparisonEndSequence = endSequence;
      nextSurveyMillis = nowMillis;
      nextWarningMillis = nowMillis + WARNING_INTERVAL_MILLIS;
    }
    if (pendingSurvey != null && pendingSurvey.isDone()) {
      if (pendingSurvey.state() == Future.State.SUCCESS) {
        acceptSurvey(pendingSurvey.resultNow());
      }
      pendingSurvey = null;
    }
    if (nowMillis >= nextWarningMillis) {
      nextWarningMillis = nowMillis + WARNING_INTERVAL_MILLIS;
      LOGGER.warn(
          "the order relay sends no new order until it gets {} of gateway {}",
          survey == null ? "the used sequence numbers" : "the receipts of the open orders",
          Ids.formatGatewayId(gatewayId));
    }
  }

  /** Returns the other gateway's row, in which it has recorded any loss. */
  OrderTable.Counter pollDatabase(Connection connection) throws SQLException {
    try {
      return compareOrders(connection);
    } catch (InvalidDataException exception) {
      if (table.hasGatewayRow(connection)) {
        throw exception;
      }
      // The relay's next session lists the gateways again.
      throw new SQLException(
          "zinnia_gateways no longer has a row for gateway " + Ids.formatGatewayId(gatewayId),
          exception);
    }
  }

  private OrderTable.Counter compareOrders(Connection connection) throws SQLException {
    if (fileRow != null) {
      table.readCounter(connection, fileRow);
    }
    OrderTable.RowId seenRow = lastOrder.getOtherRow(gatewayId);
    OrderTable.Counter counter = table.readCounter(connection, seenRow);
    if (counter.hasLostOrders()) {
      return counter;
    }
    // Only the nonce of seenRow shows that no restore has replaced the verified rows.
    if (!verifiedSequences.isEmpty() && table.isRowDeleted(connection, seenRow)) {
      verifiedSequences.clear();
    }
    if (counter.nextSequence() > (seenRow == null ? 0 : seenRow.sequence() + 1)) {
      lastOrder.setOtherRow(gatewayId, table.readLastRowId(connection, counter));
    }
    SequenceSurvey.Result used = survey;
    RangeSet<Long> unverified = unverifiedSequences;
    if (used != null && unverified != null) {
      unverified.remove(Range.lessThan(counter.skippedSequence()));
      if (used.nextSequence() > counter.nextSequence() || !pollLookups(connection, unverified)) {
        return table.recordLoss(connection, used.nextSequence());
      }
      if (unverified.isEmpty()) {
        evictFinalOrders(connection);
        approvedEndSequence = comparisonEndSequence;
        comparisonEndSequence = NO_COMPARISON;
        survey = null;
      }
    }
    startSurveyIfDue(counter.nextSequence());
    return counter;
  }

  private void evictFinalOrders(Connection connection) throws SQLException {
    if (verifiedOrders.hasOrders(gatewayId)) {
      List<Order> oldest = table.listOpenOrders(connection, 0, 1);
      verifiedOrders.removeOrdersBelow(
          gatewayId, oldest.isEmpty() ? Long.MAX_VALUE : oldest.getFirst().sequence());
    }
  }

  /** A comparison's later surveys only remove the numbers of blocks that did not commit. */
  private void acceptSurvey(SequenceSurvey.Result result) {
    survey = result;
    if (unverifiedSequences == null) {
      unverifiedSequences = TreeRangeSet.create(verifiedSequences.complement());
    }
    unverifiedSequences.removeAll(result.used().complement());
  }

  /** The receipt of a retired gateway's last number may be unavailable, and is not required. */
  private void startSurveyIfDue(long assignedSequence) {
    long nowMillis = caller.getRuntime().getNowMillis();
    if (comparisonEndSequence != NO_COMPARISON
        && pendingSurvey == null
        && nowMillis >= nextSurveyMillis) {
      nextSurveyMillis = nowMillis + SURVEY_INTERVAL_MILLIS;
      pendingSurvey =
          CompletableFuture.completedFuture(gatewayId)
              .thenComposeAsync(
                  id -> SequenceSurvey.surveyQuorum(caller, id, assignedSequence),
                  caller.getLoop());
    }
  }

  /**
   * Returns false if another entry has the number of an open order. It begins with the highest
   * numbers, because the gateway's own relay finishes the lowest first.
   */
  private boolean pollLookups(Connection connection, RangeSet<Long> unverified)
      throws SQLException {
    while (!unverified.isEmpty()) {
      if (!pollLookupWindow(connection, unverified)) {
        return false;
      }
      if (!lookups.isEmpty()) {
        break;
      }
    }
    return true;
  }

  /** Like {@link #pollLookups}, for the last {@link #LOOKUP_WINDOW_SIZE} open orders. */
  private boolean pollLookupWindow(Connection connection, RangeSet<Long> unverified)
      throws SQLException {
    Range<Long> span = unverified.span();
    List<Order> orders =
        table.listLastOpenOrders(
            connection, span.lowerEndpoint(), span.upperEndpoint(), LOOKUP_WINDOW_SIZE);
    long startSequence = orders.size() < LOOKUP_WINDOW_SIZE ? 0 : orders.getLast().sequence();
    RangeSet<Long> verified =
        TreeRangeSet.create(unverified.subRangeSet(Range.atLeast(startSequence)));
    Map<Long, Lookup> pendingLookups = new HashMap<>();
    for (Order order : orders) {
      long sequence = order.sequence();
      if (!unverified.contains(sequence) || verifiedOrders.containsOrder(order)) {
        continue;
      }
      Lookup lookup = lookups.get(sequence);
      if (lookup == null || lookup.receipt.state() == Future.State.FAILED) {
        lookup = startLookup(sequence, lookup == null ? preferredSeatIndex : lookup.seatIndex + 1);
      }
      if (lookup.receipt.state() != Future.State.SUCCESS) {
        pendingLookups.put(sequence, lookup);
        verified.remove(Range.closedOpen(sequence, sequence + 1));
      } else if (order.isOwnReceipt(lookup.receipt.resultNow(), caller.getRuntime().getClock())) {
        preferredSeatIndex = lookup.seatIndex;
        verifiedOrders.addOrder(order);
      } else {
        return false;
      }
    }
    lookups = pendingLookups;
    unverified.removeAll(verified);
    verifiedSequences.addAll(verified);
    return true;
  }

  private Lookup startLookup(long sequence, int seatIndex) {
    List<Integer> banks = listBanks();
    int index = seatIndex % banks.size();
    return new Lookup(
        index,
        CompletableFuture.completedFuture(banks.get(index))
            .thenComposeAsync(
                bank -> SequenceSurvey.fetchReceipt(caller, bank, gatewayId, sequence),
                caller.getLoop()));
  }

  private List<Integer> listBanks() {
    return List.copyOf(caller.getRuntime().getHistory().getCommittee().getSeats().keySet());
  }
}
