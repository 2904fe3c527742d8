package org.zinnia.client;

import io.grpc.ManagedChannel;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.EventFeed.Batch;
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

/** The verified events of one bank from one replica. Not thread-safe. */
final class EventStream implements AutoCloseable {
  /** A replica sends a batch at least every 2 s. */
  private static final long SILENCE_TIMEOUT_SECONDS = 15;

  private final ClientRuntime runtime;
  private final int replicaBank;
  private final int bank;
  private final boolean includeSaved;
  private final BlockingClientCall<?, Wire.EventBatch> call;

  EventStream(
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
    ManagedChannel channel = runtime.getChannels().getSharedChannel(replica);
    // The feed paces its own retries. gRPC's backoff would hide a restart for 2 minutes.
    channel.resetConnectBackoff();
    call =
        GatewayServiceGrpc.newBlockingV2Stub(channel)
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

  /** Waits for the next batch. Closes the stream if it throws {@link UnavailableException}. */
  Batch readBatch() throws InterruptedException {
    Batch batch = pollBatch(SILENCE_TIMEOUT_SECONDS);
    if (batch == null) {
      throw closeWithFailure("no batch for " + SILENCE_TIMEOUT_SECONDS + " s");
    }
    return batch;
  }

  /** Like {@link #readBatch}, but returns null after the timeout. */
  @Nullable Batch pollBatch(long timeoutSeconds) throws InterruptedException {
    try {
      Wire.EventBatch batch = call.read(timeoutSeconds, TimeUnit.SECONDS);
      if (batch == null) {
        throw closeWithFailure("the feed ended");
      }
      return verifyBatch(batch);
    } catch (StatusException | InvalidDataException exception) {
      throw closeWithFailure(Caller.describeFailure(exception));
    } catch (TimeoutException exception) {
      return null;
    }
  }

  private UnavailableException closeWithFailure(String cause) {
    close();
    return new UnavailableException("replica " + replicaBank + ": " + cause);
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
