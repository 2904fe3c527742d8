package org.zinnia.consensus.chain;

import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.protocol.hash.MerkleTree;

/**
 * A block that the ledger has executed.
 *
 * @param history the history tree up to and including this block
 * @param results null if the block was certified and the tree was not needed
 * @param snapshot the state after a checkpoint block, unless it is not needed
 * @param derived null unless this is a replay block that was derived ahead
 */
public record ExecutedBlock(
    BlockId id,
    FullBlock block,
    MerkleFrontier history,
    @Nullable MerkleTree results,
    @Nullable LedgerSnapshot snapshot,
    long forgottenHeight,
    @Nullable DerivedBlock derived) {}
