package org.zinnia.consensus.message;

import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;

/** Batches, and the requests and acknowledgements for them. */
public sealed interface DisseminationMessage extends Message {
  static List<MessageType> listTypes() {
    return List.of(
        new MessageType(11, BatchMessage.class, reader -> new BatchMessage(Batch.read(reader))),
        new MessageType(12, BatchRequest.class, reader -> new BatchRequest(readDigests(reader))),
        new MessageType(
            13,
            BatchAcknowledgement.class,
            reader -> new BatchAcknowledgement(readDigests(reader))));
  }

  private static List<Digest> readDigests(ByteReader reader) {
    return reader.readList("digests", MAXIMUM_DIGEST_COUNT, Digest::read);
  }

  /** A batch from its origin, or the answer to a {@link BatchRequest}. */
  record BatchMessage(Batch batch) implements DisseminationMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.write(batch);
    }

    @Override
    public Priority getPriority() {
      return Priority.BATCH;
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }

  record BatchRequest(List<Digest> digests) implements DisseminationMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeList(digests);
    }
  }

  /** The oldest batches that the sender holds and that no block has ordered for a while. */
  record BatchAcknowledgement(List<Digest> digests) implements DisseminationMessage {
    @Override
    public void write(ByteWriter writer) {
      writer.writeList(digests);
    }

    @Override
    public boolean isBulk() {
      return true;
    }
  }
}
