package org.zinnia.consensus.message;

import java.util.List;
import org.zinnia.consensus.index.PaymentRunStore;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.hash.Digest;

/** Requests and responses for the runs of the payment index. */
public sealed interface PaymentRunMessage extends Message {
  int MAXIMUM_RUN_COUNT = 512;

  static List<MessageType> listTypes() {
    return List.of(
        new MessageType(86, RunListRequest.class, RunListRequest::read),
        new MessageType(87, RunListResponse.class, RunListResponse::read),
        new MessageType(
            88, RunDigestsRequest.class, reader -> new RunDigestsRequest(Digest.read(reader))),
        new MessageType(89, RunDigestsResponse.class, RunDigestsResponse::read),
        new MessageType(90, RunChunkRequest.class, RunChunkRequest::read),
        new MessageType(91, RunChunkResponse.class, RunChunkResponse::read));
  }

  /** Asks for the runs that have a height of {@code gap}. */
  record RunListRequest(PaymentRunStore.Gap gap) implements PaymentRunMessage {
    static RunListRequest read(ByteReader reader) {
      return new RunListRequest(
          new PaymentRunStore.Gap(
              reader.readCounter("firstHeight"), reader.readCounter("lastHeight")));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(gap.firstHeight()).writeLong(gap.lastHeight());
    }
  }

  /** The newest of those runs. It replaces the sender's earlier list. */
  record RunListResponse(List<PaymentRunStore.Descriptor> runs) implements PaymentRunMessage {
    static RunListResponse read(ByteReader reader) {
      return new RunListResponse(
          reader.readList("runs", MAXIMUM_RUN_COUNT, PaymentRunStore.Descriptor::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeList(runs);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record RunDigestsRequest(Digest runDigest) implements PaymentRunMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(runDigest);
    }
  }

  /** {@code chunkDigests} is empty if the sender lacks the run. */
  record RunDigestsResponse(Digest runDigest, List<Digest> chunkDigests)
      implements PaymentRunMessage {
    static RunDigestsResponse read(ByteReader reader) {
      return new RunDigestsResponse(
          Digest.read(reader),
          reader.readList("chunkDigests", PaymentRunStore.MAXIMUM_CHUNK_COUNT, Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(runDigest).writeList(chunkDigests);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record RunChunkRequest(Digest runDigest, int chunkIndex) implements PaymentRunMessage {
    static RunChunkRequest read(ByteReader reader) {
      return new RunChunkRequest(
          Digest.read(reader), reader.readInt("chunkIndex", PaymentRunStore.MAXIMUM_CHUNK_COUNT));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(runDigest).writeInt(chunkIndex);
    }
  }

  /** {@code chunk} is empty if the sender lacks it. */
  @SuppressWarnings("ArrayRecordComponent")
  record RunChunkResponse(RunChunkRequest request, byte[] chunk) implements PaymentRunMessage {
    static RunChunkResponse read(ByteReader reader) {
      return new RunChunkResponse(
          RunChunkRequest.read(reader),
          reader.readSizedBytes("chunk", PaymentRunStore.CHUNK_BYTES));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(request).writeSizedBytes(chunk);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }
}
