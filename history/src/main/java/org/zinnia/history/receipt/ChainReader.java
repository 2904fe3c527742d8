package org.zinnia.history.receipt;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Builds receipts and reversal proofs from the store as of one {@link ChainHead}. Any thread; reads
 * the disk.
 */
public final class ChainReader {
  private final ChainStore store;
  private final ChainHead head;

  public ChainReader(ChainStore store, ChainHead head) {
    this.store = store;
    this.head = head;
  }

  /** Returns the highest height that has a block proof. */
  public long getReadableHeight() {
    Certificate committed = head.isStale() ? null : head.commitCertificate();
    return Math.max(getCheckpointHeight(), committed == null ? 0 : committed.getRank().height());
  }

  /** Returns whether every recovery in the head is applied to the store, with its replay. */
  public boolean isReconciled() {
    return !head.isStale()
        && getReadableHeight() > head.history().getStartHeader(head.history().getEpoch()).height();
  }

  /**
   * Returns a final proof if the checkpoint covers the block, or null if it is not provably
   * committed.
   */
  public @Nullable BlockProof findBlockProof(BlockHeader header) {
    CertifiedSnapshot checkpoint = head.checkpoint();
    boolean isFinal = checkpoint != null && header.height() <= getCheckpointHeight();
    Certificate certificate =
        checkpoint != null && isFinal ? checkpoint.checkpoint() : head.commitCertificate();
    if (certificate == null || header.height() > getReadableHeight()) {
      return null;
    }
    BlockId id = header.computeId();
    if (id.equals(certificate.getBlockId())) {
      return new BlockProof(header, null, certificate);
    }
    BlockHeader certified = store.getHeader(certificate.getBlockId());
    List<Digest> path = certified == null ? null : findHistoryPath(id, certified);
    return certified == null || path == null
        ? null
        : new BlockProof(header, new BlockProof.Descendant(certified, path), certificate);
  }

  public @Nullable Receipt findReceipt(int gatewayId, long sequence) {
    long height = store.findEntryHeight(gatewayId, sequence);
    FullBlock block = height < 0 ? null : store.getCommittedBlock(height);
    BlockProof proof = block == null ? null : findBlockProof(block.getHeader());
    if (block == null || proof == null) {
      return null;
    }
    MerkleTree results = ResultsTree.build(block.batches(), block.getOutcomes());
    List<Receipt> receipts = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, leafIndex) -> {
          if (batch.getGatewayId(index) == gatewayId && batch.getSequence(index) == sequence) {
            receipts.add(
                new Receipt(
                    batch.getEntry(index).content(),
                    outcome,
                    leafIndex,
                    results.getPath(leafIndex),
                    proof));
          }
        });
    return receipts.isEmpty() ? null : receipts.getFirst();
  }

  /**
   * Returns null unless the receipt's block is displaced and a later epoch has committed its
   * replay.
   */
  public @Nullable ReversalProof findReversalProof(Receipt receipt) {
    int epoch = receipt.getEpoch();
    if (epoch >= head.history().getEpoch() || head.isStale()) {
      return null;
    }
    BlockHeader winner = head.history().getStartHeader(epoch + 1);
    BlockId displacedId = receipt.blockProof().header().computeId();
    if (getReadableHeight() <= winner.height() || Branch.isCommitted(store, displacedId)) {
      return null;
    }
    ReversalProof.Displacement displacement = null;
    if (displacedId.height() < winner.height()) {
      BlockId survivingId = store.getCommittedId(displacedId.height());
      List<Digest> path = survivingId == null ? null : findHistoryPath(survivingId, winner);
      if (survivingId == null || path == null) {
        return null;
      }
      displacement = new ReversalProof.Displacement(survivingId.hash(), path);
    }
    Receipt current = findReceipt(receipt.content().gatewayId(), receipt.content().sequence());
    return current != null && current.getEpoch() <= epoch && !current.blockProof().isFinal()
        ? null
        : new ReversalProof(receipt, displacement, head.proofs(), current);
  }

  private long getCheckpointHeight() {
    CertifiedSnapshot checkpoint = head.checkpoint();
    return checkpoint == null ? 0 : checkpoint.checkpoint().getRank().height();
  }

  /**
   * Returns null unless both blocks are committed. The path is checked, because the chain can
   * change during the read.
   */
  public @Nullable List<Digest> findHistoryPath(BlockId ancestor, BlockHeader descendant) {
    if (ancestor.height() >= descendant.height()) {
      return null;
    }
    List<Digest> path =
        Merkle.computePath(store::getHistoryNodeOrZero, ancestor.height(), descendant.height());
    Digest root =
        Merkle.computeRoot(
            ancestor.hashHistoryLeaf(), ancestor.height(), descendant.height(), path);
    return root.equals(descendant.historyRoot()) ? path : null;
  }
}
