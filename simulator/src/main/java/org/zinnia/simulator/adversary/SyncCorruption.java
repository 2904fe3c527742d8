package org.zinnia.simulator.adversary;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Gatherers;
import org.zinnia.consensus.message.ManifestPage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.PaymentRunMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

/** See {@link MisbehaviorMode#CORRUPT_SYNC}. Altered answers still decode. */
final class SyncCorruption extends Misbehavior {
  private int manifestCount;
  private int contentCount;
  private int rangeCount;

  SyncCorruption(AttackContext context, BiConsumer<List<PublicKey>, Message> output) {
    super(MisbehaviorMode.CORRUPT_SYNC, context, output);
  }

  @Override
  void sendOutbound(List<PublicKey> peers, Message message) {
    switch (message) {
      case SyncMessage.HeaderResponse(BlockId tip, List<BlockHeader> headers) ->
          sendAltered(
              peers,
              new SyncMessage.HeaderResponse(tip, changeLast(headers, Forgery::changeTimestamp)));
      case SyncMessage.BlockResponse(BlockId firstId, List<FullBlock> blocks) ->
          sendAltered(
              peers,
              new SyncMessage.BlockResponse(
                  firstId, blocks.stream().map(SyncCorruption::corruptBlock).toList()));
      case SyncMessage.RangeResponse response -> sendCorruptRange(peers, response);
      case SyncMessage.ContentResponse response -> sendCorruptContent(peers, response);
      case SyncMessage.ManifestResponse manifest ->
          sendAltered(
              peers,
              new SyncMessage.ManifestResponse(
                  manifest.checkpoint(),
                  manifest.block(),
                  manifest.history(),
                  corruptPage(manifest.firstPage())));
      case SyncMessage.ChunkResponse(Digest stateRoot, int firstIndex, List<byte[]> chunks) ->
          sendAltered(
              peers,
              new SyncMessage.ChunkResponse(
                  stateRoot, firstIndex, changeLast(chunks, Forgery::flipLastBit)));
      case PaymentRunMessage.RunDigestsResponse(Digest runDigest, List<Digest> digests)
          when runDigest.word0() % 2 == 0 ->
          sendAltered(
              peers,
              new PaymentRunMessage.RunDigestsResponse(
                  runDigest, changeLast(digests, hash -> Digest.compute(hash.encode()))));
      case PaymentRunMessage.RunChunkResponse(var request, byte[] chunk) when chunk.length > 0 ->
          sendAltered(
              peers, new PaymentRunMessage.RunChunkResponse(request, Forgery.flipLastBit(chunk)));
      default -> super.sendOutbound(peers, message);
    }
  }

  /**
   * In turn: a wrong result, only the last block, no answer until the timeout, and no signatures.
   */
  private void sendCorruptContent(List<PublicKey> peers, SyncMessage.ContentResponse response) {
    List<CompactBlock> blocks = response.blocks();
    List<CompactBlock> altered =
        switch (contentCount++ % 4) {
          case 0 ->
              changeLast(
                  blocks, block -> ByteReader.decode(flipBodyBit(block), CompactBlock::read));
          case 1 -> blocks.subList(Math.max(0, blocks.size() - 1), blocks.size());
          case 2 -> null;
          default ->
              blocks.stream()
                  .map(block -> CompactBlock.encodeLossless(block.decodeBlock().retainResults()))
                  .toList();
        };
    if (altered == null) {
      recordDeviation();
    } else {
      sendAltered(
          peers,
          new SyncMessage.ContentResponse(response.firstId(), altered, response.references()));
    }
  }

  /** In turn: a wrong last header, a forged range and tip, a shifted range, and no answer. */
  private void sendCorruptRange(List<PublicKey> peers, SyncMessage.RangeResponse response) {
    BlockHeader tip = response.tip();
    List<BlockHeader> headers = new ArrayList<>(response.headers());
    if (tip == null || headers.isEmpty() || rangeCount++ % 4 == 3) {
      recordDeviation();
      return;
    }
    switch (rangeCount % 4) {
      case 1 -> headers.add(Forgery.changeTimestamp(headers.removeLast()));
      case 2 -> {
        headers.set(0, Forgery.changeTimestamp(headers.getFirst()));
        tip = response.path().isEmpty() ? headers.getFirst() : tip;
      }
      default -> headers.add(headers.removeFirst());
    }
    sendAltered(
        peers, new SyncMessage.RangeResponse(response.height(), tip, response.path(), headers));
  }

  private static byte[] flipBodyBit(CompactBlock block) {
    return block.getBlock().getEntryPayload().outcomes().length == 0
        ? block.encode()
        : Forgery.flipLastBit(block.encode());
  }

  private ManifestPage corruptPage(ManifestPage page) {
    List<Digest> hashes = corruptHashes(page.chunkHashes());
    return new ManifestPage(
        page.chunkCount() - page.chunkHashes().size() + hashes.size(), hashes, page.path());
  }

  /** Every second result lists the parents of the leaves, which have the certified root. */
  private List<Digest> corruptHashes(List<Digest> hashes) {
    if (manifestCount++ % 2 == 0) {
      return changeLast(hashes, hash -> Digest.compute(hash.encode()));
    }
    return hashes.stream()
        .gather(Gatherers.windowFixed(2))
        .map(
            pair ->
                pair.size() == 1
                    ? pair.getFirst()
                    : Merkle.hashNode(pair.getFirst(), pair.getLast()))
        .toList();
  }

  private static FullBlock corruptBlock(FullBlock original) {
    Block block = original.block();
    if (original.batches().isEmpty()) {
      return new FullBlock(
          new Block(Forgery.changeTimestamp(block.header()), block.payload(), block.justify()),
          List.of());
    }
    return new FullBlock(block, changeLast(original.batches(), Forgery::corruptBatch));
  }

  private static <T> List<T> changeLast(List<T> elements, UnaryOperator<T> change) {
    List<T> copy = new ArrayList<>(elements);
    if (!copy.isEmpty()) {
      copy.add(change.apply(copy.removeLast()));
    }
    return copy;
  }
}
