package org.zinnia.history;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Payload;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;

/**
 * Stored blocks of one entry each, with no valid signature or root. An entry with a sequence number
 * gets a block of version 1, and one with a payment id a block of version 4.
 */
public final class TestChain {
  public static final Signature SIGNATURE = Signature.of(new byte[Signature.LENGTH]);
  public static final BlockHeader ROOT = BlockHeader.createRoot(Digest.ZERO, 0, Instance.MAIN);

  public final Map<BlockId, FullBlock> blocks = new HashMap<>();
  public final List<BlockId> committedIds = new ArrayList<>(List.of(ROOT.computeId()));
  public final MemoryPaymentIndex paymentIndex = new MemoryPaymentIndex();

  /** The horizon of the next blocks. */
  public long horizonHeight;

  /** Further flags of the next blocks. */
  public int flags;

  private final Map<EntryKey, Long> entryHeights = new HashMap<>();

  public static BlockHeader createHeader(
      BlockHeader parent, int epoch, Payload payload, int flags, Horizon horizon) {
    Digest zero = Digest.ZERO;
    return new BlockHeader(
        zero,
        epoch,
        parent.instance(),
        1,
        parent.height() + 1,
        parent.computeId().hash(),
        Rank.ZERO,
        zero,
        payload.computeDigest(),
        zero,
        1,
        zero,
        0,
        0,
        flags | (horizon == null ? 0 : BlockHeader.RULES_V4),
        0,
        horizon);
  }

  public FullBlock storeBlock(
      BlockHeader parent, int epoch, EntryContent content, Outcome outcome) {
    boolean isLegacy = content.id().isSequence();
    var item = new Group.Item(content.id(), content.operation());
    Batch batch =
        isLegacy
            ? Batch.ofLegacyEntries(0, 0, List.of(new Entry(0, content, SIGNATURE)))
            : Batch.of(
                0,
                0,
                List.of(new Group(0, content.gatewayId(), Horizon.ZERO, List.of(item), SIGNATURE)));
    var payload = new EntryPayload(List.of(batch.getDigest()), new byte[] {outcome.getCode()});
    BlockHeader header =
        createHeader(
            parent, epoch, payload, flags, isLegacy ? null : new Horizon(horizonHeight, 0));
    var block = new FullBlock(new Block(header, payload, null), List.of(batch));
    blocks.put(header.computeId(), block);
    return block;
  }

  /** Appends a block to the committed chain. */
  public BlockHeader commitBlock(int epoch, EntryContent content, Outcome outcome) {
    BlockHeader parent =
        committedIds.size() == 1 ? ROOT : blocks.get(committedIds.getLast()).getHeader();
    FullBlock block = storeBlock(parent, epoch, content, outcome);
    committedIds.add(block.getHeader().computeId());
    entryHeights.put(content.getKey(), block.getHeader().height());
    paymentIndex.addBlock(block);
    return block.getHeader();
  }

  /** Returns a store that supports only reads of blocks and of the indexes. */
  public ChainStore createStore() {
    InvocationHandler handler =
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "getBlock" -> blocks.get(arguments[0]);
              case "getHeader" ->
                  blocks.containsKey(arguments[0]) ? blocks.get(arguments[0]).getHeader() : null;
              case "getCommittedId" -> findCommittedId((long) arguments[0]);
              case "getLowestHeight" -> 0L;
              case "getPaymentIndex" -> paymentIndex;
              case "findEntryHeight" ->
                  entryHeights.getOrDefault(
                      EntryKey.of((int) arguments[0], EntryId.ofSequence((long) arguments[1])),
                      -1L);
              default -> InvocationHandler.invokeDefault(proxy, method, arguments);
            };
    return (ChainStore)
        Proxy.newProxyInstance(
            ChainStore.class.getClassLoader(), new Class<?>[] {ChainStore.class}, handler);
  }

  private BlockId findCommittedId(long height) {
    return height < committedIds.size() ? committedIds.get((int) height) : null;
  }
}
