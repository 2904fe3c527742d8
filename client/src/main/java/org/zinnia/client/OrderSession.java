package org.zinnia.client;

import java.security.SecureRandom;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The state of an {@link OrderRelay} between two failures of its database.
 *
 * <p>A database that was restored from a backup gives used numbers to new orders, and may accept a
 * paid order again. So a session first looks up the orders whose numbers the log has used, and
 * requires their own receipts. A lost order that is still in flight is not in the log. If this host
 * has sent it, {@link LastOrderFile} shows the loss. Otherwise the session's claim fences it: the
 * session compares the database with the log once more after that, and only then sends. A session
 * that finds a loss stops sending, and reports it through a {@link SenderFence}. An {@link
 * OtherGatewayCheck} covers the orders of each other gateway of the database.
 */
final class OrderSession implements AutoCloseable {
  private static final int WINDOW_SIZE = 32_768;
  private static final int TRANSACTION_ORDER_COUNT = 1_024;
  private static final long CANCEL_POLL_MILLIS = 250;
  private static final long PROGRESS_POLL_MILLIS = 250;

  /** Also how long the oldest order must wait before the first survey. */
  private static final long SURVEY_INTERVAL_MILLIS = 1_000;

  /** A quorum can lag behind the receipt of the session's claim. */
  private static final long CLAIM_SURVEY_INTERVAL_MILLIS = 100;

  private static final long NO_ORDER = Long.MAX_VALUE;
  private static final SecureRandom RANDOM = new SecureRandom();

  private record Survey(SequenceSurvey.Result result, int epoch) {}

  private record SentOrder(Order order, Submission submission) {}

  private record FinalOrder(Order order, Receipt receipt) {}

  private final ClientRuntime runtime;
  private final DataSource database;
  private final OrderRelay.Handler handler;
  private final OrderTable table;
  private final LastOrderFile lastOrder;
  private final VerifiedOrderCache verifiedOrders;
  private final GatewayClient client;
  private final Caller caller;
  private final Credentials credentials;
  private final TakeoverPolicy policy;

  /** No other session or host has it. An admin identity cannot claim, and has none. */
  private final int token;

  private final NavigableMap<Long, SentOrder> sentOrders = new TreeMap<>();

  private final NavigableMap<Integer, OtherGatewayCheck> checksByGatewayId = new TreeMap<>();

  /** Numbers commit in ascending order, because each transaction locks the counter. */
  private long cursor;

  /** The open orders from {@link #cursor} to {@link #deadlineCursor} that have a deadline. */
  private final NavigableMap<Long, Order> expiringOrders = new TreeMap<>();

  private long deadlineCursor;

  /** The number of outcomes in the next transaction. A long one loses every conflict. */
  private int groupSize = TRANSACTION_ORDER_COUNT;

  private @Nullable CompletableFuture<Survey> pendingSurvey;
  private SequenceSurvey.@Nullable Result survey;

  /** That of the first survey, and so of the claim. */
  private int startEpoch;

  /** Whether {@link #survey} has been compared with the database, and acted on. */
  private boolean isSurveyHandled;

  /** The lowest open order that {@link #survey} lacks, among those below {@link #cursor}. */
  private long unusedSequence = NO_ORDER;

  private @Nullable CompletableFuture<Long> pendingClaim;

  /** The number of the session's applied claim, or 0. */
  private long claimSequence;

  /** The lowest open order, or while {@link #isSending} the lowest of {@link #sentOrders}. */
  private long oldestSequence = NO_ORDER;

  private long oldestStartMillis;
  private long claimMillis;
  private long nextSurveyMillis;
  private long nextCancelPollMillis;
  private long nextProgressPollMillis;
  private boolean isSending;

  /** Whether a restore has given a number that the session has read to another order. */
  private boolean hasReplacedOrder;

  /** That of the first poll, or -1. */
  private long startSkippedSequence = -1;

  private @Nullable SenderFence fence;

  /** It ends the session without a fence, since this gateway has lost no order. */
  private @Nullable JournalBehindException otherGatewayLoss;

  OrderSession(
      ClientRuntime runtime,
      Credentials credentials,
      DataSource database,
      OrderRelay.Handler handler,
      LastOrderFile lastOrder,
      VerifiedOrderCache verifiedOrders,
      TakeoverPolicy policy) {
    this.lastOrder = lastOrder;
    this.verifiedOrders = verifiedOrders;
    this.policy = policy;
    this.credentials = credentials;
    int gatewayId = credentials.gatewayId();
    token = Ids.getGatewayIndex(gatewayId) == 0 ? Claims.NO_TOKEN : createToken();
    this.runtime = runtime;
    this.database = database;
    this.handler = handler;
    table = new OrderTable(runtime.getHistory().getChainId(), gatewayId);
    client = GatewayClient.builder(runtime, credentials).open();
    client.setClaimToken(token);
    client.setGapEndSequence(0);
    caller = new Caller(runtime, credentials);
    startSurvey();
  }

  /** Returns false if a new session must compare the database with the log. */
  boolean pollDatabase() throws SQLException {
    // The counter is read afterwards, so that it covers every number that the survey counts.
    Future<Survey> done = pendingSurvey != null && pendingSurvey.isDone() ? pendingSurvey : null;
    OrderTable.Counter counter =
        Sql.runTransaction(
            database,
            connection -> {
              OrderTable.Counter current = recordLastOrder(connection);
              updateOtherGateways(connection);
              return current;
            });
    startSkippedSequence =
        startSkippedSequence < 0 ? counter.skippedSequence() : startSkippedSequence;
    // The session can hold a lost order below the new skipped_sequence.
    if (counter.skippedSequence() != startSkippedSequence) {
      return false;
    }
    if (fence == null) {
      if (hasReplacedOrder) {
        return false;
      }
      try {
        boolean isValid = pollOrders(counter, done);
        if (otherGatewayLoss == null) {
          return isValid;
        }
      } catch (JournalBehindException loss) {
        // An admin identity pays nothing.
        if (token == Claims.NO_TOKEN) {
          throw permitSkip(counter, loss);
        }
        close();
        fence = new SenderFence(caller, credentials, createToken(), startSkippedSequence, loss);
      }
    }
    if (fence == null) {
      throw Objects.requireNonNull(otherGatewayLoss);
    }
    try {
      fence.pollClaim();
    } catch (JournalBehindException loss) {
      throw permitSkip(counter, loss);
    }
    return true;
  }

  /** Returns {@code loss}, once {@link OrderTable#skipSequences} accepts its number. */
  private JournalBehindException permitSkip(OrderTable.Counter counter, JournalBehindException loss)
      throws SQLException {
    if (loss.getNextSequence() > counter.getSkipLimit()) {
      Sql.runTransaction(
          database, connection -> table.recordLoss(connection, loss.getNextSequence()));
    }
    return loss;
  }

  private boolean pollOrders(OrderTable.Counter counter, @Nullable Future<Survey> done)
      throws SQLException {
    verifyCounter(
        counter,
        done != null && done.state() == Future.State.SUCCESS
            ? done.resultNow().result.nextSequence()
            : 0);
    if (done != null) {
      acceptSurvey(done);
    }
    JournalBehindException otherLoss = pollOtherGateways(isSending ? counter.nextSequence() : 0);
    SequenceSurvey.Result used = survey;
    if (used == null) {
      return true;
    }
    boolean isNewEpoch = runtime.getHistory().getEpoch() != startEpoch;
    if (!storeOutcomes(counter.skippedSequence())
        || !pollProgress()
        || (isSending ? isFenced(used, isNewEpoch) : isNewEpoch)) {
      return false;
    }
    if (!isSending) {
      pollTakeover(
          used,
          otherLoss == null
              && !checksByGatewayId.values().stream()
                  .allMatch(OtherGatewayCheck::hasCompletedComparison));
    }
    if (otherLoss != null) {
      // A loss of this gateway takes precedence, because only its own relay can fence it.
      otherGatewayLoss = isSending || isSurveyHandled ? otherLoss : null;
    } else if (isSending) {
      submitOpenOrders(
          used,
          checksByGatewayId.values().stream()
              .mapToLong(OtherGatewayCheck::getApprovedEndSequence)
              .reduce(counter.nextSequence(), Math::min));
      sendCancels();
    }
    if (isSurveyDue(used)) {
      startSurvey();
    }
    return true;
  }

  @Override
  public void close() {
    if (pendingClaim != null) {
      pendingClaim.cancel(false);
    }
    if (fence != null) {
      fence.close();
    }
    client.close();
  }

  private static int createToken() {
    return RANDOM.nextInt(1, Integer.MAX_VALUE);
  }

  /** Needs no replica, so that an outage of the log cannot hide a loss from the other hosts. */
  private static void verifyCounter(OrderTable.Counter counter, long logSequence) {
    if (counter.nextSequence() < logSequence || counter.hasLostOrders()) {
      long nextSequence = Math.max(logSequence, counter.lostSequence());
      // A restored row that a relay did not see before its deletion also sets lost_sequence.
      String loss =
          counter.nextSequence() < nextSequence
              ? "and has lost orders"
              : "has lost commits, and may have lost orders";
      throw new JournalBehindException(
          "the database has next_sequence=%d, %s up to sequence number %d"
              .formatted(counter.nextSequence(), loss, nextSequence - 1),
          nextSequence);
    }
  }

  private OrderTable.Counter recordLastOrder(Connection connection) throws SQLException {
    OrderTable.Counter counter = table.readCounter(connection, lastOrder.getRow());
    if (!counter.hasLostOrders() && counter.nextSequence() > lastOrder.getNextSequence()) {
      detectReplacedOrder(connection);
      lastOrder.storeRow(table.readLastRowId(connection, counter));
    }
    return counter;
  }

  /**
   * Updates {@link #hasReplacedOrder}. The nonce of {@link #lastOrder} shows a restore only while
   * its row exists, so without that row the open orders are compared with {@link #sentOrders}.
   */
  private void detectReplacedOrder(Connection connection) throws SQLException {
    if (table.isRowDeleted(connection, lastOrder.getRow())) {
      hasReplacedOrder |=
          table.listOpenOrders(connection, 0, WINDOW_SIZE).stream().anyMatch(this::isReplacement);
    }
  }

  private boolean isReplacement(Order openOrder) {
    SentOrder sent = sentOrders.get(openOrder.sequence());
    return sent == null
        ? isSending && openOrder.sequence() < cursor
        : !sent.order.idempotencyKey().equals(openOrder.idempotencyKey())
            || !sent.order.operation().equals(openOrder.operation());
  }

  /** An admin identity pays nothing, so it needs no check. */
  private void updateOtherGateways(Connection connection) throws SQLException {
    if (token == Claims.NO_TOKEN) {
      return;
    }
    List<Integer> gatewayIds = table.listOtherGatewayIds(connection);
    checksByGatewayId.keySet().retainAll(gatewayIds);
    for (int gatewayId : gatewayIds) {
      checksByGatewayId.computeIfAbsent(
          gatewayId,
          id ->
              new OtherGatewayCheck(
                  caller, credentials.gatewayId(), id, lastOrder, verifiedOrders));
    }
  }

  /** Returns the loss of another gateway, or null. */
  private @Nullable JournalBehindException pollOtherGateways(long endSequence) throws SQLException {
    // Another relay's file is no evidence here, because it can belong to another database.
    List<String> missingGateways =
        lastOrder.listUsedGatewayIds().stream()
            .filter(id -> !checksByGatewayId.containsKey(id))
            .map(id -> "gateway " + Ids.formatGatewayId(id))
            .toList();
    if (!missingGateways.isEmpty()) {
      return new JournalBehindException(
          "zinnia_gateways has no row for %s, whose orders this relay has seen and an order of gateway %s can repeat; call addGateway for each such gateway and run this OrderRelay again, which then reports the lost orders. If the row was deleted deliberately and no order is lost, create a new OrderRelay"
              .formatted(
                  String.join(", ", missingGateways), Ids.formatGatewayId(credentials.gatewayId())),
          0);
    }
    if (checksByGatewayId.isEmpty()) {
      return null;
    }
    checksByGatewayId.values().forEach(check -> check.collectEvidence(endSequence));
    List<String> losses = Sql.runTransaction(database, this::listOtherLosses);
    return losses.isEmpty()
        ? null
        : new JournalBehindException(
            "the database has lost commits, and may have lost orders of %s, which an order of gateway %s can repeat; run the relay of each such gateway and handle its exception, or once its revocation is final, call skipSequences on its OrderTable with lost_sequence"
                .formatted(String.join(", ", losses), Ids.formatGatewayId(credentials.gatewayId())),
            0);
  }

  private List<String> listOtherLosses(Connection connection) throws SQLException {
    List<String> losses = new ArrayList<>();
    // Only a database server that has this gateway's orders may approve them.
    if (!hasLostOrders(connection)) {
      for (Map.Entry<Integer, OtherGatewayCheck> entry : checksByGatewayId.entrySet()) {
        OrderTable.Counter counter = entry.getValue().pollDatabase(connection);
        if (counter.hasLostOrders()) {
          losses.add(
              "gateway %s (lost_sequence=%d)"
                  .formatted(Ids.formatGatewayId(entry.getKey()), counter.lostSequence()));
        }
      }
    }
    return losses;
  }

  /** Each transaction checks this, because each connection can lead to another database server. */
  private boolean hasLostOrders(Connection connection) throws SQLException {
    return table.readCounter(connection, lastOrder.getRow()).hasLostOrders();
  }

  /** Returns false if an order that the cursor has passed as final is open again. */
  private boolean pollProgress() throws SQLException {
    long nowMillis = runtime.getNowMillis();
    if (nowMillis < nextProgressPollMillis) {
      return true;
    }
    nextProgressPollMillis = nowMillis + PROGRESS_POLL_MILLIS;
    long sequence = findOpenSequence(0);
    if (isSending && sequence < cursor && !sentOrders.containsKey(sequence)) {
      return false;
    }
    // A fenced session gets no receipts while another host finishes its orders.
    sequence = isSending && !sentOrders.isEmpty() ? sentOrders.firstKey() : sequence;
    if (sequence != oldestSequence) {
      if (sequence > oldestSequence) {
        policy.recordProgress();
      }
      oldestSequence = sequence;
      oldestStartMillis = nowMillis;
    }
    return true;
  }

  private long findOpenSequence(long startSequence) throws SQLException {
    List<Order> orders =
        Sql.runTransaction(
            database, connection -> table.listOpenOrders(connection, startSequence, 1));
    return orders.isEmpty() ? NO_ORDER : orders.getFirst().sequence();
  }

  private boolean isSurveyDue(SequenceSurvey.Result used) {
    long nowMillis = runtime.getNowMillis();
    // A new survey restarts the comparison, which reads at most one window in each poll.
    boolean isComparing =
        !isSending && cursor < used.nextSequence() && sentOrders.size() < WINDOW_SIZE;
    return pendingSurvey == null
        && !isComparing
        && pendingClaim == null
        && oldestSequence != NO_ORDER
        && nowMillis >= nextSurveyMillis
        && (nowMillis - oldestStartMillis >= SURVEY_INTERVAL_MILLIS
            || (!isSending && policy.isPreferred(used)));
  }

  private void startSurvey() {
    long nowMillis = runtime.getNowMillis();
    boolean awaitsClaim =
        !isSending && claimSequence != 0 && nowMillis - claimMillis < SURVEY_INTERVAL_MILLIS;
    nextSurveyMillis =
        nowMillis + (awaitsClaim ? CLAIM_SURVEY_INTERVAL_MILLIS : SURVEY_INTERVAL_MILLIS);
    pendingSurvey =
        CompletableFuture.completedFuture(credentials.gatewayId())
            .thenComposeAsync(
                id ->
                    SequenceSurvey.surveyQuorum(caller, id, 0)
                        .thenApply(result -> new Survey(result, runtime.getHistory().getEpoch())),
                caller.getLoop());
  }

  /** The client retries after any refusal, so only a survey shows that the key is revoked. */
  private void acceptSurvey(Future<Survey> done) {
    pendingSurvey = null;
    if (done.state() == Future.State.SUCCESS) {
      startEpoch = survey == null ? done.resultNow().epoch : startEpoch;
      survey = done.resultNow().result;
      isSurveyHandled = false;
      unusedSequence = NO_ORDER;
      cursor = isSending ? cursor : 0;
    } else if (SequenceSurvey.isKeyRefused(caller, done.exceptionNow())) {
      throw (InvalidDataException) done.exceptionNow();
    } else if (survey == null) {
      throw new UnavailableException(Caller.describeFailure(done.exceptionNow()));
    }
  }

  /** After a recovery, the claim's number can be unused, or belong to another host's claim. */
  private boolean isFenced(SequenceSurvey.Result used, boolean isNewEpoch) {
    if (isSurveyHandled) {
      return false;
    }
    isSurveyHandled = true;
    long waitingSequence =
        sentOrders.keySet().stream()
            .filter(next -> !used.isUsed(next))
            .findFirst()
            .orElse(NO_ORDER);
    return used.appliedClaimSequence() > claimSequence
        || (isNewEpoch
            && waitingSequence != NO_ORDER
            && policy.pollTimeout(used, waitingSequence, runtime.getNowMillis()));
  }

  /**
   * Compares the database with {@code used}. Then it claims, or begins to send, if that is due.
   *
   * @param awaitsOtherGateways the session cannot send yet, so it must not fence a host that can
   */
  private void pollTakeover(SequenceSurvey.Result used, boolean awaitsOtherGateways)
      throws SQLException {
    if (pendingClaim != null && pendingClaim.isDone()) {
      claimSequence = pendingClaim.resultNow();
      claimMillis = runtime.getNowMillis();
      nextSurveyMillis = claimSequence == 0 ? nextSurveyMillis : claimMillis;
      pendingClaim = null;
      policy.recordClaim(claimSequence);
    }
    if (isSurveyHandled) {
      return;
    }
    submitOpenOrders(used, used.nextSequence());
    if (awaitsOtherGateways
        || cursor < used.nextSequence()
        || !sentOrders.values().stream().allMatch(this::hasOwnReceipt)) {
      return;
    }
    isSurveyHandled = true;
    if (token == Claims.NO_TOKEN
        || (claimSequence != 0 && claimSequence == used.appliedClaimSequence())) {
      isSending = true;
      client.setSkippedSequence(startSkippedSequence);
      cursor = 0;
      return;
    }
    long waitingSequence = Math.min(unusedSequence, findOpenSequence(used.nextSequence()));
    // The sender does not pass a full window either.
    if (waitingSequence != NO_ORDER
        && sentOrders.size() < WINDOW_SIZE
        && ((claimSequence == 0 && policy.isPreferred(used))
            || policy.pollTimeout(used, waitingSequence, runtime.getNowMillis()))) {
      policy.recordAttempt();
      pendingClaim = new ClaimSender(caller, credentials, token, used).startAttempt();
    }
  }

  private boolean hasOwnReceipt(SentOrder sent) {
    Receipt receipt = sent.submission.getCurrentResult().receipt();
    return receipt != null && sent.order.isOwnReceipt(receipt, runtime.getClock());
  }

  /** Unless {@link #isSending}, it only looks up the orders that {@code used} has. */
  private void submitOpenOrders(SequenceSurvey.Result used, long end) throws SQLException {
    // Until the window restarts from number 0, it can be full of higher ones.
    int count = WINDOW_SIZE - sentOrders.headMap(cursor).size();
    if (cursor >= end || count <= 0) {
      return;
    }
    List<Order> orders =
        readOpenOrders(cursor, count).stream()
            .filter(order -> !isSending || order.sequence() < end)
            .toList();
    for (Order order : orders) {
      if (isSending || used.isUsed(order.sequence())) {
        submitIfAbsent(order);
      } else {
        unusedSequence = Math.min(unusedSequence, order.sequence());
      }
      cursor = order.sequence() + 1;
    }
    if (isSending && !orders.isEmpty()) {
      client.setGapEndSequence(cursor);
    }
    cursor = orders.size() < count ? Math.max(cursor, end) : cursor;
  }

  private SentOrder submitIfAbsent(Order order) {
    return sentOrders.computeIfAbsent(
        order.sequence(), unused -> new SentOrder(order, client.submitOrder(order, !isSending)));
  }

  /** Returns those of {@code orders} that {@link #lastOrder} covers, and none after a loss. */
  private List<Order> filterRecordedOrders(Connection connection, List<Order> orders)
      throws SQLException {
    if (!orders.isEmpty()) {
      detectReplacedOrder(connection);
    }
    return hasLostOrders(connection) || hasReplacedOrder
        ? List.of()
        : orders.stream().filter(order -> order.sequence() < lastOrder.getNextSequence()).toList();
  }

  /** Includes the orders beyond the window, which a suspension keeps full, up to the gap bound. */
  private void sendCancels() throws SQLException {
    if (sentOrders.isEmpty() || runtime.getNowMillis() < nextCancelPollMillis) {
      return;
    }
    nextCancelPollMillis = runtime.getNowMillis() + CANCEL_POLL_MILLIS;
    long gapBoundEnd = sentOrders.firstKey() + Outbox.GAP_BOUND;
    long end = Math.max(cursor, Math.min(gapBoundEnd, lastOrder.getNextSequence()));
    for (Order order :
        Sql.runTransaction(
            database,
            connection ->
                filterRecordedOrders(connection, table.listCancelRequests(connection, end)))) {
      SentOrder sent =
          order.sequence() < cursor ? sentOrders.get(order.sequence()) : submitIfAbsent(order);
      if (sent != null && sent.order.idempotencyKey().equals(order.idempotencyKey())) {
        client.cancel(sent.submission);
      }
    }
    cancelLateOrders(end);
  }

  /** Covers the numbers from {@link #cursor} to {@code end}. The client covers the lower ones. */
  private void cancelLateOrders(long end) throws SQLException {
    long start = Math.max(cursor, deadlineCursor);
    if (start < end) {
      int count = (int) Math.min(end - start, WINDOW_SIZE);
      for (Order order : readOpenOrders(start, count)) {
        if (order.getNotAfterMillis() != Long.MAX_VALUE) {
          expiringOrders.put(order.sequence(), order);
        }
        deadlineCursor = order.sequence() + 1;
      }
    }
    expiringOrders.headMap(cursor).clear();
    for (Order order :
        expiringOrders.headMap(end).values().stream()
            .filter(next -> next.isLate(runtime.getClock()))
            .toList()) {
      expiringOrders.remove(order.sequence());
      submitIfAbsent(order.withCancelRequest());
    }
  }

  private List<Order> readOpenOrders(long startSequence, int count) throws SQLException {
    return Sql.runTransaction(
        database,
        connection ->
            filterRecordedOrders(
                connection, table.listOpenOrders(connection, startSequence, count)));
  }

  /** Returns false if the database has lost orders. */
  private boolean storeOutcomes(long skippedSequence) throws SQLException {
    List<FinalOrder> finished = new ArrayList<>();
    for (SentOrder sent : sentOrders.values()) {
      if (sent.submission.isFinalResultDone()) {
        finished.add(createFinalOrder(sent.order, sent.submission.getFinal(), skippedSequence));
      }
    }
    for (int index = 0; index < finished.size(); ) {
      List<FinalOrder> remaining = finished.subList(index, finished.size());
      List<FinalOrder> group =
          Sql.runTransaction(database, connection -> storeGroup(connection, remaining));
      if (group.isEmpty()) {
        return false;
      }
      groupSize = Math.min(TRANSACTION_ORDER_COUNT, 2 * group.size());
      for (FinalOrder next : group) {
        sentOrders.remove(next.order.sequence());
        expiringOrders.remove(next.order.sequence());
      }
      index += group.size();
    }
    return true;
  }

  /**
   * Returns the first of {@code remaining}, which it has stored. Rows are locked by ascending
   * number, so two relays do not deadlock on them.
   */
  private List<FinalOrder> storeGroup(Connection connection, List<FinalOrder> remaining)
      throws SQLException {
    List<FinalOrder> group = remaining.subList(0, Math.min(groupSize, remaining.size()));
    // This applies to the next attempt, unless the transaction commits.
    groupSize = Math.max(1, group.size() / 4);
    Sql.setIdleTimeout(connection);
    // Reading the counter would make a SERIALIZABLE transaction conflict with every new order.
    OrderTable.RowId lastRow = Objects.requireNonNull(lastOrder.getRow());
    if (!lastRow.equals(table.findRowId(connection, lastRow.sequence()))
        && hasLostOrders(connection)) {
      return List.of();
    }
    Order first = null;
    for (FinalOrder next : group) {
      if (table.finishOrder(connection, next.order)) {
        first = first == null ? next.order : first;
        handler.onFinal(connection, next.order, next.receipt);
      }
    }
    // The handler may have deleted the row.
    Order stored = first == null ? null : table.findOrder(connection, first.idempotencyKey());
    Sql.requireNoRollback(stored == null || stored.state() != Order.State.OPEN);
    return group;
  }

  private FinalOrder createFinalOrder(
      Order order, Future<SubmissionResult> future, long skippedSequence) {
    if (future.state() == Future.State.SUCCESS) {
      SubmissionResult result = future.resultNow();
      Receipt receipt = Objects.requireNonNull(result.receipt());
      return new FinalOrder(
          order.isOwnReceipt(receipt, runtime.getClock())
              ? order.withState(Order.State.valueOf(result.getOutcome().name()))
              : supersedeOrder(order, skippedSequence),
          receipt);
    }
    if (!(future.exceptionNow() instanceof SequenceConflictException conflict)) {
      throw new UnavailableException(Caller.describeFailure(future.exceptionNow()));
    }
    return new FinalOrder(supersedeOrder(order, skippedSequence), conflict.getReceipt());
  }

  /** Throws unless the operator has accepted that another entry has the number of {@code order}. */
  private Order supersedeOrder(Order order, long skippedSequence) {
    if (order.sequence() >= skippedSequence) {
      throw new JournalBehindException(
          "the log has another entry under sequence number %d of order \"%s\""
              .formatted(order.sequence(), order.idempotencyKey()),
          Math.max(Objects.requireNonNull(survey).nextSequence(), order.sequence() + 1));
    }
    return order.withState(Order.State.SUPERSEDED);
  }
}
