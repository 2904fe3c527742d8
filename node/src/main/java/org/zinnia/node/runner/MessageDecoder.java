package org.zinnia.node.runner;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.transport.api.FrameDecoder;

/** Decodes the peer messages of one loop, and checks each round's batches in one call. */
final class MessageDecoder implements FrameDecoder<Message> {
  private final SignatureCheckBudget budget;
  private final Set<Digest> checkedDigests;
  private final Consumer<List<Batch>> checker;
  private final Map<Digest, Batch> batches = new LinkedHashMap<>();

  /**
   * @param checkedDigests shared by all loops, because a batch arrives from its origin and from the
   *     peers that were asked for it. If the core keeps an unchecked copy, execution verifies it.
   */
  MessageDecoder(
      SignatureCheckBudget budget, Set<Digest> checkedDigests, Consumer<List<Batch>> checker) {
    this.budget = budget;
    this.checkedDigests = checkedDigests;
    this.checker = checker;
  }

  @Override
  public Message decodeFrame(PublicKey peer, ByteBuffer frame) {
    Message message = MessageCodec.decodeMessage(frame);
    if (message instanceof DisseminationMessage.BatchMessage batchMessage
        && budget.hasBudget(peer, System.nanoTime())
        && !checkedDigests.contains(batchMessage.batch().getDigest())) {
      batches.putIfAbsent(batchMessage.batch().getDigest(), batchMessage.batch());
    }
    return message;
  }

  @Override
  public void finishRound() {
    if (!batches.isEmpty()) {
      checker.accept(List.copyOf(batches.values()));
      // Only now, or an unchecked copy on another loop could reach the core before this one.
      checkedDigests.addAll(batches.keySet());
      batches.clear();
    }
  }
}
