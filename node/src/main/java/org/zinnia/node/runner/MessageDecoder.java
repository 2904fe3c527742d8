package org.zinnia.node.runner;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.transport.api.FrameDecoder;

/** Decodes the peer messages of one loop, and checks each round's batches in one call. */
final class MessageDecoder implements FrameDecoder<Message> {
  private static final int CHECKED_DIGEST_COUNT = 16_384;

  private final SignatureCheckBudget budget;
  private final Consumer<List<Batch>> checker;

  /**
   * An origin sends a batch again while it stays unordered, which is mostly when verification is
   * overloaded already. If the core keeps an unchecked copy, execution verifies it.
   */
  private final Set<Digest> checkedDigests = BoundedMap.createSet(CHECKED_DIGEST_COUNT);

  private List<Batch> batches = new ArrayList<>();

  MessageDecoder(SignatureCheckBudget budget, Consumer<List<Batch>> checker) {
    this.budget = budget;
    this.checker = checker;
  }

  @Override
  public Message decodeFrame(PublicKey peer, ByteBuffer frame) {
    Message message = MessageCodec.decodeMessage(frame);
    if (message instanceof DisseminationMessage.BatchMessage batchMessage
        && budget.hasBudget(peer, System.nanoTime())
        && checkedDigests.add(batchMessage.batch().getDigest())) {
      batches.add(batchMessage.batch());
    }
    return message;
  }

  @Override
  public void finishRound() {
    if (!batches.isEmpty()) {
      List<Batch> roundBatches = batches;
      batches = new ArrayList<>();
      checker.accept(roundBatches);
    }
  }
}
