package org.zinnia.testbed.record;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.entry.Outcome;

/**
 * A block with the entries that it did not skip. An export lists the displaced blocks first, then
 * the committed chain in order.
 *
 * @param evidenceBytes the stored size of the header and its certificate
 * @param signedEntryCount its entries in signed groups, skipped ones included
 */
public record ExportedBlock(
    BlockHeader header,
    boolean isDisplaced,
    int evidenceBytes,
    int signedEntryCount,
    int groupCount,
    List<Result> results) {
  private static final String FORMAT = "zinnia-block-export-4";
  private static final Outcome[] OUTCOMES = Outcome.values();

  /**
   * Numbers are testbed numbers; {@code gateway} is that of the order, or -1 unless this is an
   * order's transfer or cancel.
   *
   * @param origin the replica that accepted the entry from its gateway
   */
  public record Result(
      int gateway,
      long orderNumber,
      int debitAccount,
      int creditAccount,
      long amount,
      Outcome outcome,
      int origin) {}

  public ExportedBlock withResults(List<Result> otherResults) {
    return new ExportedBlock(
        header, isDisplaced, evidenceBytes, signedEntryCount, groupCount, otherResults);
  }

  /** Another thread decodes each block while {@code consumer} has the previous one. */
  public static void readFile(Path file, Consumer<ExportedBlock> consumer) throws IOException {
    try (VarintInput input = new VarintInput(file, FORMAT);
        ExecutorService decoder = Executors.newSingleThreadExecutor()) {
      OrderNumbers numbers = new OrderNumbers();
      Callable<Optional<ExportedBlock>> readNext =
          () -> input.hasRemaining() ? Optional.of(read(input, numbers)) : Optional.empty();
      for (Optional<ExportedBlock> block = awaitBlock(decoder.submit(readNext));
          block.isPresent(); ) {
        Future<Optional<ExportedBlock>> next = decoder.submit(readNext);
        consumer.accept(block.get());
        block = awaitBlock(next);
      }
    }
  }

  private static Optional<ExportedBlock> awaitBlock(Future<Optional<ExportedBlock>> block)
      throws IOException {
    try {
      return Uninterruptibles.getUninterruptibly(block);
    } catch (ExecutionException exception) {
      Throwables.throwIfUnchecked(Objects.requireNonNull(exception.getCause()));
      throw new IOException(exception.getCause());
    }
  }

  public static void writeFile(Path file, Stream<ExportedBlock> blocks) throws IOException {
    try (VarintOutput output = new VarintOutput(file, FORMAT)) {
      OrderNumbers numbers = new OrderNumbers();
      blocks.forEachOrdered(block -> block.write(output, numbers));
    }
  }

  private static ExportedBlock read(VarintInput input, OrderNumbers numbers) throws IOException {
    BlockHeader header = input.readValue(BlockHeader::read);
    boolean isDisplaced = input.readBoolean();
    int evidenceBytes = input.readInt();
    int signedEntryCount = input.readInt();
    int groupCount = input.readInt();
    int resultCount = input.readIndex(EntryPayload.MAXIMUM_ENTRY_COUNT + 1);
    List<Result> results = new ArrayList<>(resultCount);
    for (int index = 0; index < resultCount; index++) {
      int gateway = input.readInt();
      results.add(
          new Result(
              gateway,
              numbers.decodeNumber(gateway, input.readNumber()),
              input.readInt(),
              input.readInt(),
              input.readNumber(),
              input.readEnum(OUTCOMES),
              input.readInt()));
    }
    return new ExportedBlock(
        header, isDisplaced, evidenceBytes, signedEntryCount, groupCount, results);
  }

  private void write(VarintOutput output, OrderNumbers numbers) {
    output
        .writeValue(header)
        .writeBoolean(isDisplaced)
        .writeNumber(evidenceBytes)
        .writeNumber(signedEntryCount)
        .writeNumber(groupCount)
        .writeNumber(results.size());
    for (Result result : results) {
      output
          .writeNumber(result.gateway)
          .writeNumber(numbers.encodeNumber(result.gateway, result.orderNumber))
          .writeNumber(result.debitAccount)
          .writeNumber(result.creditAccount)
          .writeNumber(result.amount)
          .writeNumber(result.outcome.ordinal())
          .writeNumber(result.origin);
    }
  }
}
