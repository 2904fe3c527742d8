package org.zinnia.consensus.recovery;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.engine.BlockSlot;
import org.zinnia.consensus.engine.InstanceChain;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Payload;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * The chain of an epoch change: the decision at height 1, then one empty block for each further
 * view.
 */
final class DecisionChain implements InstanceChain {
  private final DecisionBlocks blocks;
  private final DecisionRules rules;
  private final BooleanSupplier canFetchBranches;
  private @Nullable BlockId verifiedInputsId;
  private @Nullable Certificate commitCertificate;

  DecisionChain(DecisionBlocks blocks, DecisionRules rules, BooleanSupplier canFetchBranches) {
    this.blocks = blocks;
    this.rules = rules;
    this.canFetchBranches = canFetchBranches;
  }

  /** Returns the proof that the block at height 1 is committed, or null while there is none. */
  @Nullable BlockProof pollDecisionProof() {
    Certificate certificate = commitCertificate;
    if (certificate == null || !blocks.pollBlocks(certificate)) {
      return null;
    }
    List<BlockId> ids = blocks.listAncestors(certificate.getBlockId());
    BlockProof.Descendant descendant = null;
    if (ids.size() > 2) {
      List<Digest> leaves =
          ids.subList(0, ids.size() - 1).stream().map(BlockId::hashHistoryLeaf).toList();
      descendant =
          new BlockProof.Descendant(
              blocks.getHeader(ids.getLast()), MerkleTree.fromLeafHashes(leaves).getPath(1));
    }
    return new BlockProof(blocks.getHeader(ids.get(1)), descendant, certificate);
  }

  @Override
  public BlockId getStartId() {
    return blocks.getRootId();
  }

  @Override
  public long getCommittedHeight() {
    return 0;
  }

  /** A leader cannot be expected to propose before this replica could. */
  @Override
  public boolean isReady() {
    return canFetchBranches.getAsBoolean() && rules.pollReports();
  }

  @Override
  public long pollWaitStartMillis() {
    return Long.MIN_VALUE;
  }

  @Override
  public boolean isAncestor(BlockId ancestor, BlockId descendant) {
    return blocks.listAncestors(descendant).contains(ancestor);
  }

  @Override
  public Validity acceptProposal(BlockId id, Block block) {
    BlockSlot slot = BlockSlot.of(block);
    if (!blocks.isHeld(slot.parentId())) {
      return Validity.PENDING;
    }
    BlockHeader parent = blocks.getHeader(slot.parentId());
    InvalidDataException.require(
        parent.view() < slot.view(), "a second block in view %d of the epoch change", slot.view());
    slot.verifyPosition(parent, this);
    RuleVersion version = id.height() == 1 ? RuleVersion.of(block.header()) : RuleVersion.CURRENT;
    InvalidDataException.require(
        block.header().equals(createBlock(slot, block.payload(), version).header()),
        "the header differs from the recomputed one");
    if (id.height() == 1 && block.payload() instanceof Decision decision) {
      if (!id.equals(verifiedInputsId)) {
        rules.verifyInputs(decision);
        verifiedInputsId = id;
      }
      if (!canFetchBranches.getAsBoolean() || !rules.verifyResult(decision, version)) {
        return Validity.PENDING;
      }
    } else {
      InvalidDataException.require(
          id.height() > 1 && block.payload().equals(EntryPayload.EMPTY),
          "wrong payload at height %d of the epoch change",
          id.height());
    }
    blocks.addBlock(id, block);
    return Validity.VALID;
  }

  @Override
  public boolean holdBlock(Certificate prepared) {
    return blocks.pollBlocks(prepared);
  }

  @Override
  public boolean hasValidHistoryRoot(BlockId id) {
    BlockHeader header = blocks.getHeader(id);
    return header.historyRoot().equals(computeHistory(header.getParentId()).computeRoot());
  }

  @Override
  public @Nullable Block buildBlock(BlockSlot slot, boolean isDue) {
    if (!blocks.isHeld(slot.parentId())
        || blocks.getHeader(slot.parentId()).view() == slot.view()) {
      return null;
    }
    Block block;
    if (slot.parentId().height() > 0) {
      block = createBlock(slot, EntryPayload.EMPTY, RuleVersion.CURRENT);
    } else {
      DecisionRules.VersionedDecision composed =
          canFetchBranches.getAsBoolean() ? rules.composeDecision() : null;
      if (composed == null) {
        return null;
      }
      block = createBlock(slot, composed.decision(), composed.rules());
    }
    blocks.addBlock(block.header().computeId(), block);
    return block;
  }

  @Override
  public void commitBlock(VerifiedCertificate committed) {
    commitCertificate = committed.certificate();
  }

  private MerkleFrontier computeHistory(BlockId tip) {
    MerkleFrontier history = MerkleFrontier.EMPTY;
    for (BlockId id : blocks.listAncestors(tip)) {
      history = history.appendLeaf(id.hashHistoryLeaf());
    }
    return history;
  }

  private Block createBlock(BlockSlot slot, Payload payload, RuleVersion version) {
    return slot.createBlock(
        blocks.getHeader(slot.parentId()),
        computeHistory(slot.parentId()),
        this,
        new BlockSlot.Content(
            payload,
            Merkle.EMPTY_ROOT,
            0,
            false,
            0,
            version,
            version.isLegacy() ? null : Horizon.ZERO));
  }
}
