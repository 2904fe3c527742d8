package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockProof;

/**
 * Sends the final proof of a block to the streams that got a saved receipt of it. Intake thread
 * only.
 */
final class FinalProofSender {
  /** How long a final proof can wait for a message with receipts. */
  static final long MAXIMUM_DELAY_MILLIS = 200;

  /** While finality stalls, the callers of older blocks ask with ResolveBlocks. */
  private static final int MAXIMUM_BLOCK_COUNT = 256;

  private record SavedBlock(BlockHeader header, Set<SubmitSession> sessions) {}

  private final SessionTable sessions;
  private final NavigableMap<Long, SavedBlock> blocks = new TreeMap<>();

  private boolean hasSentRecently;

  FinalProofSender(SessionTable sessions) {
    this.sessions = sessions;
  }

  void addReceipt(SubmitSession session, BlockProof proof) {
    if (proof.isFinal() || !session.isWithFinalProofs()) {
      return;
    }
    BlockHeader header = proof.header();
    SavedBlock block = blocks.get(header.height());
    // A recovery can put another block at the same height.
    if (block == null || !block.header.equals(header)) {
      block = new SavedBlock(header, new LinkedHashSet<>());
      blocks.put(header.height(), block);
    }
    block.sessions.add(session);
    if (blocks.size() > MAXIMUM_BLOCK_COUNT) {
      blocks.pollFirstEntry();
    }
  }

  /** Call this twice in each {@link #MAXIMUM_DELAY_MILLIS}. */
  void sendOverdueProofs(ChainReader reader) {
    if (!hasSentRecently) {
      sendProofs(reader);
    }
    hasSentRecently = false;
  }

  /** Each proof is encoded once for all streams. A displaced block has none. */
  void sendProofs(ChainReader reader) {
    hasSentRecently = true;
    Map<Long, SavedBlock> finalBlocks = blocks.headMap(reader.getFinalHeight(), true);
    List<SavedBlock> due = List.copyOf(finalBlocks.values());
    finalBlocks.clear();
    for (SavedBlock block : due) {
      BlockProof proof = reader.findBlockProof(block.header);
      if (proof != null) {
        ByteString encoded = WireCodec.encodeValue(proof);
        block.sessions.forEach(
            session -> sessions.beginResponse(session).getResponse().addFinalProofs(encoded));
      }
    }
  }
}
