package org.zinnia.node.gateway.submit;

import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;

/** A block's proof in each format, encoded once for all the streams that get its receipts. */
record EncodedProof(
    BlockProof proof, Wire.BlockReceipts withWinnerPath, Wire.BlockReceipts withoutWinnerPath) {
  static EncodedProof of(BlockProof proof) {
    Wire.BlockReceipts encoded = WireCodec.encodeBlockProof(proof);
    return new EncodedProof(
        proof,
        encoded,
        proof.winnerPath() == null
            ? encoded
            : WireCodec.encodeBlockProof(proof.withWinnerPath(null)));
  }
}
