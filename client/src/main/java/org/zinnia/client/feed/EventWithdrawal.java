package org.zinnia.client.feed;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.LostBranchException;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Presents a feed's events to replicas that cannot list their reversals, until each is proven final
 * or displaced. Any replica can give those proofs, and a {@link ReversalConfirmation} determines
 * the current receipts. Not thread-safe.
 */
public final class EventWithdrawal {
  private static final int MAXIMUM_CALL_COUNT = 16;

  private final FeedTransport transport;
  private final Supplier<List<Integer>> listBanks;
  private final List<Integer> banks;
  private final int ownBank;
  private final List<Receipt> events;
  private final UnavailableException cause;
  private final Queue<FeedTransport.ReceiptCall> calls = new ArrayDeque<>();
  private final List<ReversalProof> reversals = new ArrayList<>();

  /** The replica that has supplied each of {@link #reversals}. */
  private final List<Integer> supplierBanks = new ArrayList<>();

  private @Nullable ReversalConfirmation confirmation;
  private int confirmedCount;
  private int bankIndex;
  private int resolvedCount;
  private long survivingHeight;

  /**
   * @param cause what the feed throws if this fails. After a {@link LostBranchException}, the
   *     replica has had its time to find culprits, and a reversal needs none.
   */
  public EventWithdrawal(
      FeedTransport transport,
      Supplier<List<Integer>> listBanks,
      int ownBank,
      List<Receipt> events,
      UnavailableException cause) {
    this.transport = transport;
    this.listBanks = listBanks;
    this.ownBank = ownBank;
    banks = listBanks.get();
    this.events = events;
    this.cause = cause;
  }

  public int getReplicaBank() {
    return banks.get(bankIndex);
  }

  public List<ReversalProof> getReversals() {
    return List.copyOf(reversals);
  }

  /** Returns the height of the last event that is final, or 0. */
  public long getSurvivingHeight() {
    return survivingHeight;
  }

  /** Returns whether every event is resolved. Throws the cause if no replica resolves one. */
  public boolean pollReplica(long timeoutMillis) throws InterruptedException {
    try {
      while (resolvedCount < events.size()) {
        while (calls.size() < MAXIMUM_CALL_COUNT && resolvedCount + calls.size() < events.size()) {
          calls.add(startCall(events.get(resolvedCount + calls.size())));
        }
        Wire.SubmitReceiptResponse response = calls.element().pollResponse(timeoutMillis);
        if (response == null) {
          return false;
        }
        calls.remove();
        resolveEvent(events.get(resolvedCount), response);
        resolvedCount++;
      }
    } catch (UnavailableException | InvalidDataException exception) {
      cause.addSuppressed(exception);
      calls.clear();
      if (++bankIndex < banks.size()) {
        return false;
      }
      throw cause;
    }
    if (reversals.isEmpty() && !(cause instanceof LostBranchException)) {
      throw cause;
    }
    try {
      return confirmReversals(timeoutMillis);
    } catch (UnavailableException exception) {
      cause.addSuppressed(exception);
      throw cause;
    }
  }

  /** Returns whether every reversal has its confirmed current receipt. */
  private boolean confirmReversals(long timeoutMillis) throws InterruptedException {
    if (confirmation == null || confirmation.isOutdated()) {
      confirmation = new ReversalConfirmation(transport, listBanks.get(), ownBank);
    }
    ReversalConfirmation current = confirmation;
    int startedCount = confirmedCount;
    while (confirmedCount < reversals.size()) {
      while (startedCount < reversals.size()
          && current.startQuery(reversals.get(startedCount), supplierBanks.get(startedCount))) {
        startedCount++;
      }
      ReversalProof confirmed = current.takeConfirmed(reversals.get(confirmedCount));
      if (confirmed == null) {
        current.pollReplicas(timeoutMillis);
        return false;
      }
      reversals.set(confirmedCount++, confirmed);
    }
    return true;
  }

  private FeedTransport.ReceiptCall startCall(Receipt event) {
    return transport.submitReceipt(
        getReplicaBank(),
        Wire.SubmitReceiptRequest.newBuilder()
            .setKnownEpoch(transport.getHistory().getEpoch())
            .setReceipt(WireCodec.encodeValue(event))
            .setAcceptsMissingCulprits(cause instanceof LostBranchException)
            .build());
  }

  private void resolveEvent(Receipt event, Wire.SubmitReceiptResponse response) {
    transport.acceptView(getReplicaBank(), response.getView());
    EpochHistory history = transport.getHistory();
    if (!response.hasReversalProof()) {
      // The feed goes back below this block, so it would miss a later displacement.
      BlockProof proof = WireCodec.decodeValue(response.getBlockProof(), BlockProof::read);
      InvalidDataException.require(
          proof.header().equals(event.blockProof().header())
              && history.verifyBlockProof(proof) == BlockVerdict.FINAL,
          "the block at height %d is not proven final",
          proof.header().height());
      survivingHeight = Math.max(survivingHeight, proof.header().height());
      return;
    }
    ReversalProof answer = WireCodec.decodeValue(response.getReversalProof(), ReversalProof::read);
    Receipt current = answer.current();
    ReversalProof reversal =
        new ReversalProof(event, answer.displacement(), answer.proofs(), current);
    if (cause instanceof LostBranchException) {
      reversal.verifyWithoutCulpritBound(history);
    } else {
      reversal.verify(history);
    }
    FeedVerifier.requireSurvivingReceipt(current, history);
    // The proofs of the culprits are large, and the same for all events.
    boolean isShared = !reversals.isEmpty() && reversals.getLast().proofs().equals(answer.proofs());
    supplierBanks.add(getReplicaBank());
    reversals.add(
        isShared
            ? new ReversalProof(event, answer.displacement(), reversals.getLast().proofs(), current)
            : reversal);
  }
}
