package org.zinnia.consensus.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;

/** Proposals, votes, view changes and round-trip probes. */
public sealed interface OrderingMessage extends Message {
  static List<MessageType> listTypes() {
    return List.of(
        new MessageType(0, Proposal.class, Proposal::read),
        new MessageType(1, VoteMessage.class, reader -> new VoteMessage(Vote.read(reader))),
        new MessageType(2, Timeout.class, Timeout::read),
        new MessageType(3, NewView.class, NewView::read),
        new MessageType(24, Ping.class, reader -> new Ping(reader.readLong())),
        new MessageType(25, Pong.class, reader -> new Pong(reader.readLong())),
        new MessageType(
            32, ProposalRequest.class, reader -> new ProposalRequest(BlockId.read(reader))),
        new MessageType(
            33,
            ProposalResponse.class,
            reader -> new ProposalResponse(ProposalCodec.readBlock(reader))));
  }

  /** A block with its leader's PREPARE vote. */
  record Proposal(Block block, Vote leaderVote) implements OrderingMessage {
    static Proposal read(ByteReader reader) {
      return new Proposal(ProposalCodec.readBlock(reader), Vote.read(reader));
    }

    @Override
    public void write(ByteWriter writer) {
      ProposalCodec.writeBlock(writer, block);
      writer.write(leaderVote);
    }
  }

  /** Asks a seat for a main-chain block that it has voted for. */
  record ProposalRequest(BlockId id) implements OrderingMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(id);
    }
  }

  record ProposalResponse(Block block) implements OrderingMessage {
    @Override
    public void write(ByteWriter writer) {
      ProposalCodec.writeBlock(writer, block);
    }
  }

  /** The sender's own PREPARE, COMMIT, ATTEST or CONFIRM vote. */
  record VoteMessage(Vote vote) implements OrderingMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(vote);
    }
  }

  /** The sender's TIMEOUT vote, with the certificate by which it entered that view. */
  record Timeout(Vote vote, @Nullable Certificate viewEntry) implements OrderingMessage {
    static Timeout read(ByteReader reader) {
      return new Timeout(Vote.read(reader), reader.readOptional(Certificate::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(vote).writeOptional(viewEntry);
    }
  }

  /** Sent on entering a view by a timeout certificate: to its leader, and by the leader to all. */
  record NewView(Certificate viewEntry, @Nullable Certificate highestPrepare)
      implements OrderingMessage {
    static NewView read(ByteReader reader) {
      return new NewView(Certificate.read(reader), reader.readOptional(Certificate::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(viewEntry).writeOptional(highestPrepare);
    }
  }

  /** Asks for a {@link Pong} with {@code nonce} at once, to measure the round trip. */
  record Ping(long nonce) implements OrderingMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce);
    }
  }

  record Pong(long nonce) implements OrderingMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(nonce);
    }
  }
}
