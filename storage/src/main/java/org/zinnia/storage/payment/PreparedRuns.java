package org.zinnia.storage.payment;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockId;

/**
 * The runs of a branch that is not committed yet, written while a fork's winner arrives. Its commit
 * then builds no table: each block only extends the part that its run has in the index.
 */
final class PreparedRuns {
  private static final Logger LOGGER = LoggerFactory.getLogger(PreparedRuns.class);

  /** The log must keep this many times the space of the keys. */
  private static final int FREE_BYTES_PER_KEY = 64 * 24;

  private record Prepared(Run run, List<BlockId> ids) {
    boolean hasBlock(BlockId id) {
      long index = id.height() - ids.getFirst().height();
      return index >= 0 && index < ids.size() && ids.get((int) index).equals(id);
    }
  }

  /** The blocks of an incomplete cell. */
  private record Cell(BlockRange range, List<BlockId> ids, KeyList keys) {}

  private final RunFiles files;
  private final RunLayout layout;
  private final IndexState state;
  private final Consumer<Runnable> writer;
  private final ConcurrentNavigableMap<Long, Prepared> runsByHeight = new ConcurrentSkipListMap<>();
  private @Nullable Cell cell;

  /** The run that has the chain's tip. Only the chain's writer uses it. */
  private @Nullable Prepared active;

  /** {@code writer} runs a task in the background, once the log is durable. */
  PreparedRuns(RunFiles files, ChainScanner scanner, Consumer<Runnable> writer) {
    this.files = files;
    this.writer = writer;
    layout = scanner.layout();
    state = scanner.state();
  }

  /** Any thread. It can wait until earlier runs are written. */
  synchronized void addBlock(BlockId id, FullBlock block) {
    BlockRange range = BlockRange.of(id, block.getHeader());
    Cell next =
        cell != null && cell.range.lastId().equals(block.getHeader().getParentId())
            ? new Cell(cell.range.withEnd(range), cell.ids, cell.keys)
            : new Cell(range, new ArrayList<>(), new KeyList(0));
    next.ids.add(id);
    next.keys.addBlock(block);
    cell = layout.isTableFull(next.range) ? null : next;
    if (cell == null) {
      writer.accept(() -> writeRun(next));
    }
  }

  /**
   * Indexes a block that the chain has committed, and returns false if no run has it.
   *
   * @param beforeRun is called before the first block of a run
   */
  boolean tryCommitBlock(BlockId id, BlockRange range, Runnable beforeRun) {
    if (active != null && active.hasBlock(id) && state.tryExtendRun(active.run, range)) {
      return true;
    }
    active = null;
    for (Map.Entry<Long, Prepared> first = runsByHeight.firstEntry();
        first != null && first.getKey() <= id.height();
        first = runsByHeight.firstEntry()) {
      Prepared prepared = first.getValue();
      if (!runsByHeight.remove(first.getKey(), prepared)) {
        continue;
      }
      if (active == null && prepared.ids.getFirst().equals(id)) {
        beforeRun.run();
        state.addRun(prepared.run, range);
        active = prepared;
      } else {
        state.retireIfUnused(prepared.run);
      }
    }
    return active != null;
  }

  /** Call it after the background threads have ended. */
  void deleteRuns() {
    runsByHeight.values().forEach(prepared -> files.deleteRun(prepared.run));
    runsByHeight.clear();
  }

  /** The commit of those blocks builds a table if this fails. */
  private void writeRun(Cell complete) {
    try {
      long freeBytes = files.getDisk().getFreeBytes(files.getDirectory());
      if (freeBytes >= (long) FREE_BYTES_PER_KEY * complete.keys.getSize()) {
        Prepared replaced =
            runsByHeight.put(
                complete.range.firstHeight(),
                new Prepared(files.writeRun(complete.range, complete.keys), complete.ids));
        if (replaced != null) {
          state.retireIfUnused(replaced.run);
        }
      }
    } catch (IOException | UncheckedIOException exception) {
      LOGGER.warn("cannot prepare a run of the payment index: {}", exception.toString());
    }
  }
}
