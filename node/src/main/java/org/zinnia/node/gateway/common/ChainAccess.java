package org.zinnia.node.gateway.common;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.history.branch.ChainSource;
import org.zinnia.history.receipt.BlockResults;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.ResultReader;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Reads of the replica's current store, which the host replaces after a failure. Thread-safe. */
public final class ChainAccess implements ChainSource {
  private final ReplicaHost host;
  private @Nullable ChainStore store;
  private @Nullable ResultReader results;

  public ChainAccess(ReplicaHost host) {
    this.host = host;
  }

  @Override
  public ChainStore getStore() {
    return host.getStore();
  }

  /** If a read finds a committed block corrupt, the replica fetches it again. */
  @Override
  public synchronized ResultReader getResults() {
    ChainStore current = host.getStore();
    if (results == null || store != current) {
      store = current;
      results = new ResultReader(new RepairingSource(current), current::findEntryHeight);
    }
    return results;
  }

  /** Returns null if the block is not stored. */
  public @Nullable BlockResults readCommittedBlock(long height) {
    return getResults().readCommittedBlock(height);
  }

  public CompletableFuture<Boolean> runOnCore(Consumer<Replica> task) {
    return host.runOnCore(task);
  }

  @Override
  public void saveDocument(String name, byte[] document) {
    host.saveDocument(name, document);
  }

  /** Returns null without a provable result, and has a corrupt block fetched again. */
  public @Nullable Receipt findReceipt(ChainHead head, int gatewayId, long sequence) {
    return getResults().findCommittedResult(gatewayId, sequence) == null
        ? null
        : createReader(head).findReceipt(gatewayId, sequence);
  }

  public ChainReader createReader(ChainHead head) {
    return new ChainReader(host.getStore(), head);
  }

  public boolean isCommitted(BlockId id) {
    return id.equals(host.getStore().getCommittedId(id.height()));
  }

  @Override
  public boolean isReconciled(ChainHead head) {
    return createReader(head).isReconciled();
  }

  /**
   * Returns whether the proofs in {@code head} name enough replicas for a reversal in {@code
   * epoch}.
   */
  public static boolean hasReversalEvidence(ChainHead head, int epoch) {
    EpochHistory history = head.history();
    long bankCount =
        Proof.collectKeys(head.proofs()).stream()
            .map(history::findBank)
            .filter(Objects::nonNull)
            .distinct()
            .count();
    return bankCount > Thresholds.getFaultBound(history.getCommittee(epoch).getSize());
  }

  /**
   * Returns the encoded proof of which block has {@code height} in the winner of {@code epoch}, or
   * null while that part of the history is not stored.
   */
  public @Nullable ByteString findDisplacement(EpochHistory history, int epoch, long height) {
    BlockHeader winner = history.getStartHeader(epoch + 1);
    if (height >= winner.height()) {
      return WireCodec.encodeDisplacement(null);
    }
    BlockId survivingId = host.getStore().getCommittedId(height);
    List<Digest> path =
        survivingId == null
            ? null
            : createReader(host.getHead()).findHistoryPath(survivingId, winner);
    return survivingId == null || path == null
        ? null
        : WireCodec.encodeDisplacement(new ReversalProof.Displacement(survivingId.hash(), path));
  }

  private final class RepairingSource implements BlockSource {
    private final ChainStore source;

    RepairingSource(ChainStore source) {
      this.source = source;
    }

    @Override
    public @Nullable FullBlock getBlock(BlockId id) {
      FullBlock block = source.getBlock(id);
      if (block == null && id.equals(source.getCommittedId(id.height()))) {
        runOnCore(replica -> replica.repairBlock(id.height()));
      }
      return block;
    }

    @Override
    public @Nullable BlockHeader getHeader(BlockId id) {
      return source.getHeader(id);
    }

    @Override
    public @Nullable BlockId getCommittedId(long height) {
      return source.getCommittedId(height);
    }
  }
}
