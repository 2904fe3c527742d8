package org.zinnia.client;

import com.google.common.collect.Lists;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import javax.sql.DataSource;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The state of an {@link OrderRelay} between two failures of its database.
 *
 * <p>A database that was restored from a backup gives used numbers to new orders, and may accept a
 * paid order again. So a session first sends only the orders whose numbers the log has used, which
 * cannot pay anything, and the others once those have their own receipts.
 */
final class OrderSession implements AutoCloseable {
  private static final int WINDOW_SIZE = 32_768;
  private static final int TRANSACTION_ORDER_COUNT = 1_024;
  private static final long CANCEL_POLL_MILLIS = 250;

  private record SentOrder(Order order, Submission submission) {}

  private record FinalOrder(Order order, Receipt receipt) {}

  private final ClientRuntime runtime;
  private final DataSource database;
  private final OrderRelay.Handler handler;
  private final OrderTable table;
  private final GatewayClient client;
  private final CompletableFuture<SequenceSurvey.Result> survey;
  private final NavigableMap<Long, SentOrder> sentOrders = new TreeMap<>();

  /** Numbers commit in ascending order, because each transaction locks the counter. */
  private long cursor;

  private long databaseSequence;
  private long nextCancelPollMillis;
  private boolean isDatabaseVerified;

  OrderSession(
      ClientRuntime runtime,
      Credentials credentials,
      DataSource database,
      OrderRelay.Handler handler) {
    this.runtime = runtime;
    this.database = database;
    this.handler = handler;
    table = new OrderTable(runtime.getHistory().getChainId(), credentials.gatewayId());
    client = GatewayClient.builder(runtime, credentials).open();
    Caller caller = new Caller(runtime, credentials);
    survey =
        CompletableFuture.completedFuture(credentials.gatewayId())
            .thenComposeAsync(id -> SequenceSurvey.surveyQuorum(caller, id, 0), caller.getLoop());
  }

  /** Returns false if the database has lost orders meanwhile, which needs a new session. */
  boolean pollDatabase() throws SQLException {
    if (!survey.isDone()) {
      return true;
    }
    SequenceSurvey.Result used = getSurveyResult();
    // After the survey, so that every number that it counts has been committed.
    OrderTable.Counter counter = Sql.runTransaction(database, table::readCounter);
    if (counter.nextSequence() < databaseSequence) {
      return false;
    }
    databaseSequence = counter.nextSequence();
    if (databaseSequence < used.nextSequence()) {
      throw new JournalBehindException(
          "the database has next_sequence=%d, and the log has used sequence number %d"
              .formatted(databaseSequence, used.nextSequence() - 1),
          used.nextSequence());
    }
    storeOutcomes(counter.skippedSequence());
    if (!isDatabaseVerified
        && cursor >= used.nextSequence()
        && sentOrders.values().stream()
            .allMatch(sent -> sent.submission.getCurrentResult().receipt() != null)) {
      isDatabaseVerified = true;
      cursor = 0;
    }
    sendOpenOrders(used);
    sendCancels();
    return true;
  }

  @Override
  public void close() {
    client.close();
  }

  private SequenceSurvey.Result getSurveyResult() {
    if (survey.state() == Future.State.SUCCESS) {
      return survey.resultNow();
    }
    throw survey.exceptionNow() instanceof InvalidDataException refusal
        ? refusal
        : new UnavailableException(Caller.describeFailure(survey.exceptionNow()));
  }

  private void sendOpenOrders(SequenceSurvey.Result used) throws SQLException {
    long end = isDatabaseVerified ? databaseSequence : used.nextSequence();
    // Until the window restarts from number 0, it can be full of higher ones.
    int count = WINDOW_SIZE - sentOrders.headMap(cursor).size();
    if (cursor >= end || count <= 0) {
      return;
    }
    List<Order> orders =
        Sql.runTransaction(database, connection -> table.listOpenOrders(connection, cursor, count));
    for (Order order : orders) {
      if (isDatabaseVerified || used.isUsed(order.sequence())) {
        sentOrders.computeIfAbsent(
            order.sequence(), unused -> new SentOrder(order, client.submitOrder(order)));
      }
      cursor = order.sequence() + 1;
    }
    cursor = orders.size() < count ? Math.max(cursor, end) : cursor;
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
            for (FinalOrder next : group) {
              if (table.finishOrder(connection, next.order)) {
                handler.onFinal(connection, next.order, next.receipt);
              }
            }
            return group;
          });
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
