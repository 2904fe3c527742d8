package org.zinnia.client.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.feed.FeedVerifier.VerifiedBatch;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Gives the batches of the selector's stream as far as a {@link ReversalConfirmation} has confirmed
 * their reversals. It divides a batch, so that a feed advances however soon its caller closes it.
 * Not thread-safe.
 */
public final class BatchConfirmation {
  private final FeedTransport transport;
  private final FeedTracker tracker;
  private final StreamSelector selector;

  /** Null until {@link #stream} has had a reversal that needs it. */
  private @Nullable ReversalConfirmation confirmation;

  private @Nullable EventStream stream;

  public BatchConfirmation(FeedTransport transport, FeedTracker tracker, StreamSelector selector) {
    this.transport = transport;
    this.tracker = tracker;
    this.selector = selector;
  }

  /**
   * Returns {@link #hasBatch} after it has asked the replicas about the stream's next reversals.
   *
   * @throws UnavailableException if the stream's replica has omitted a current receipt, or too few
   *     others answer
   */
  public boolean pollReplicas(long timeoutMillis) throws InterruptedException {
    if (stream != selector.getStream()) {
      stream = selector.getStream();
      confirmation = null;
    }
    if (selector.isSoleAuthority()) {
      return hasBatch();
    }
    startQueries(selector.getStream());
    ReversalConfirmation current = confirmation;
    if (current == null) {
      return hasBatch();
    }
    current.pollReplicas(hasBatch() ? 0 : timeoutMillis);
    requireNoOmission(current);
    return hasBatch() && transport.getHistory().getEpoch() == selector.getEpoch();
  }

  /** Returns whether {@link #takeBatch} can give the stream's next batch, or a part of it. */
  public boolean hasBatch() {
    VerifiedBatch batch = selector.getStream().peekBatch();
    return batch != null
        && (isComplete(batch)
            || (confirmation != null
                && confirmation.findConfirmed(batch.unprovenReversals().getFirst()) != null));
  }

  /** The result continues from the tracker's delivered position. */
  public VerifiedBatch takeBatch() {
    EventStream current = selector.getStream();
    VerifiedBatch batch = Objects.requireNonNull(current.takeBatch());
    if (isComplete(batch)) {
      return batch;
    }
    List<ReversalProof> unproven = batch.unprovenReversals();
    List<ReversalProof> reversals = new ArrayList<>();
    int confirmedCount = 0;
    for (ReversalProof reversal : batch.reversals()) {
      if (confirmedCount == unproven.size()
          || reversal.displacedReceipt().leafIndex()
              < unproven.get(confirmedCount).displacedReceipt().leafIndex()) {
        reversals.add(reversal);
        continue;
      }
      ReversalProof confirmed = Objects.requireNonNull(confirmation).takeConfirmed(reversal);
      if (confirmed == null) {
        current.returnBatch(
            batch.replaceReversals(
                batch.reversals().subList(reversals.size(), batch.reversals().size()),
                unproven.subList(confirmedCount, unproven.size())));
        return batch.createPrefix(reversals, tracker.getDeliveredPosition());
      }
      reversals.add(confirmed);
      confirmedCount++;
    }
    return batch.replaceReversals(reversals, List.of());
  }

  private boolean isComplete(VerifiedBatch batch) {
    return batch.unprovenReversals().isEmpty() || selector.isSoleAuthority();
  }

  private void startQueries(EventStream current) {
    for (VerifiedBatch batch : current.getBatches()) {
      for (ReversalProof reversal : batch.unprovenReversals()) {
        if (confirmation == null) {
          confirmation =
              new ReversalConfirmation(
                  transport, selector.listBanks(), tracker.getDeliveredPosition().getBank());
        }
        if (!confirmation.startQuery(reversal, current.getReplicaBank())) {
          return;
        }
      }
    }
  }

  /** A replica that omits all current receipts would slow the feed down to one call for each. */
  private void requireNoOmission(ReversalConfirmation current) {
    for (ReversalProof confirmed : current.listCorrectedReversals()) {
      if (confirmed.getDisposition() != Disposition.REVERTED
          && FeedTracker.hasRecoveryReceipt(confirmed)) {
        throw new UnavailableException(
            "replica %d: it omitted the current receipt of a %s entry"
                .formatted(selector.getBank(), confirmed.getDisposition()));
      }
    }
  }
}
