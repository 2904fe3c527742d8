package org.zinnia.client;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.relay.RelayLoop;
import org.zinnia.client.relay.Sql;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Books each final debit and credit of a bank once, in the database of an {@link EventTable}. Run
 * one on every host. A batch commits only if the stored cursor has not moved, so a relay that loses
 * that race books nothing. It waits until the other one stops, or gets no confirmations from the
 * bank's replica.
 */
public final class FeedRelay implements AutoCloseable {
  /** An active relay stores a batch at least every 2 s. */
  private static final long TAKEOVER_MILLIS = 3_000;

  /** About 30 s, which is more than the interval between two confirmations of a feed. */
  private static final int MAXIMUM_UNCONFIRMED_POLL_COUNT = 10;

  private static final long RECONCILIATION_POLL_MILLIS = 100;
  private static final long LISTING_RETRY_MILLIS = 1_000;

  /**
   * The application's accounts. The methods run in a transaction of the relay. They must not
   * commit, and must have no effect outside {@code connection}.
   */
  public interface Books {
    /** One of the two accounts can be of another bank, and one of this bank can be new. */
    void bookTransfer(Connection connection, Operation.Transfer transfer, Receipt receipt)
        throws SQLException;

    /**
     * Undoes a booking. Only a fork beyond the bound for finality causes this. The same payment can
     * be booked again, so do not refund it or pay it again here.
     */
    void reverseTransfer(Connection connection, Operation.Transfer transfer, ReversalProof proof)
        throws SQLException;

    /** Returns the present balance of each of the bank's accounts, by account id. */
    Map<Long, Long> readBalances(Connection connection) throws SQLException;
  }

  /**
   * A comparison of the books with the ledger.
   *
   * @param point the proven balances
   * @param differences by account id, the booked minus the proven balance at the height of {@code
   *     point}; empty if the books equal the ledger
   */
  public record Reconciliation(AccountListing point, SortedMap<Long, Long> differences) {}

  private final ClientRuntime runtime;
  private final QueryClient queries;
  private final DataSource database;
  private final Books books;
  private final EventTable table;
  private final int bank;
  private final RelayLoop loop = new RelayLoop();
  private @Nullable EventFeed feed;

  /** What this relay has last read or stored. */
  private EventTable.@Nullable Position position;

  /** For how many polls another relay has stored batches without a new complete height. */
  private int unconfirmedPollCount;

  /**
   * @param epochsFile this host's file for {@link ClientRuntime#persistEpochs}
   * @param database a connection pool
   */
  public FeedRelay(
      ClientRuntime runtime,
      Credentials credentials,
      Path epochsFile,
      DataSource database,
      Books books)
      throws IOException {
    this.runtime = runtime;
    this.database = database;
    this.books = books;
    queries = new QueryClient(runtime, credentials);
    bank = Ids.getGatewayBank(credentials.gatewayId());
    table = new EventTable(runtime.getHistory().getChainId(), bank);
    runtime.persistEpochs(epochsFile);
  }

  /**
   * Runs until {@link #close}. It retries after an {@link SQLException} and through an outage of
   * the log. An unchecked exception of the books ends it.
   *
   * @throws InvalidDataException if the database is of another chain
   * @throws UnavailableException if an epoch has two successors
   */
  public void run() throws InterruptedException {
    loop.runSteps(
        "the feed relay",
        runtime.getCore(),
        database,
        () -> pollFeed(cursor -> queries.watchEvents(cursor, false)),
        this::closeFeed);
  }

  /**
   * Compares the books with the proven balances of a checkpoint that covers what is final now. It
   * waits until a relay, on any host, has booked that checkpoint. Any thread.
   *
   * @throws UnavailableException if that takes longer than {@code timeout}
   */
  public Reconciliation reconcileBooks(Duration timeout) throws SQLException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    AccountListing point = null;
    while (true) {
      String cause;
      try {
        point = point == null ? listCurrentAccounts() : point;
        Optional<Reconciliation> result = compareBalances(point, timeout);
        if (result.isPresent()) {
          return result.get();
        }
        cause = "no feed relay has booked height " + point.getHeight();
      } catch (UnavailableException exception) {
        point = null;
        cause = exception.getMessage();
      }
      if (System.nanoTime() - deadlineNanos >= 0) {
        throw new UnavailableException(cause + ", after timeout=" + timeout);
      }
      Thread.sleep(point == null ? LISTING_RETRY_MILLIS : RECONCILIATION_POLL_MILLIS);
    }
  }

  /** Makes {@link #run} return. Any thread. */
  @Override
  public void close() {
    loop.stop();
  }

  /** One step of {@link #run}. Returns the delay before the next one, in milliseconds. */
  long pollFeed(Function<Wire.EventCursor, EventFeed> feedFactory)
      throws SQLException, InterruptedException {
    EventTable.Position expected = position;
    if (feed == null || expected == null) {
      EventTable.Position stored = Sql.runTransaction(database, table::readPosition);
      position = stored;
      if (expected != null && expected.batchCount() != stored.batchCount()) {
        unconfirmedPollCount =
            expected.completeHeight() == stored.completeHeight() ? unconfirmedPollCount + 1 : 0;
        if (unconfirmedPollCount < MAXIMUM_UNCONFIRMED_POLL_COUNT) {
          return TAKEOVER_MILLIS;
        }
      }
      feed = feedFactory.apply(stored.getCursor());
      return 0;
    }
    EventFeed.Batch batch = feed.pollBatch();
    // A relay that is cut off from the log must let another one take over.
    if (batch == null
        || (batch.isStale()
            && batch.transfers().isEmpty()
            && batch.reversals().isEmpty()
            && batch.cursor().equals(expected.getCursor()))) {
      return 0;
    }
    EventTable.Position next =
        new EventTable.Position(expected.batchCount() + 1, batch.completeHeight(), batch.cursor());
    if (Sql.runTransaction(database, connection -> bookBatch(connection, batch, expected, next))) {
      position = next;
    } else {
      closeFeed();
      if (unconfirmedPollCount >= MAXIMUM_UNCONFIRMED_POLL_COUNT && batch.replicaBank() == bank) {
        // This host reaches the bank's replica, but would lose every race with the active one.
        position = Sql.runTransaction(database, table::claimPosition);
      }
    }
    unconfirmedPollCount = 0;
    return 0;
  }

  void closeFeed() {
    if (feed != null) {
      feed.close();
    }
    feed = null;
  }

  private AccountListing listCurrentAccounts() {
    queries.awaitCheckpoint();
    AccountListing listing = queries.listProvenAccounts();
    if (listing.isStale()) {
      throw new UnavailableException(
          "the newest checkpoint, at height %d, is stale".formatted(listing.getHeight()));
    }
    return listing;
  }

  private boolean bookBatch(
      Connection connection,
      EventFeed.Batch batch,
      EventTable.Position expected,
      EventTable.Position next)
      throws SQLException {
    if (!table.replacePosition(connection, expected, next)) {
      return false;
    }
    for (ReversalProof proof : batch.reversals()) {
      if (proof.displacedReceipt().content().operation() instanceof Operation.Transfer transfer
          && table.removeEvent(connection, EventId.of(proof))) {
        books.reverseTransfer(connection, transfer, proof);
      }
    }
    long prunedHeight = table.readPrunedHeight(connection);
    List<Receipt> transfers =
        batch.transfers().stream()
            .filter(receipt -> receipt.blockProof().header().height() > prunedHeight)
            .toList();
    for (Receipt receipt : table.addEvents(connection, transfers)) {
      books.bookTransfer(connection, (Operation.Transfer) receipt.content().operation(), receipt);
    }
    Sql.requireNoRollback(table.readPosition(connection).equals(next));
    return true;
  }

  /** Returns nothing unless the feed is booked up to {@code point}. */
  Optional<Reconciliation> compareBalances(AccountListing point, Duration timeout)
      throws SQLException {
    return Sql.readSnapshot(database, timeout, connection -> readBalancesAt(connection, point))
        .map(
            differences -> {
              for (AccountProof proof : point.getAccounts()) {
                differences.merge(proof.accountId(), -proof.getBalance(), Long::sum);
              }
              differences.values().removeIf(difference -> difference == 0);
              return new Reconciliation(point, differences);
            });
  }

  /** The books are usually ahead of the checkpoint, so their later events are subtracted. */
  private Optional<SortedMap<Long, Long>> readBalancesAt(
      Connection connection, AccountListing point) throws SQLException {
    if (table.readPosition(connection).completeHeight() < point.getHeight()) {
      return Optional.empty();
    }
    long prunedHeight = table.readPrunedHeight(connection);
    if (point.getHeight() < prunedHeight) {
      throw new UnavailableException(
          "the checkpoint at height %d precedes pruned_height=%d"
              .formatted(point.getHeight(), prunedHeight));
    }
    SortedMap<Long, Long> balances = new TreeMap<>(books.readBalances(connection));
    table
        .sumEventsAbove(connection, point.getHeight())
        .forEach((accountId, change) -> balances.merge(accountId, -change, Long::sum));
    return Optional.of(balances);
  }
}
