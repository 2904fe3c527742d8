package org.zinnia.cli.transfer;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.client.EventFeed;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.receipt.Receipt;

/**
 * Reads the bank's final transfers above {@code startHeight} and up to {@code endHeight} from
 * several replicas at once. Each transfer has a proof, but the list's completeness has none.
 *
 * @param includesRejected whether the list also has the bank's own transfers that were not applied
 */
record ComparedScan(
    QueryClient client,
    boolean includesRejected,
    long startHeight,
    long endHeight,
    Consumer<String> printProgress) {
  /** {@code digest} is null after a failure. */
  private record Reading(int bank, @Nullable HashCode digest, String failure) {}

  /**
   * Returns the first {@code requiredCount} of {@code banks} whose replicas give the same list. The
   * last visitor from {@code visitorFactory} has then seen exactly that list, in log order.
   */
  List<Integer> visitTransfers(
      List<Integer> banks, int requiredCount, Supplier<Consumer<Receipt>> visitorFactory)
      throws InterruptedException {
    ListMultimap<HashCode, Integer> banksByDigest = ArrayListMultimap.create();
    List<Integer> agreeingBanks = List.of();
    HashCode agreedDigest = null;
    HashCode visitedDigest = null;
    String failure = "";
    for (int index = 0; agreeingBanks.size() < requiredCount; ) {
      int endIndex = index + requiredCount - agreeingBanks.size();
      if (endIndex > banks.size()) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "%d replicas must list the same transfers, and %d do; %s"
                .formatted(
                    requiredCount,
                    agreeingBanks.size(),
                    failure.isEmpty() ? "the others differ" : failure));
      }
      List<Reading> readings =
          readReplicas(
              banks.subList(index, endIndex), visitedDigest == null ? visitorFactory.get() : null);
      visitedDigest = visitedDigest == null ? readings.getFirst().digest : visitedDigest;
      for (Reading reading : readings) {
        failure = failure.isEmpty() ? reading.failure : failure;
        if (reading.digest != null) {
          banksByDigest.put(reading.digest, reading.bank);
          if (banksByDigest.get(reading.digest).size() > agreeingBanks.size()) {
            agreedDigest = reading.digest;
            agreeingBanks = List.copyOf(banksByDigest.get(reading.digest));
          }
        }
      }
      index = endIndex;
    }
    for (int index = 0; !Objects.equals(agreedDigest, visitedDigest); index++) {
      if (index == agreeingBanks.size()) {
        throw new CommandException(
            ExitCodes.UNAVAILABLE,
            "none of the replicas %s repeats its list of transfers".formatted(agreeingBanks));
      }
      visitedDigest = readReplica(agreeingBanks.get(index), visitorFactory.get()).digest;
    }
    return agreeingBanks;
  }

  private List<Reading> readReplicas(List<Integer> banks, @Nullable Consumer<Receipt> firstVisitor)
      throws InterruptedException {
    List<Callable<Reading>> tasks = new ArrayList<>();
    for (int bank : banks) {
      Consumer<Receipt> visitor = tasks.isEmpty() ? firstVisitor : null;
      tasks.add(() -> readReplica(bank, visitor));
    }
    List<Reading> readings = new ArrayList<>();
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Reading> reading : threads.invokeAll(tasks)) {
        if (reading.state() == Future.State.FAILED) {
          throw new CompletionException(reading.exceptionNow());
        }
        readings.add(reading.resultNow());
      }
    }
    return readings;
  }

  private EventFeed openFeed(QueryClient replica) {
    Wire.EventCursor cursor = Wire.EventCursor.newBuilder().setStartHeight(startHeight).build();
    return includesRejected ? replica.watchAttempts(cursor) : replica.watchEvents(cursor, false);
  }

  private Reading readReplica(int bank, @Nullable Consumer<Receipt> visitor)
      throws InterruptedException {
    Hasher hasher = Hashing.sha256().newHasher();
    try (FeedScan feed = new FeedScan(openFeed(client.atBank(bank)), startHeight)) {
      feed.visitTransfers(
          endHeight,
          visitor == null ? _ -> {} : printProgress,
          receipt -> {
            hasher
                .putLong(receipt.blockProof().header().height())
                .putBytes(receipt.content().encode());
            if (visitor != null) {
              visitor.accept(receipt);
            }
          });
      return new Reading(bank, hasher.hash(), "");
    } catch (UnavailableException | CommandException exception) {
      return new Reading(bank, null, String.valueOf(exception.getMessage()));
    }
  }
}
