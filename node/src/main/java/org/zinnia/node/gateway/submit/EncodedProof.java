package org.zinnia.node.gateway.submit;

import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;

/** A block's proof, encoded once for all the streams that get its receipts. */
record EncodedProof(BlockProof proof, Wire.BlockReceipts encoded) {
  static EncodedProof of(BlockProof proof) {
    return new EncodedProof(proof, WireCodec.encodeBlockProof(proof));
  }
}
