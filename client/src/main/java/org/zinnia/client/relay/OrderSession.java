package org.zinnia.client.relay;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.Order;
import org.zinnia.client.OrderRelay;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.PaymentConflictException;
import org.zinnia.client.PaymentLookup;
import org.zinnia.client.Submission;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.submit.SubmissionRequest;
import org.zinnia.io.ThrottledLog;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The state of an {@link OrderRelay} between two failures. It passes the open orders to a {@link
 * GatewayClient}, and stores their final results.
 */
public final class OrderSession implements AutoCloseable {
  private static final ThrottledLog LOG = new ThrottledLog(OrderSession.class);
  private static final int WINDOW_SIZE = 32_768;

  /**
   * A client cannot drop a submission. So a session that gets no results ends once it holds more
   * than this many orders that the queries no longer list, usually because another host stored
   * them.
   */
  private static final int MAXIMUM_UNLISTED_COUNT = WINDOW_SIZE / 4;

  /** One window of open orders, one of cancels, and the unlisted orders. */
  private static final int MAXIMUM_SENT_COUNT = 2 * WINDOW_SIZE + MAXIMUM_UNLISTED_COUNT;

  private static final int TRANSACTION_ORDER_COUNT = 1_024;
  private static final long CANCEL_POLL_MILLIS = 250;
  private static final long MAXIMUM_CANCEL_POLL_MILLIS = 5_000;

  /** A restored database can have open orders below the cursor, so that restarts this often. */
  private static final long RESCAN_INTERVAL_MILLIS = 2_000;

  /** How long the relay gets no result before it asks whether its key is still valid. */
  private static final long KEY_CHECK_INTERVAL_MILLIS = 2_000;

  /** Runs in the transaction that stores the order's state. */
  public interface ResultSink {
    /** {@code receipt} is null exactly in the state TOO_OLD. */
    void storeResult(Connection connection, Order order, @Nullable Receipt receipt)
        throws SQLException;
  }

  private record SentOrder(long number, Order order, Submission submission) {}

  private record FinalOrder(Order order, @Nullable Receipt receipt) {}

  private final RuntimeCore runtime;
  private final GatewayClient client;
  private final DataSource database;
  private final ResultSink sink;
  private final OrderRows rows;

  /** By idempotency key, in the order of submission. */
  private final SequencedMap<String, SentOrder> sentOrders = new LinkedHashMap<>();

  /** Numbers commit in ascending order, because each transaction locks the gateway's row. */
  private long cursor;

  /** The number of results in the next transaction. A long one loses every conflict. */
  private int groupSize = TRANSACTION_ORDER_COUNT;

  /** The result of the last query for orders to cancel. */
  private Set<String> cancelKeys = Set.of();

  private boolean hasResultSinceRescan;
  private @Nullable Future<PaymentLookup> keyCheck;
  private long nextRescanMillis;
  private long nextCancelPollMillis;
  private long nextKeyCheckMillis;

  /** The session closes {@code client}. */
  public OrderSession(
      RuntimeCore runtime,
      OrderRows rows,
      GatewayClient client,
      DataSource database,
      ResultSink sink) {
    this.runtime = runtime;
    this.client = client;
    this.database = database;
    this.sink = sink;
    this.rows = rows;
  }

  /** Does not wait for the log. Returns false if the caller must replace the session. */
  public boolean pollDatabase() throws SQLException {
    long nowMillis = runtime.getNowMillis();
    storeResults(nowMillis);
    if (nowMillis >= nextRescanMillis) {
      nextRescanMillis = nowMillis + RESCAN_INTERVAL_MILLIS;
      cursor = 0;
      List<OrderRows.Row> openRows = readOpenOrders(WINDOW_SIZE);
      if (!hasResultSinceRescan && countUnlistedOrders(openRows) > MAXIMUM_UNLISTED_COUNT) {
        return false;
      }
      hasResultSinceRescan = false;
      submitOpenOrders(openRows);
    } else if (sentOrders.size() < WINDOW_SIZE) {
      submitOpenOrders(readOpenOrders(WINDOW_SIZE - sentOrders.size()));
    }
    if (nowMillis >= nextCancelPollMillis && !sentOrders.isEmpty()) {
      long startMillis = runtime.getNowMillis();
      // These include the orders beyond the window, which a suspension keeps full.
      Instant now = runtime.getClock().instant();
      List<OrderRows.Row> cancelRows =
          readRows(connection -> rows.listOrdersToCancel(connection, now, WINDOW_SIZE));
      cancelKeys = collectKeys(cancelRows);
      cancelRows.forEach(row -> submitOrder(row, /* isCancel= */ true));
      // The query reads every open order, so a large backlog gets it less often.
      long durationMillis = runtime.getNowMillis() - startMillis;
      nextCancelPollMillis =
          startMillis
              + Math.clamp(10 * durationMillis, CANCEL_POLL_MILLIS, MAXIMUM_CANCEL_POLL_MILLIS);
    }
    checkKey(nowMillis);
    return true;
  }

  @Override
  public void close() {
    client.close();
  }

  private List<OrderRows.Row> readOpenOrders(int maximumCount) throws SQLException {
    return readRows(connection -> rows.listOpenOrders(connection, cursor, maximumCount));
  }

  private void submitOpenOrders(List<OrderRows.Row> openRows) {
    for (OrderRows.Row row : openRows) {
      submitOrder(row, row.order().isCancelRequested());
      cursor = row.number() + 1;
    }
  }

  private int countUnlistedOrders(List<OrderRows.Row> openRows) {
    return Sets.difference(sentOrders.keySet(), Sets.union(collectKeys(openRows), cancelKeys))
        .size();
  }

  private static Set<String> collectKeys(List<OrderRows.Row> listedRows) {
    return listedRows.stream().map(row -> row.order().idempotencyKey()).collect(Collectors.toSet());
  }

  /** Each read checks the chain, because each connection can lead to another database. */
  private List<OrderRows.Row> readRows(Sql.SqlFunction<Connection, List<OrderRows.Row>> query)
      throws SQLException {
    return Sql.runTransaction(
        database,
        connection -> {
          OrderRows.requireCurrentSchema(connection);
          rows.readNextNumber(connection);
          return query.apply(connection);
        });
  }

  private void submitOrder(OrderRows.Row row, boolean isCancel) {
    Order order = row.order();
    String key = order.idempotencyKey();
    SentOrder sent = sentOrders.get(key);
    if (sent != null) {
      if (isCancel && !sent.submission.isCancelRequested()) {
        client.cancel(sent.submission);
      }
    } else if (SubmissionRequest.isInFuture(order.createdAt(), runtime.getClock().instant())) {
      LOG.atWarn()
          .addKeyValue("idempotency_key", key)
          .addKeyValue("created_at", order.createdAt())
          .log("an order waits, because its creation time is over a minute in the future");
    } else if (sentOrders.size() < MAXIMUM_SENT_COUNT) {
      // Releases up to 0.4.0 have stored orders that are dated after their deadline.
      Instant createdAt = SubmissionRequest.limitToDeadline(order.operation(), order.createdAt());
      Submission submission =
          isCancel
              ? client.cancel(key, order.operation(), createdAt)
              : client.submit(key, order.operation(), createdAt);
      sentOrders.put(key, new SentOrder(row.number(), order, submission));
    }
  }

  private void storeResults(long nowMillis) throws SQLException {
    List<FinalOrder> finished =
        sentOrders.values().stream()
            .filter(sent -> sent.submission.isFinalResultDone())
            // Every relay locks the rows in this order, so two do not deadlock on them.
            .sorted(Comparator.comparingLong(SentOrder::number))
            .map(OrderSession::createFinalOrder)
            .toList();
    hasResultSinceRescan |= !finished.isEmpty();
    if (sentOrders.isEmpty() || !finished.isEmpty()) {
      nextKeyCheckMillis = nowMillis + KEY_CHECK_INTERVAL_MILLIS;
    }
    for (int index = 0; index < finished.size(); ) {
      List<FinalOrder> remaining = finished.subList(index, finished.size());
      List<FinalOrder> group =
          Sql.runTransaction(database, connection -> storeGroup(connection, remaining));
      groupSize = Math.min(TRANSACTION_ORDER_COUNT, 2 * group.size());
      group.forEach(next -> sentOrders.remove(next.order.idempotencyKey()));
      index += group.size();
    }
  }

  /** Returns the first of {@code remaining}, which it has stored. */
  private List<FinalOrder> storeGroup(Connection connection, List<FinalOrder> remaining)
      throws SQLException {
    List<FinalOrder> group = remaining.subList(0, Math.min(groupSize, remaining.size()));
    // This applies to the next attempt, unless the transaction commits.
    groupSize = Math.max(1, group.size() / 4);
    Sql.setIdleTimeout(connection);
    Order first = null;
    int[] rowCounts = rows.finishOrders(connection, Lists.transform(group, FinalOrder::order));
    for (int index = 0; index < group.size(); index++) {
      FinalOrder next = group.get(index);
      if (rowCounts[index] == 1) {
        first = first == null ? next.order : first;
        sink.storeResult(connection, next.order, next.receipt);
      }
    }
    // The application may have deleted the row.
    Order stored = first == null ? null : rows.findOrder(connection, first.idempotencyKey());
    Sql.requireNoRollback(stored == null || stored.state() != Order.State.OPEN);
    return group;
  }

  /** Throws {@link UnavailableException} if the order must stay open. */
  private static FinalOrder createFinalOrder(SentOrder sent) {
    Future<SubmissionResult> future = sent.submission.getFinal();
    if (future.state() == Future.State.SUCCESS) {
      SubmissionResult result = future.resultNow();
      // REJECTED with a duplicate's receipt says that the order is paid with the same values.
      if (result.getComparison() == SubmissionResult.Comparison.NOT_COMPARED) {
        return new FinalOrder(finishOrder(sent, Order.State.TOO_OLD), null);
      }
      return new FinalOrder(
          finishOrder(sent, Order.State.valueOf(result.getOutcome().name())), result.receipt());
    }
    return switch (future.state() == Future.State.FAILED ? future.exceptionNow() : null) {
      case PaymentConflictException conflict ->
          new FinalOrder(finishOrder(sent, Order.State.CONFLICT), conflict.getReceipt());
      case OrderTooOldException unused ->
          new FinalOrder(finishOrder(sent, Order.State.TOO_OLD), null);
      case null -> throw new UnavailableException("a recovery has displaced a final receipt");
      case Throwable failure -> throw new UnavailableException(Caller.describeFailure(failure));
    };
  }

  private static Order finishOrder(SentOrder sent, Order.State state) {
    Order order = sent.order;
    return new Order(
        order.idempotencyKey(),
        order.gatewayId(),
        order.operation(),
        order.createdAt(),
        sent.submission.isCancelRequested(),
        state);
  }

  /** The client retries after any refusal of its key, so only a lookup shows a revocation. */
  private void checkKey(long nowMillis) {
    if (keyCheck == null && nowMillis >= nextKeyCheckMillis && !sentOrders.isEmpty()) {
      keyCheck = client.findPayment(sentOrders.firstEntry().getKey());
    } else if (keyCheck != null && keyCheck.isDone()) {
      if (keyCheck.state() == Future.State.FAILED
          && keyCheck.exceptionNow() instanceof InvalidDataException refusal) {
        throw refusal;
      }
      keyCheck = null;
      nextKeyCheckMillis = nowMillis + KEY_CHECK_INTERVAL_MILLIS;
    }
  }
}
