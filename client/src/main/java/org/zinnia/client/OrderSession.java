package org.zinnia.client;

import com.google.common.collect.Lists;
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
import org.zinnia.protocol.receipt.Receipt;

/**
 * The state of an {@link OrderRelay} between two failures of its database.
 *
 * <p>A database that was restored from a backup gives used numbers to new orders, and may accept a
 * paid order again. So a session first sends only the orders whose numbers the log has used, which
 * cannot pay anything, and the others once those have their own receipts. A lost order that is
 * still in flight is not in the log, so the relay also checks that the database has the last one
 * that it sent.
 */
final class OrderSession implements AutoCloseable {
  private static final int WINDOW_SIZE = 32_768;
  private static final int TRANSACTION_ORDER_COUNT = 1_024;
  private static final long CANCEL_POLL_MILLIS = 250;

  private static final long KEY_CHECK_MILLIS = 10_000;

  private record SentOrder(Order order, Submission submission) {}

  private record FinalOrder(Order order, Receipt receipt) {}

  private final ClientRuntime runtime;
  private final DataSource database;
  private final OrderRelay.Handler handler;
  private final OrderTable table;
  private final GatewayClient client;
  private final Caller caller;
  private final int gatewayId;
  private final CompletableFuture<SequenceSurvey.Result> survey;
  private final NavigableMap<Long, SentOrder> sentOrders = new TreeMap<>();

  /** Numbers commit in ascending order, because each transaction locks the counter. */
  private long cursor;

  private OrderTable.@Nullable RowId lastSentRow;

  /** When the log last showed that the database accounts for its entries. */
  private long lastCurrentMillis;

  private @Nullable CompletableFuture<Boolean> idleCheck;
  private @Nullable CompletableFuture<SequenceSurvey.Result> keyCheck;
  private long nextKeyCheckMillis;
  private long nextCancelPollMillis;
  private boolean isDatabaseVerified;

  OrderSession(
      ClientRuntime runtime,
      Credentials credentials,
      DataSource database,
      OrderRelay.Handler handler,
      OrderTable.@Nullable RowId lastSentRow) {
    this.lastSentRow = lastSentRow;
    gatewayId = credentials.gatewayId();
    this.runtime = runtime;
    this.database = database;
    this.handler = handler;
    table = new OrderTable(runtime.getHistory().getChainId(), gatewayId);
    client = GatewayClient.builder(runtime, credentials).open();
    caller = new Caller(runtime, credentials);
    survey = startSurvey();
  }

  OrderTable.@Nullable RowId getLastSentRow() {
    return lastSentRow;
  }

  /** Returns false if a new session must compare the database with the log. */
  boolean pollDatabase() throws SQLException {
    if (!survey.isDone()) {
      return true;
    }
    requireAcceptedKey(survey);
    if (survey.isCompletedExceptionally()) {
      throw new UnavailableException(Caller.describeFailure(survey.exceptionNow()));
    }
    SequenceSurvey.Result used = survey.resultNow();
    // After the survey, so that every number that it counts has been committed.
    OrderTable.Counter counter =
        Sql.runTransaction(database, connection -> table.readCounter(connection, lastSentRow));
    if (counter.nextSequence() < used.nextSequence() || counter.hasLostOrders()) {
      long nextSequence = Math.max(used.nextSequence(), counter.lostSequence());
      throw new JournalBehindException(
          "the database has next_sequence=%d, and has lost orders up to sequence number %d"
              .formatted(counter.nextSequence(), nextSequence - 1),
          nextSequence);
    }
    storeOutcomes(counter.skippedSequence());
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
      int connectedBank = client.getStatus().bank();
      int bank = connectedBank < 0 ? caller.getBank() : connectedBank;
      idleCheck =
          CompletableFuture.completedFuture(cursor)
              .thenComposeAsync(
                  sequence -> IdleCheck.isUnusedFrom(caller, bank, gatewayId, sequence),
                  caller.getLoop())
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

  /** The check of the last row and the query use one connection, and so one database server. */
  private List<Order> readOpenOrders(Connection connection, int count) throws SQLException {
    OrderTable.Counter counter = table.readCounter(connection, lastSentRow);
    if (counter.hasLostOrders()) {
      return List.of();
    }
    List<Order> orders = table.listOpenOrders(connection, cursor, count);
    if (isDatabaseVerified && !orders.isEmpty()) {
      OrderTable.RowId last = table.findRowId(connection, orders.getLast().sequence());
      if (last != null && (lastSentRow == null || last.sequence() > lastSentRow.sequence())) {
        lastSentRow = last;
      }
    }
    return orders;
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

  /** Rows are locked by ascending number, so two relays do not deadlock on them. */
  private void storeOutcomes(long skippedSequence) throws SQLException {
    List<FinalOrder> finished = new ArrayList<>();
    for (SentOrder sent : sentOrders.values()) {
      Future<SubmissionResult> result = sent.submission.getFinal();
      if (result.isDone()) {
        finished.add(createFinalOrder(sent.order, result, skippedSequence));
      }
    }
    for (List<FinalOrder> group : Lists.partition(finished, TRANSACTION_ORDER_COUNT)) {
      Sql.runTransaction(
          database,
          connection -> {
            Sql.setIdleTimeout(connection);
            for (FinalOrder next : group) {
              if (table.finishOrder(connection, next.order)) {
                handler.onFinal(connection, next.order, next.receipt);
              }
            }
            return group;
          });
    }
    if (!finished.isEmpty()) {
      lastCurrentMillis = runtime.getNowMillis();
    }
    finished.forEach(next -> sentOrders.remove(next.order.sequence()));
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
    if (order.sequence() >= skippedSequence) {
      throw new JournalBehindException(
          "the log has another entry under sequence number %d of order \"%s\""
              .formatted(order.sequence(), order.idempotencyKey()),
          Math.max(survey.resultNow().nextSequence(), order.sequence() + 1));
    }
    return new FinalOrder(order.withState(Order.State.SUPERSEDED), conflict.getReceipt());
  }
}
