package org.zinnia.client;

import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * One bank's debits, credits and reversals from one replica. Every event is verified, but nothing
 * proves that the replica omits none, so the application chooses the replica. Not thread-safe.
 */
public final class EventFeed implements AutoCloseable {
  /** A replica sends a batch at least every 2 s. */
  private static final long SILENCE_TIMEOUT_SECONDS = 15;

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

  private final ClientRuntime runtime;
  private final int replicaBank;
  private final int bank;
  private final boolean includeSaved;
  private final BlockingClientCall<?, Wire.EventBatch> call;

  EventFeed(
      ClientRuntime runtime,
      Credentials credentials,
      int replicaBank,
      Wire.EventCursor cursor,
      boolean includeSaved) {
    this.runtime = runtime;
    this.replicaBank = replicaBank;
    this.bank = Ids.getGatewayBank(credentials.gatewayId());
    this.includeSaved = includeSaved;
    EpochHistory history = runtime.getHistory();
    ReplicaIdentity replica = runtime.findReplica(replicaBank);
    call =
        GatewayServiceGrpc.newBlockingV2Stub(runtime.getChannels().getSharedChannel(replica))
            .withInterceptors(
                MetadataUtils.newAttachHeadersInterceptor(
                    credentials.createHeaders(history.getChainId(), replica)))
            .watchEvents(
                Wire.WatchEventsRequest.newBuilder()
                    .setKnownEpoch(history.getEpoch())
                    .setCursor(cursor)
                    .setIncludeSaved(includeSaved)
                    .build());
  }

  /**
   * Waits for the next batch, which may be empty. After {@link UnavailableException}, open a new
   * feed with the last cursor, at this or any other replica.
   */
  public Batch readBatch() throws InterruptedException {
    String cause;
    try {
      Wire.EventBatch batch = call.read(SILENCE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
      if (batch != null) {
        return verifyBatch(batch);
      }
      cause = "the feed ended";
    } catch (StatusException | InvalidDataException exception) {
      cause = Caller.describeFailure(exception);
    } catch (TimeoutException exception) {
      cause = "no batch for " + SILENCE_TIMEOUT_SECONDS + " s";
    }
    close();
    throw new UnavailableException("replica " + replicaBank + ": " + cause);
  }

  @Override
  public void close() {
    call.cancel("the feed is closed", null);
  }

  private Batch verifyBatch(Wire.EventBatch batch) {
    runtime.acceptEpochRecords(batch.getView());
    List<Receipt> transfers = verifyReceipts(batch.getBlocksList());
    for (Receipt receipt : transfers) {
      requireOwnTransfer(receipt);
      InvalidDataException.require(
          receipt.outcome() == Outcome.APPLIED && (includeSaved || receipt.blockProof().isFinal()),
          "an event is not applied or not final");
    }
    List<ReversalProof> reversals =
        batch.hasDisplaced() ? verifyReversals(batch.getDisplaced()) : List.of();
    return new Batch(transfers, reversals, batch.getCursor(), batch.getView().getStale());
  }

  private List<ReversalProof> verifyReversals(Wire.DisplacedBlock block) {
    Map<List<Long>, Receipt> currentReceipts = new HashMap<>();
    verifyReceipts(block.getCurrentList())
        .forEach(receipt -> currentReceipts.put(createIdentity(receipt), receipt));
    ReversalProof.Displacement displacement = WireCodec.decodeDisplacement(block.getDisplacement());
    List<Proof> proofs = WireCodec.decodeProofs(block.getProofsList());
    List<ReversalProof> reversals = new ArrayList<>();
    for (Receipt displaced : verifyReceipts(List.of(block.getReceipts()))) {
      requireOwnTransfer(displaced);
      Receipt current = currentReceipts.get(createIdentity(displaced));
      ReversalProof reversal = new ReversalProof(displaced, displacement, proofs, current);
      // The block's displacement and the proofs are the same for all its receipts.
      if (reversals.isEmpty()) {
        reversal.verify(runtime.getHistory());
      }
      InvalidDataException.require(
          current == null || Outbox.supersedesReceipt(current, displaced),
          "a current receipt predates the recovery");
      reversals.add(reversal);
    }
    return reversals;
  }

  private List<Receipt> verifyReceipts(List<Wire.BlockReceipts> blocks) {
    List<Receipt> receipts = new ArrayList<>();
    for (Wire.BlockReceipts block : blocks) {
      BlockProof proof = runtime.getBlocks().verifyBlock(block, runtime.getHistory()).getProof();
      block.getResultsList().forEach(result -> receipts.add(WireCodec.decodeResult(result, proof)));
    }
    receipts.forEach(Receipt::verifyInclusion);
    return receipts;
  }

  private void requireOwnTransfer(Receipt receipt) {
    InvalidDataException.require(
        receipt.content().operation() instanceof Operation.Transfer transfer
            && (Ids.getAccountBank(transfer.debitAccount()) == bank
                || Ids.getAccountBank(transfer.creditAccount()) == bank),
        "an event is not a transfer of bank %d",
        bank);
  }

  private static List<Long> createIdentity(Receipt receipt) {
    return List.of((long) receipt.content().gatewayId(), receipt.content().sequence());
  }
}
