package org.zinnia.client;

import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * One bank's debits, credits and reversals. Every event is verified, but nothing proves that a
 * replica omits none, so only the first replica advances the cursor. While it is unavailable the
 * others supply events, and afterwards it repeats that part. Not thread-safe.
 */
public final class EventFeed implements AutoCloseable {
  private static final long PROBE_INTERVAL_MILLIS = 5_000;

  /**
   * Store {@code cursor} atomically with the effects of the batch.
   *
   * @param transfers applied transfers that debit or credit an account of the bank, in log order
   * @param reversals what a recovery did with such transfers
   */
  public record Batch(
      List<Receipt> transfers,
      List<ReversalProof> reversals,
      Wire.EventCursor cursor,
      boolean isStale) {}

  private final Supplier<List<Integer>> listBanks;
  private final BiFunction<Integer, Wire.EventCursor, EventStream> openStream;
  private List<Integer> banks;
  private Wire.EventCursor trustedCursor;
  private int bankIndex;
  private EventStream stream;
  private @Nullable EventStream probe;
  private long nextProbeMillis;
  private boolean isClosed;

  EventFeed(
      Supplier<List<Integer>> listBanks,
      Wire.EventCursor cursor,
      BiFunction<Integer, Wire.EventCursor, EventStream> openStream) {
    this.listBanks = listBanks;
    this.openStream = openStream;
    banks = listBanks.get();
    trustedCursor = cursor;
    stream = openStream.apply(banks.getFirst(), cursor);
  }

  /**
   * Waits for the next batch, which may be empty. Throws {@link UnavailableException} once every
   * replica has failed; the next call tries them again.
   */
  public Batch readBatch() throws InterruptedException {
    if (bankIndex != 0 && !isClosed && !listBanks.get().contains(banks.getFirst())) {
      // The first replica has lost its seat, so waiting for it would stop the cursor.
      closeProbe();
      stream.close();
      banks = listBanks.get();
      bankIndex = 0;
      stream = openStream.apply(banks.getFirst(), trustedCursor);
    }
    Batch probed = bankIndex == 0 ? null : pollFirstReplica();
    Batch batch = probed != null ? probed : readWithFailover();
    trustedCursor = bankIndex == 0 ? batch.cursor : trustedCursor;
    return new Batch(batch.transfers, batch.reversals, trustedCursor, batch.isStale);
  }

  @Override
  public void close() {
    isClosed = true;
    stream.close();
    closeProbe();
  }

  private Batch readWithFailover() throws InterruptedException {
    UnavailableException firstFailure = null;
    for (int attempt = 0; attempt < banks.size() && !isClosed; attempt++) {
      try {
        return stream.readBatch();
      } catch (UnavailableException exception) {
        firstFailure = firstFailure == null ? exception : firstFailure;
        closeProbe();
        bankIndex = (bankIndex + 1) % banks.size();
        stream = openStream.apply(banks.get(bankIndex), trustedCursor);
      }
    }
    throw firstFailure != null ? firstFailure : new UnavailableException("the feed is closed");
  }

  /** Returns to the first replica as soon as it has a batch, without waiting for it. */
  private @Nullable Batch pollFirstReplica() throws InterruptedException {
    EventStream current = probe;
    if (current == null) {
      if (!isClosed && ClientLoop.getTimeMillis() >= nextProbeMillis) {
        probe = openStream.apply(banks.getFirst(), trustedCursor);
      }
      return null;
    }
    try {
      Batch batch = current.pollBatch(0);
      if (batch != null) {
        stream.close();
        stream = current;
        probe = null;
        bankIndex = 0;
      }
      return batch;
    } catch (UnavailableException exception) {
      closeProbe();
      return null;
    }
  }

  private void closeProbe() {
    if (probe != null) {
      probe.close();
    }
    probe = null;
    nextProbeMillis = ClientLoop.getTimeMillis() + PROBE_INTERVAL_MILLIS;
  }
}
