package org.zinnia.client;

import java.util.List;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleTree;
import org.zinnia.protocol.receipt.RegistryProof;

/** A checkpoint whose registry of bank 0 lists gateways that have each used a sequence number. */
record MockRegistry(MockChain chain, List<Integer> oldGatewayIds) {
  /** No test executes this many entries. */
  static final long CHECKPOINT_HEIGHT = 1L << 30;

  Wire.GetGatewayResponse createResponse() {
    RegistryProof proof =
        new RegistryProof(1, 3, List.of(createFragment()), List.of(buildStateTree().getPath(1)));
    return Wire.GetGatewayResponse.newBuilder()
        .setCheckpoint(WireCodec.encodeValue(createCheckpoint().certificate()))
        .setRegistryProof(WireCodec.encodeValue(proof))
        .build();
  }

  BlockProof createCheckpoint() {
    BlockHeader header = chain.createEmptyHeader(CHECKPOINT_HEIGHT);
    Statement statement =
        Statement.forAttestation(header.epoch(), header.computeId(), buildStateTree().getRoot());
    return new BlockProof(
        header, null, chain.certifyStatement(statement.withKind(StatementKind.CONFIRM)));
  }

  private MerkleTree buildStateTree() {
    return MerkleTree.fromLeafHashes(
        List.of(Digest.ZERO, Merkle.hashLeaf(createFragment().encode()), Digest.ZERO));
  }

  private RegistryProof.Fragment createFragment() {
    EpochHistory history = chain.getHistory();
    ByteWriter writer = new ByteWriter();
    writer.writeInt(1).writeLong(0).writeKey(history.getMembers().getFirst().adminKey());
    writer.writeInt(0).writeInt(oldGatewayIds.size());
    for (int gatewayId : oldGatewayIds) {
      writer.writeInt(gatewayId).writeKey(MockChain.createKey("gateway").getPublicKey());
      writer.writeBoolean(false).writeLong(0).writeInt(1).writeLong(0).writeLong(1);
    }
    return new RegistryProof.Fragment(0, writer.toBytes());
  }
}
