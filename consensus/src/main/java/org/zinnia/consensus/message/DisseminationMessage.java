package org.zinnia.consensus.message;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/** Batches, the requests for them, and the heartbeats that acknowledge them. */
public sealed interface DisseminationMessage extends Message {
  static List<MessageType> listTypes() {
    return List.of(
        new MessageType(12, BatchRequest.class, BatchRequest::read),
        new MessageType(30, BatchMessage.class, BatchMessage::read),
        new MessageType(31, Heartbeat.class, Heartbeat::read));
  }

  /**
   * A batch from its origin, or if {@code isRequested} the answer to a {@link BatchRequest}.
   *
   * @param predecessor the origin's previous batch, if that was uncommitted when this one was
   *     formed
   */
  record BatchMessage(Batch batch, boolean isRequested, @Nullable Digest predecessor)
      implements DisseminationMessage {
    public BatchMessage(Batch batch) {
      this(batch, false, null);
    }

    static BatchMessage read(ByteReader reader) {
      return new BatchMessage(
          Batch.read(reader), reader.readBoolean(), reader.readOptional(Digest::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(batch).writeBoolean(isRequested).writeOptional(predecessor);
    }

    @Override
    public Priority getPriority() {
      return isRequested ? Priority.REQUIRED : Priority.BATCH;
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  /** {@code isHedged} if other holders get the same request at the same time. */
  record BatchRequest(List<Digest> digests, boolean isHedged) implements DisseminationMessage {
    public BatchRequest(List<Digest> digests) {
      this(digests, false);
    }

    static BatchRequest read(ByteReader reader) {
      return new BatchRequest(
          reader.readList("digests", MAXIMUM_DIGEST_COUNT, Digest::read), reader.readBoolean());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeList(digests).writeBoolean(isHedged);
    }
  }

  /** The sender's state and clock, and the batches that it has newly promised to hold. */
  record Heartbeat(State state, long wallClockMillis, List<Acknowledgement> acknowledgements)
      implements DisseminationMessage {
    /**
     * What the sender's peers need to judge it, and the leader.
     *
     * @param instance the consensus instance that the sender runs in {@code epoch}
     * @param isDeclining whether it asks not to lead that instance
     * @param isSlow whether its machine has lately been paused or behind
     * @param hasDatagramQuorum whether it has a datagram path to a quorum
     * @param leastQuorumRoundTripMillis the least round trip to a quorum that it has measured
     * @param derivedHeight in a replay, the height up to which it can derive blocks; else 0
     * @param isFarBehind whether it fetches whole blocks, and asks for no new batches
     * @param syncDelayMillis the part of a wait that its disk explains
     */
    public record State(
        int epoch,
        Instance instance,
        boolean isDeclining,
        boolean isSlow,
        boolean hasDatagramQuorum,
        int leastQuorumRoundTripMillis,
        long derivedHeight,
        boolean isFarBehind,
        int syncDelayMillis)
        implements Encodable {
      static State read(ByteReader reader) {
        return new State(
            reader.readEpoch(),
            reader.readEnum(Instance.values()),
            reader.readBoolean(),
            reader.readBoolean(),
            reader.readBoolean(),
            reader.readInt(),
            reader.readCounter("derivedHeight"),
            reader.readBoolean(),
            reader.readInt());
      }

      @Override
      public void write(ByteWriter writer) {
        writer
            .writeInt(epoch)
            .writeByte(instance.ordinal())
            .writeBoolean(isDeclining)
            .writeBoolean(isSlow)
            .writeBoolean(hasDatagramQuorum)
            .writeInt(leastQuorumRoundTripMillis)
            .writeLong(derivedHeight)
            .writeBoolean(isFarBehind)
            .writeInt(syncDelayMillis);
      }
    }

    /**
     * A promise to hold a batch until it commits, or for {@code remainingMillis}.
     *
     * @param isFromOrigin whether the batch came on its origin's link
     */
    public record Acknowledgement(Digest digest, int remainingMillis, boolean isFromOrigin)
        implements Encodable {
      /**
       * Tells the peers where to fetch a proposed batch whose origin the sender cannot verify. It
       * has remainingMillis=0, and counts towards no threshold.
       */
      public static Acknowledgement createCopyNotice(Digest digest) {
        return new Acknowledgement(digest, 0, false);
      }

      public boolean isCopyNotice() {
        return remainingMillis == 0;
      }

      static Acknowledgement read(ByteReader reader) {
        return new Acknowledgement(Digest.read(reader), reader.readInt(), reader.readBoolean());
      }

      @Override
      public void write(ByteWriter writer) {
        writer.write(digest).writeInt(remainingMillis).writeBoolean(isFromOrigin);
      }
    }

    static Heartbeat read(ByteReader reader) {
      return new Heartbeat(
          State.read(reader),
          reader.readLong(),
          reader.readList("acknowledgements", MAXIMUM_DIGEST_COUNT, Acknowledgement::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.write(state).writeLong(wallClockMillis).writeList(acknowledgements);
    }
  }
}
