package org.zinnia.consensus.message;

import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.codec.Encodable;

/** A message between replicas. The transport authenticates the sender; nothing else is trusted. */
public sealed interface Message extends Encodable
    permits OrderingMessage, DisseminationMessage, GossipMessage, SyncMessage, PaymentRunMessage {
  int MAXIMUM_LENGTH = 16 << 20;
  int MAXIMUM_DIGEST_COUNT = EntryPayload.MAXIMUM_BATCH_COUNT;
  int MAXIMUM_HEADER_COUNT = 2048;
  int MAXIMUM_BLOCK_COUNT = 256;
  int MAXIMUM_CHUNK_COUNT = 512;

  /** Returns whether this travels on the bulk lane, which consensus messages never wait for. */
  default boolean isBulk() {
    return false;
  }

  default Priority getPriority() {
    return isBulk() ? Priority.BULK : Priority.CONTROL;
  }
}
