package org.zinnia.client;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The state of an {@link OrderRelay} between two failures of its database.
 *
 * <p>A database that was restored from a backup gives used numbers to new orders, and may accept a
 * paid order again. So a session first sends only the orders whose numbers the log has used, which
 * cannot pay anything, and the others once those have their own receipts. A lost order that is
 * still in flight is not in the log, so the relay also checks that the database has the newest one
 * that it has seen.
 */
final class OrderSession implements AutoCloseable {
  /**
   * How far the clock of the host that cancelled a late order may be ahead. Beyond it, the relay
   * stops.
   */
  private static final long CLOCK_TOLERANCE_MILLIS = 2_000;

  private static final int WINDOW_SIZE = 32_768;
  private static final int TRANSACTION_ORDER_COUNT = 1_024;
  private static final long CANCEL_POLL_MILLIS = 250;
  private static final long OUTCOME_CHECK_MILLIS = 1_000;

  private static final long KEY_CHECK_MILLIS = 10_000;

  private record SentOrder(Order order, Submission submission) {}

  private record FinalOrder(Order order, Receipt receipt) {}

  private final ClientRuntime runtime;
  private final DataSource database;
  private final OrderRelay.Handler handler;
  private final OrderTable table;
  private final LastOrderFile lastOrder;
  private final GatewayClient client;
  private final Caller caller;
  private final int gatewayId;
  private final CompletableFuture<SequenceSurvey.Result> survey;
  private final NavigableMap<Long, SentOrder> sentOrders = new TreeMap<>();

  /** Numbers commit in ascending order, because each transaction locks the counter. */
  private long cursor;

  /** The number of outcomes in the next transaction. A long one loses every conflict. */
  private int groupSize = TRANSACTION_ORDER_COUNT;

  /** When the log last showed that the database accounts for its entries. */
  private long lastCurrentMillis;

  private @Nullable CompletableFuture<Boolean> idleCheck;
  private @Nullable CompletableFuture<SequenceSurvey.Result> keyCheck;
  private long nextKeyCheckMillis;
  private long nextCancelPollMillis;
  private long nextOutcomeCheckMillis;
  private boolean isDatabaseVerified;

  OrderSession(
      ClientRuntime runtime,
      Credentials credentials,
      DataSource database,
      OrderRelay.Handler handler,
      LastOrderFile lastOrder) {
    this.lastOrder = lastOrder;
    gatewayId = credentials.gatewayId();
    this.runtime = runtime;
    this.database = database;
    this.handler = handler;
    table = new OrderTable(runtime.getHistory().getChainId(), gatewayId);
    client = GatewayClient.builder(runtime, credentials).open();
    caller = new Caller(runtime, credentials);
    survey = startSurvey();
  }

  /** Returns false if a new session must compare the database with the log. */
  boolean pollDatabase() throws SQLException {
    // The counter is read afterwards, so that it covers every number that the survey counts.
    boolean isSurveyDone = survey.isDone();
    boolean hasSurvey = isSurveyDone && !survey.isCompletedExceptionally();
    OrderTable.Counter counter = verifyCounter(hasSurvey ? survey.resultNow().nextSequence() : 0);
    if (!isSurveyDone) {
      return true;
    }
    requireAcceptedKey(survey);
    if (survey.isCompletedExceptionally()) {
      throw new UnavailableException(Caller.describeFailure(survey.exceptionNow()));
    }
    SequenceSurvey.Result used = survey.resultNow();
    if (!storeOutcomes(counter.skippedSequence()) || hasLostOutcome()) {
      return false;
    }
    if (!isDatabaseVerified
        && cursor >= used.nextSequence()
        && sentOrders.values().stream()
            .allMatch(sent -> sent.submission.getCurrentResult().receipt() != null)) {
      isDatabaseVerified = true;
      cursor = 0;
      lastCurrentMillis = runtime.getNowMillis();
    }
    if (isIdle() && cursor < counter.nextSequence()) {
      return pollIdleCheck();
    }
    sendOpenOrders(used, counter.nextSequence());
    sendCancels();
    pollKeyCheck();
    return true;
  }

  @Override
  public void close() {
    client.close();
  }

  /** Needs no replica, so that an outage of the log cannot hide a loss from the other hosts. */
  private OrderTable.Counter verifyCounter(long logSequence) throws SQLException {
    OrderTable.Counter counter = Sql.runTransaction(database, this::recordLastOrder);
    if (counter.nextSequence() < logSequence || counter.hasLostOrders()) {
      long nextSequence = Math.max(logSequence, counter.lostSequence());
      throw new JournalBehindException(
          "the database has next_sequence=%d, and has lost orders up to sequence number %d"
              .formatted(counter.nextSequence(), nextSequence - 1),
          nextSequence);
    }
    return counter;
  }

  private OrderTable.Counter recordLastOrder(Connection connection) throws SQLException {
    OrderTable.Counter counter = table.readCounter(connection, lastOrder.getRow());
    if (!counter.hasLostOrders() && counter.nextSequence() > lastOrder.getNextSequence()) {
      long sequence = counter.nextSequence() - 1;
      lastOrder.storeRow(
          Objects.requireNonNullElse(
              table.findRowId(connection, sequence), new OrderTable.RowId(sequence, 0)));
    }
    return counter;
  }

  /** Each transaction checks this, because each connection can lead to another database server. */
  private boolean hasLostOrders(Connection connection) throws SQLException {
    return table.readCounter(connection, lastOrder.getRow()).hasLostOrders();
  }

  /** Returns whether an order that the cursor has passed as final is open again. */
  private boolean hasLostOutcome() throws SQLException {
    if (!isDatabaseVerified || runtime.getNowMillis() < nextOutcomeCheckMillis) {
      return false;
    }
    nextOutcomeCheckMillis = runtime.getNowMillis() + OUTCOME_CHECK_MILLIS;
    return Sql.runTransaction(database, connection -> table.listOpenOrders(connection, 0, 1))
        .stream()
        .anyMatch(order -> order.sequence() < cursor && !sentOrders.containsKey(order.sequence()));
  }

  private CompletableFuture<SequenceSurvey.Result> startSurvey() {
    return CompletableFuture.completedFuture(gatewayId)
        .thenComposeAsync(id -> SequenceSurvey.surveyQuorum(caller, id, 0), caller.getLoop());
  }

  /** The replicas also refuse a token that the key's device could not sign, which is temporary. */
  private void requireAcceptedKey(Future<SequenceSurvey.Result> result) {
    if (result.state() == Future.State.FAILED
        && caller.getKeyError() == null
        && result.exceptionNow() instanceof InvalidDataException refusal) {
      throw refusal;
    }
  }

  /** The client retries after any refusal, so only a survey shows that the key is revoked. */
  private void pollKeyCheck() {
    long nowMillis = runtime.getNowMillis();
    if (keyCheck != null && keyCheck.isDone()) {
      requireAcceptedKey(keyCheck);
      keyCheck = null;
    }
    if (keyCheck == null
        && !sentOrders.isEmpty()
        && nowMillis >= Math.max(nextKeyCheckMillis, lastCurrentMillis + KEY_CHECK_MILLIS)) {
      nextKeyCheckMillis = nowMillis + KEY_CHECK_MILLIS;
      keyCheck = startSurvey();
    }
  }

  private boolean isIdle() {
    return isDatabaseVerified
        && sentOrders.isEmpty()
        && runtime.getNowMillis() - lastCurrentMillis > IdleCheck.IDLE_MILLIS;
  }

  /** Returns false if entries that this session has not sent may have executed since its survey. */
  private boolean pollIdleCheck() {
    if (idleCheck == null) {
      idleCheck =
          CompletableFuture.completedFuture(cursor)
              .thenComposeAsync(
                  sequence -> IdleCheck.isUnusedFrom(caller, gatewayId, sequence), caller.getLoop())
              .exceptionally(failure -> false);
    }
    if (!idleCheck.isDone()) {
      return true;
    }
    boolean isCurrent = idleCheck.resultNow();
    idleCheck = null;
    lastCurrentMillis = runtime.getNowMillis();
    return isCurrent;
  }

  private void sendOpenOrders(SequenceSurvey.Result used, long databaseSequence)
      throws SQLException {
    long end = isDatabaseVerified ? databaseSequence : used.nextSequence();
    // Until the window restarts from number 0, it can be full of higher ones.
    int count = WINDOW_SIZE - sentOrders.headMap(cursor).size();
    if (cursor >= end || count <= 0) {
      return;
    }
    List<Order> orders =
        Sql.runTransaction(database, connection -> readOpenOrders(connection, count));
    for (Order order : orders) {
      if (isDatabaseVerified || used.isUsed(order.sequence())) {
        sentOrders.computeIfAbsent(
            order.sequence(), unused -> new SentOrder(order, client.submitOrder(order)));
      }
      cursor = order.sequence() + 1;
    }
    cursor = orders.size() < count ? Math.max(cursor, end) : cursor;
  }

  private List<Order> readOpenOrders(Connection connection, int count) throws SQLException {
    return hasLostOrders(connection)
        ? List.of()
        : table.listOpenOrders(connection, cursor, count).stream()
            .filter(order -> order.sequence() < lastOrder.getNextSequence())
            .toList();
  }

  private void sendCancels() throws SQLException {
    if (sentOrders.isEmpty() || runtime.getNowMillis() < nextCancelPollMillis) {
      return;
    }
    nextCancelPollMillis = runtime.getNowMillis() + CANCEL_POLL_MILLIS;
    for (Order order :
        Sql.runTransaction(database, connection -> table.listCancelRequests(connection, cursor))) {
      SentOrder sent = sentOrders.get(order.sequence());
      if (sent != null && sent.order.idempotencyKey().equals(order.idempotencyKey())) {
        client.cancel(sent.submission);
      }
    }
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
          Sql.runTransaction(
              database, connection -> storeGroup(connection, remaining, skippedSequence));
      if (group.isEmpty()) {
        return false;
      }
      groupSize = Math.min(TRANSACTION_ORDER_COUNT, 2 * group.size());
      lastCurrentMillis = runtime.getNowMillis();
      group.forEach(next -> sentOrders.remove(next.order.sequence()));
      index += group.size();
    }
    return true;
  }

  /**
   * Returns the first of {@code remaining}, which it has stored. Rows are locked by ascending
   * number, so two relays do not deadlock on them.
   */
  private List<FinalOrder> storeGroup(
      Connection connection, List<FinalOrder> remaining, long skippedSequence) throws SQLException {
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
      Order order =
          isForeignCancel(connection, next)
              ? supersedeOrder(next.order, skippedSequence)
              : next.order;
      if (table.finishOrder(connection, order)) {
        first = first == null ? order : first;
        handler.onFinal(connection, order, next.receipt);
      }
    }
    // The handler may have deleted the row.
    Order stored = first == null ? null : table.findOrder(connection, first.idempotencyKey());
    Sql.requireNoRollback(stored == null || stored.state() != Order.State.OPEN);
    return group;
  }

  /**
   * A cancel names no order. But a relay sends one only on request, after a deadline, or after a
   * recovery, so any other belongs to an order that the database has lost.
   */
  private boolean isForeignCancel(Connection connection, FinalOrder next) throws SQLException {
    if (next.order.state() != Order.State.CANCELLED
        || next.order.operation() instanceof Operation.Cancel
        || (next.order.operation() instanceof Operation.Transfer transfer
            && transfer.notAfterMillis() != null
            && transfer.notAfterMillis()
                <= Math.max(
                        runtime.getClock().millis(),
                        next.receipt.blockProof().header().timestampMillis())
                    + CLOCK_TOLERANCE_MILLIS)
        || runtime.getHistory().getRecords().stream()
            .limit(next.receipt.blockProof().header().epoch())
            .anyMatch(OrderSession::mayHaveDisplacedBlocks)) {
      return false;
    }
    Order stored = table.findOrder(connection, next.order.idempotencyKey());
    return stored != null && stored.state() == Order.State.OPEN && !stored.isCancelRequested();
  }

  private static boolean mayHaveDisplacedBlocks(EpochRecord record) {
    return !record.getAllProofs().isEmpty()
        || !record.decision().displaced().isEmpty()
        || record.waiver() != null;
  }

  private FinalOrder createFinalOrder(
      Order order, Future<SubmissionResult> future, long skippedSequence) {
    if (future.state() == Future.State.SUCCESS) {
      SubmissionResult result = future.resultNow();
      return new FinalOrder(
          order.withState(Order.State.valueOf(result.getOutcome().name())),
          Objects.requireNonNull(result.receipt()));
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
          Math.max(survey.resultNow().nextSequence(), order.sequence() + 1));
    }
    return order.withState(Order.State.SUPERSEDED);
  }
}
