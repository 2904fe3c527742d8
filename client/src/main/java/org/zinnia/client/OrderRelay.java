package org.zinnia.client;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.zinnia.client.relay.OrderRows;
import org.zinnia.client.relay.OrderSession;
import org.zinnia.client.relay.RelayLoop;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Sends the open orders of an {@link OrderTable} and stores their final outcomes. Run one on every
 * host. Each sends every open order, and the ledger executes it once.
 */
public final class OrderRelay implements AutoCloseable {
  private static final long POLL_MILLIS = 20;

  /** Books the outcome of an order. */
  public interface Handler {
    /**
     * Runs in the transaction that stores the order's state, which commits once among all relays.
     * It must not commit, and must have no effect outside {@code connection}.
     *
     * @param receipt final; in the state CONFLICT, that of the other operation
     */
    void onFinal(Connection connection, Order order, Receipt receipt) throws SQLException;

    /**
     * Runs in place of {@link #onFinal} for an order that ends as TOO_OLD, and so <b>may be
     * paid</b>. By default it logs an error.
     */
    default void onTooOld(Connection connection, Order order) throws SQLException {
      LoggerFactory.getLogger(OrderRelay.class)
          .error(
              "order \"{}\" of {} is too old to decide, and may be paid; look for it in an account statement",
              order.idempotencyKey(),
              order.createdAt());
    }
  }

  private final ClientRuntime runtime;
  private final Credentials credentials;
  private final DataSource database;
  private final Handler handler;
  private final RelayLoop loop = new RelayLoop();
  private final OrderRows rows;
  private @Nullable OrderSession session;

  /**
   * @param epochsFile this host's file for {@link ClientRuntime#persistEpochs}
   * @param database a connection pool
   */
  public OrderRelay(
      ClientRuntime runtime,
      Credentials credentials,
      Path epochsFile,
      DataSource database,
      Handler handler)
      throws IOException {
    this.runtime = runtime;
    this.credentials = credentials;
    this.database = database;
    this.handler = handler;
    runtime.persistEpochs(epochsFile);
    rows = new OrderRows(runtime.getHistory().getChainId(), credentials.gatewayId());
  }

  /**
   * Runs until {@link #close}. It retries after an {@link SQLException} and through an outage of
   * the log. An unchecked exception of the handler ends it.
   *
   * @throws InvalidDataException if the database is of another chain or an older release, or if the
   *     replicas refuse the key
   * @throws UnavailableException if an epoch has two successors
   */
  public void run() throws InterruptedException {
    loop.runSteps(
        "the order relay", runtime.getCore(), database, this::pollDatabase, this::closeSession);
  }

  /** Makes {@link #run} return. Entries that were sent may still execute. Any thread. */
  @Override
  public void close() {
    loop.stop();
  }

  /** One step of {@link #run}. It does not wait for the log. */
  long pollDatabase() throws SQLException {
    if (session == null) {
      GatewayClient client = GatewayClient.builder(runtime, credentials).open();
      session = new OrderSession(runtime.getCore(), rows, client, database, this::storeResult);
    }
    if (!session.pollDatabase()) {
      closeSession();
    }
    return POLL_MILLIS;
  }

  private void storeResult(Connection connection, Order order, @Nullable Receipt receipt)
      throws SQLException {
    if (receipt == null) {
      handler.onTooOld(connection, order);
    } else {
      handler.onFinal(connection, order, receipt);
    }
  }

  void closeSession() {
    if (session != null) {
      session.close();
    }
    session = null;
  }
}
