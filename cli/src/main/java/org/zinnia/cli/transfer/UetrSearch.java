package org.zinnia.cli.transfer;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.option.CallerOptions;
import org.zinnia.cli.payment.PaymentResult;
import org.zinnia.cli.payment.PaymentRun;
import org.zinnia.cli.transfer.TimeOverlap.HeightRange;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Finds the UETRs of a message that any gateway of the bank has paid. Not every payment has a
 * reservation, and the log has no index of references, so the search covers only the blocks since
 * the message's {@code creationTime}.
 *
 * @param searchedHeight the final height of the last complete search, or -1
 */
record UetrSearch(
    ClientRuntime runtime,
    QueryClient client,
    CallerOptions caller,
    Instant creationTime,
    AtomicLong searchedHeight,
    Consumer<String> printProgress)
    implements PaymentRun.LogSearch {
  /** Covers the difference between the clock of the message's author and block time. */
  private static final Duration CLOCK_TOLERANCE = Duration.ofMinutes(1);

  @Override
  public Map<UUID, PaymentResult.Cause> findRefusedUetrs(Set<UUID> uetrs)
      throws InterruptedException {
    int bank = Ids.getGatewayBank(caller.getGatewayId());
    Map<UUID, PaymentResult.Cause> causes = new HashMap<>();
    try {
      visitTransfers(
          receipt -> {
            if (receipt.content().operation() instanceof Operation.Transfer transfer
                && Ids.getAccountBank(transfer.debitAccount()) == bank
                && uetrs.contains(transfer.reference())) {
              causes.put(transfer.reference(), PaymentResult.Cause.DUPLICATE_UETR);
            }
          });
      return causes;
    } catch (UnavailableException | CommandException | InvalidDataException exception) {
      printProgress.accept(
          "No new UETR was sent, because the log cannot be searched from CreDtTm %s: %s"
              .formatted(creationTime, exception.getMessage()));
      return Maps.asMap(uetrs, _ -> PaymentResult.Cause.UNCHECKED_UETR);
    }
  }

  /** {@code visitor} can see a transfer twice. */
  private void visitTransfers(Consumer<Receipt> visitor) throws InterruptedException {
    long finalHeight = client.findFinalHeight();
    for (HeightRange heights : listUnsearchedRanges(finalHeight)) {
      new ComparedScan(client, heights.startHeight(), heights.endHeight(), printProgress)
          .visitTransfers(
              caller.listReplicas(runtime), caller.countRequiredReplicas(runtime), () -> visitor);
    }
    searchedHeight.set(finalHeight);
  }

  private List<HeightRange> listUnsearchedRanges(long finalHeight) {
    if (searchedHeight.get() >= 0) {
      return finalHeight > searchedHeight.get()
          ? List.of(new HeightRange(searchedHeight.get(), finalHeight))
          : List.of();
    }
    Instant start = Comparators.min(creationTime, Instant.now()).minus(CLOCK_TOLERANCE);
    BlockHeader first = client.findFinalHeader(start);
    TimeOverlap overlap = TimeOverlap.create(runtime, client, start.toEpochMilli(), Long.MAX_VALUE);
    // The answer that there is no such block has no proof, so proven headers decide then.
    return first == null
        ? overlap.listEpochRanges(finalHeight)
        : overlap.listCoveringRanges(new HeightRange(first.height() - 1, finalHeight), finalHeight);
  }
}
