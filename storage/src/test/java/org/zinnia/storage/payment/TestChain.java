package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FailureLatch;

/** A committed chain on the heap. */
final class TestChain implements BlockSource {
  final NavigableMap<Long, BlockId> committedIds = new ConcurrentSkipListMap<>();
  final Map<BlockId, BlockHeader> headers = new ConcurrentHashMap<>();
  final Map<BlockId, FullBlock> blocks = new ConcurrentHashMap<>();
  final Set<BlockId> damagedIds = ConcurrentHashMap.newKeySet();
  final AtomicLong readCount = new AtomicLong();
  volatile long lowestHeight;
  long memoryLimitBytes = PaymentIndexer.getMemoryLimitBytes();

  PaymentIndexer openIndexer(Disk disk, Path directory, RunLayout layout) throws IOException {
    return PaymentIndexer.open(
        disk,
        directory,
        new PaymentIndexer.Chain(this, getTipHeight(), _ -> true),
        new PaymentIndexer.Log(new FailureLatch(directory), () -> {}),
        layout,
        memoryLimitBytes);
  }

  BlockId commitHeader(BlockHeader header) {
    BlockId id = header.computeId();
    headers.put(id, header);
    committedIds.put(id.height(), id);
    return id;
  }

  BlockId commitBlock(FullBlock block) {
    blocks.put(block.getHeader().computeId(), block);
    return commitHeader(block.getHeader());
  }

  long getTipHeight() {
    return committedIds.isEmpty() ? -1 : committedIds.lastKey();
  }

  @Nullable BlockHeader getTipHeader() {
    return committedIds.isEmpty() ? null : headers.get(committedIds.lastEntry().getValue());
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    readCount.incrementAndGet();
    return damagedIds.contains(id) ? null : blocks.get(id);
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    return headers.get(id);
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return height < lowestHeight ? null : committedIds.get(height);
  }

  @Override
  public long getLowestHeight() {
    return lowestHeight;
  }
}
