package org.zinnia.client;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Sends the open orders of an {@link OrderTable} and stores their final outcomes. Run one on every
 * host. The one with the newest claim sends, and another takes over if it stops.
 */
public final class OrderRelay implements AutoCloseable {
  private static final long POLL_MILLIS = 20;

  /** Books the outcome of an order. */
  public interface Handler {
    /**
     * Runs in the transaction that stores the order's state, which commits once among all relays.
     * It must not commit, and must have no effect outside {@code connection}.
     *
     * @param receipt final, and of the entry that used the order's number
     */
    void onFinal(Connection connection, Order order, Receipt receipt) throws SQLException;
  }

  private final ClientRuntime runtime;
  private final Credentials credentials;
  private final DataSource database;
  private final Handler handler;
  private final RelayLoop loop = new RelayLoop();
  private final TakeoverPolicy policy = new TakeoverPolicy();
  private final VerifiedOrderCache verifiedOrders = new VerifiedOrderCache();
  private final LastOrderFile lastOrder;
  private @Nullable OrderSession session;

  /**
   * @param epochsFile this host's file for {@link ClientRuntime#persistEpochs}; a file beside it
   *     records the newest order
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
    lastOrder =
        new LastOrderFile(epochsFile, runtime.getHistory().getChainId(), credentials.gatewayId());
  }

  /**
   * Runs until {@link #close}. It retries after an {@link SQLException} and through an outage of
   * the log. An unchecked exception of the handler ends it.
   *
   * @throws JournalBehindException if the database lacks an order that a relay has seen, or has a
   *     row that a relay has seen as deleted. It first fences all hosts, unless that makes no
   *     progress for 10 s. A lost order of another gateway of the database also ends it, without a
   *     fence.
   * @throws InvalidDataException if the database is of another chain, or the key is refused
   * @throws UnavailableException if an epoch has two successors
   */
  public void run() throws InterruptedException {
    loop.runSteps("the order relay", runtime, this::pollDatabase, this::closeSession);
  }

  /** Makes {@link #run} return. Entries that were sent may still execute. Any thread. */
  @Override
  public void close() {
    loop.stop();
  }

  /** One step of {@link #run}. It does not wait for the log. */
  long pollDatabase() throws SQLException {
    if (session == null) {
      session =
          new OrderSession(
              runtime, credentials, database, handler, lastOrder, verifiedOrders, policy);
    }
    if (!session.pollDatabase()) {
      closeSession();
    }
    return POLL_MILLIS;
  }

  void closeSession() {
    if (session != null) {
      session.close();
    }
    session = null;
  }
}
