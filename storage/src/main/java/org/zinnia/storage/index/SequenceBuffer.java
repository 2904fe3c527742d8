package org.zinnia.storage.index;

import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.entry.Batch;

/**
 * The sequence numbers committed during one segment, in commit order. Each entry links to the
 * previous entry of its group, which is 256 consecutive numbers of one gateway. So an append writes
 * memory sequentially, and a search visits one group only.
 */
public final class SequenceBuffer {
  private static final int CHUNK_ENTRY_COUNT = 1 << 13;
  private static final int GROUP_BITS = 8;

  /** The entries from {@code firstEntry} up to {@code endEntry} belong to this commit. */
  private record Commit(int firstEntry, int endEntry, long height, int generation) {}

  /** Two words for each entry: the sequence number, then the gateway id and the link. */
  private final List<long[]> chunks = new ArrayList<>();

  private final NavigableMap<Integer, Commit> commitsByFirstEntry = new TreeMap<>();
  private final Long2IntOpenHashMap lastEntryByGroup = new Long2IntOpenHashMap();
  private int entryCount;

  SequenceBuffer() {
    lastEntryByGroup.defaultReturnValue(-1);
  }

  public synchronized int getEntryCount() {
    return entryCount;
  }

  synchronized void addBlock(FullBlock block, long height, int generation) {
    if (block.batches().stream().noneMatch(Batch::hasSequenceEntry)) {
      return;
    }
    int firstEntry = entryCount;
    block.visitResults(
        (batch, index, _, _) -> {
          if (batch.hasSequence(index)) {
            addEntry(batch.getGatewayId(index), batch.getSequence(index));
          }
        });
    if (entryCount > firstEntry) {
      commitsByFirstEntry.put(firstEntry, new Commit(firstEntry, entryCount, height, generation));
    }
  }

  /** Returns -1 if no current commit in this buffer consumed {@code sequence}. */
  long findHeight(int gatewayId, long sequence, SequenceRun.CommitFilter filter) {
    // The filter may read the disk, so it runs without the monitor that the writer needs.
    for (Commit commit : findCommits(gatewayId, sequence)) {
      if (filter.isCurrent(commit.height(), commit.generation())) {
        return commit.height();
      }
    }
    return -1;
  }

  /** Adds the sequence buckets to {@code output}. Call only after the last {@link #addBlock}. */
  void encodeBuckets(Map<byte[], byte[]> output) {
    Int2ObjectOpenHashMap<SequenceRun> runs = new Int2ObjectOpenHashMap<>();
    for (Commit commit : commitsByFirstEntry.values()) {
      for (int entry = commit.firstEntry(); entry < commit.endEntry(); entry++) {
        int gatewayId = (int) (getWord(entry, 1) >> 32);
        runs.computeIfAbsent(gatewayId, (int id) -> new SequenceRun(id, output))
            .addEntry(getWord(entry, 0), commit.height(), commit.generation());
      }
    }
    runs.values().forEach(SequenceRun::finishRun);
  }

  private void addEntry(int gatewayId, long sequence) {
    int offset = 2 * (entryCount % CHUNK_ENTRY_COUNT);
    if (offset == 0) {
      chunks.add(new long[2 * CHUNK_ENTRY_COUNT]);
    }
    long[] chunk = chunks.getLast();
    int previousEntry = lastEntryByGroup.put(getGroup(gatewayId, sequence), entryCount++);
    chunk[offset] = sequence;
    chunk[offset + 1] = (long) gatewayId << 32 | Integer.toUnsignedLong(previousEntry);
  }

  private synchronized List<Commit> findCommits(int gatewayId, long sequence) {
    List<Commit> commits = new ArrayList<>();
    for (int entry = lastEntryByGroup.get(getGroup(gatewayId, sequence));
        entry >= 0;
        entry = (int) getWord(entry, 1)) {
      if (getWord(entry, 0) == sequence) {
        commits.add(Objects.requireNonNull(commitsByFirstEntry.floorEntry(entry)).getValue());
      }
    }
    return commits;
  }

  private static long getGroup(int gatewayId, long sequence) {
    return (long) gatewayId << 32 | Integer.toUnsignedLong((int) (sequence >>> GROUP_BITS));
  }

  private long getWord(int entry, int wordIndex) {
    return chunks.get(entry / CHUNK_ENTRY_COUNT)[2 * (entry % CHUNK_ENTRY_COUNT) + wordIndex];
  }
}
