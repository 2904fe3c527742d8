package org.zinnia.node.gateway.common;

import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Which block proofs a caller can decode. One built on the first version fails on a winner path.
 */
public enum ProofFormat {
  WITHOUT_WINNER_PATHS,
  WITH_WINNER_PATHS;

  public static ProofFormat of(boolean withWinnerPaths) {
    return withWinnerPaths ? WITH_WINNER_PATHS : WITHOUT_WINNER_PATHS;
  }

  public BlockProof convertProof(BlockProof proof) {
    return this == WITH_WINNER_PATHS || proof.winnerPath() == null
        ? proof
        : proof.withWinnerPath(null);
  }

  public Receipt convertReceipt(Receipt receipt) {
    return receipt.withBlockProof(convertProof(receipt.blockProof()));
  }

  public ReversalProof convertReversal(ReversalProof proof) {
    Receipt current = proof.current();
    return new ReversalProof(
        proof.displacedReceipt(),
        proof.displacement(),
        proof.proofs(),
        current == null ? null : convertReceipt(current));
  }
}
