package org.zinnia.node.gateway.submit;

import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.hash.MerkleNodes;

/** What the receipts of a block share. Its proof is encoded once for all streams. */
record ProvenBlock(BlockProof proof, Wire.BlockReceipts encoded, MerkleNodes results) {
  static ProvenBlock of(BlockProof proof, MerkleNodes results) {
    return new ProvenBlock(proof, WireCodec.encodeBlockProof(proof), results);
  }
}
