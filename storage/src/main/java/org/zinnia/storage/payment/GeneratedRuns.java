package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.storage.disk.Disk;
import org.zinnia.storage.disk.FaultInjector;

/**
 * Writes the payment index of a generated chain from its headers and computed keys, without reading
 * a block. The runs are those that a replica builds from the blocks.
 */
public final class GeneratedRuns {
  /** Computes keys. Any thread may call it. */
  @FunctionalInterface
  public interface KeyGenerator {
    /** Visits each key of {@code bank} and {@code kind} in those heights, in any order. */
    void visitKeys(
        int bank, PaymentKey.Kind kind, long firstHeight, long lastHeight, KeyVisitor visitor);
  }

  @FunctionalInterface
  public interface KeyVisitor {
    void visitKey(long high, long low, long height, int leafIndex);
  }

  /** The heights of one run. */
  public record Heights(long first, long last) {}

  private final RunFiles files;
  private final RunLayout layout;
  private final BlockSource headers;
  private final KeyGenerator generator;

  public GeneratedRuns(Path directory, BlockSource headers, KeyGenerator generator)
      throws IOException {
    this(directory, headers, generator, RunLayout.STANDARD);
  }

  GeneratedRuns(Path directory, BlockSource headers, KeyGenerator generator, RunLayout layout)
      throws IOException {
    Disk disk = new Disk(FaultInjector.NONE);
    disk.createDirectory(directory);
    files = new RunFiles(disk, directory, layout, Long.MAX_VALUE);
    this.layout = layout;
    this.headers = headers;
    this.generator = generator;
  }

  /** Returns the runs of an index from {@code firstHeight} to {@code lastHeight}, oldest first. */
  public List<Heights> planRuns(long firstHeight, long lastHeight) {
    List<Heights> runs = new ArrayList<>();
    long endOffset = readRange(lastHeight).endOffset();
    for (long height = firstHeight; height <= lastHeight; height = runs.getLast().last() + 1) {
      long limitOffset = layout.findRunLimit(readRange(height).firstOffset(), endOffset);
      long last = height;
      for (long limit = lastHeight + 1; limit - last > 1; ) {
        long middle = (last + limit) >>> 1;
        if (readRange(middle).firstOffset() < limitOffset) {
          last = middle;
        } else {
          limit = middle;
        }
      }
      runs.add(new Heights(height, last));
    }
    return runs;
  }

  /** Writes a durable run and its filter, and returns its key count. Any thread may call it. */
  public long writeRun(Heights heights) throws IOException {
    BlockRange range = readRange(heights.first).withEnd(readRange(heights.last));
    KeyList keys = new KeyList(0);
    long maximumKeyCount = 2 * (range.endOffset() - range.firstOffset());
    Run run =
        files.writeRun(
            range,
            maximumKeyCount,
            writer -> {
              for (int bank = 0; bank < Ids.MAXIMUM_BANK_COUNT; bank++) {
                for (PaymentKey.Kind kind : PaymentKey.Kind.values()) {
                  int namespace = KeyList.createNamespace(bank, kind);
                  keys.clear();
                  generator.visitKeys(
                      bank,
                      kind,
                      heights.first,
                      heights.last,
                      (high, low, height, leafIndex) ->
                          keys.addKey(
                              namespace, high, low, height << KeyList.LEAF_BITS | leafIndex));
                  writer.appendUnsortedKeys(keys);
                }
              }
            });
    run.close();
    return run.getKeyCount();
  }

  private BlockRange readRange(long height) {
    BlockId id = Objects.requireNonNull(headers.getCommittedId(height));
    return BlockRange.of(id, headers.requireHeader(id));
  }
}
