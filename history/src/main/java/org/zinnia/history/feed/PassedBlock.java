package org.zinnia.history.feed;

import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.receipt.ReversalProof;

/** Proves that a block that a feed has read is certified and displaced. */
public record PassedBlock(BlockProof proof, ReversalProof.@Nullable Displacement displacement) {}
