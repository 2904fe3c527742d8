package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.message.DisseminationMessage.BatchMessage;
import org.zinnia.consensus.message.MessageCodec;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;

class MessageDecoderTest {
  private final PublicKey peer = SoftwareSigningKey.generate().getPublicKey();
  private final List<Batch> checkedBatches = new ArrayList<>();
  private final MessageDecoder decoder =
      new MessageDecoder(new SignatureCheckBudget(), new HashSet<>(), checkedBatches::addAll);

  @Test
  void checksTheSignaturesOfEachBatchOnceBeforeItsRoundIsDelivered() {
    Batch first = decodeBatch(1);
    Batch second = decodeBatch(Batch.MAXIMUM_ENTRY_COUNT);
    decoder.finishRound();
    assertThat(checkedBatches).containsExactly(first, second);

    decodeBatch(1);
    decoder.finishRound();
    assertThat(checkedBatches).hasSize(2);
  }

  private Batch decodeBatch(int entryCount) {
    var message = new BatchMessage(new Batch(0, 0, new byte[entryCount * Entry.LENGTH]));
    byte[] frame = MessageCodec.writeMessage(new ByteWriter(), message).toBytes();
    return ((BatchMessage) decoder.decodeFrame(peer, ByteBuffer.wrap(frame))).batch();
  }
}
