package org.zinnia.consensus.message;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import org.zinnia.consensus.message.Message.AncestorRequest;
import org.zinnia.consensus.message.Message.AncestorResponse;
import org.zinnia.consensus.message.Message.BatchAcknowledgement;
import org.zinnia.consensus.message.Message.BatchMessage;
import org.zinnia.consensus.message.Message.BatchRequest;
import org.zinnia.consensus.message.Message.BlockRequest;
import org.zinnia.consensus.message.Message.BlockResponse;
import org.zinnia.consensus.message.Message.ChunkRequest;
import org.zinnia.consensus.message.Message.ChunkResponse;
import org.zinnia.consensus.message.Message.CommitteeChangeMessage;
import org.zinnia.consensus.message.Message.EpochRecordMessage;
import org.zinnia.consensus.message.Message.HeaderRequest;
import org.zinnia.consensus.message.Message.HeaderResponse;
import org.zinnia.consensus.message.Message.Hello;
import org.zinnia.consensus.message.Message.ManifestRequest;
import org.zinnia.consensus.message.Message.ManifestResponse;
import org.zinnia.consensus.message.Message.NewView;
import org.zinnia.consensus.message.Message.Ping;
import org.zinnia.consensus.message.Message.Pong;
import org.zinnia.consensus.message.Message.ProofMessage;
import org.zinnia.consensus.message.Message.Proposal;
import org.zinnia.consensus.message.Message.ReportMessage;
import org.zinnia.consensus.message.Message.Status;
import org.zinnia.consensus.message.Message.Timeout;
import org.zinnia.consensus.message.Message.VoteMessage;
import org.zinnia.consensus.message.Message.WaiverMessage;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;

/** The wire form of a message: a version byte, a type byte and the body. */
public final class MessageCodec {
  private static final int FORMAT_VERSION = 1;

  private record Type(
      Class<? extends Message> messageClass, Function<ByteReader, Message> decoder) {}

  /** A type's code is its index; append only. */
  private static final Type[] TYPES = {
    new Type(Proposal.class, Proposal::read),
    new Type(VoteMessage.class, reader -> new VoteMessage(Vote.read(reader))),
    new Type(Timeout.class, Timeout::read),
    new Type(NewView.class, NewView::read),
    new Type(Hello.class, reader -> new Hello(reader.readLong())),
    new Type(Status.class, Status::read),
    new Type(ProofMessage.class, reader -> new ProofMessage(Proof.read(reader))),
    new Type(ReportMessage.class, reader -> new ReportMessage(Report.read(reader))),
    new Type(EpochRecordMessage.class, reader -> new EpochRecordMessage(EpochRecord.read(reader))),
    new Type(
        CommitteeChangeMessage.class,
        reader -> new CommitteeChangeMessage(CommitteeChange.read(reader))),
    new Type(WaiverMessage.class, reader -> new WaiverMessage(Waiver.read(reader))),
    new Type(BatchMessage.class, reader -> new BatchMessage(Batch.read(reader))),
    new Type(BatchRequest.class, reader -> new BatchRequest(readDigests(reader))),
    new Type(BatchAcknowledgement.class, reader -> new BatchAcknowledgement(readDigests(reader))),
    new Type(
        HeaderRequest.class,
        reader ->
            new HeaderRequest(
                BlockId.read(reader), reader.readInt("count", Message.MAXIMUM_HEADER_COUNT))),
    new Type(HeaderResponse.class, HeaderResponse::read),
    new Type(BlockRequest.class, BlockRequest::read),
    new Type(BlockResponse.class, BlockResponse::read),
    new Type(ManifestRequest.class, _ -> new ManifestRequest()),
    new Type(ManifestResponse.class, ManifestResponse::read),
    new Type(ChunkRequest.class, ChunkRequest::read),
    new Type(ChunkResponse.class, ChunkResponse::read),
    new Type(AncestorRequest.class, AncestorRequest::read),
    new Type(AncestorResponse.class, AncestorResponse::read),
    new Type(Ping.class, reader -> new Ping(reader.readLong())),
    new Type(Pong.class, reader -> new Pong(reader.readLong())),
  };

  private MessageCodec() {}

  public static ByteWriter writeMessage(ByteWriter writer, Message message) {
    int code = 0;
    while (TYPES[code].messageClass != message.getClass()) {
      code++;
    }
    return writer.writeByte(FORMAT_VERSION).writeByte(code).write(message);
  }

  /** Decodes all of {@code frame} into a message that keeps no reference to it. */
  public static Message decodeMessage(ByteBuffer frame) {
    return ByteReader.decode(
        frame,
        reader -> {
          reader.readVersion("peer message", FORMAT_VERSION);
          return reader.readEnum(TYPES).decoder.apply(reader);
        });
  }

  private static List<Digest> readDigests(ByteReader reader) {
    return reader.readList("digests", Message.MAXIMUM_DIGEST_COUNT, Digest::read);
  }
}
