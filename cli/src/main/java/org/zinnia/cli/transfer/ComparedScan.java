package org.zinnia.cli.transfer;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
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
  /**
   * Returns the first {@code requiredCount} of {@code banks} whose replicas give the same list. The
   * last visitor from {@code visitorFactory} has then seen exactly that list, in log order.
   */
  List<Integer> visitTransfers(
      List<Integer> banks, int requiredCount, Supplier<Consumer<Receipt>> visitorFactory)
      throws InterruptedException {
    AtomicReference<@Nullable HashCode> visitedDigest = new AtomicReference<>();
    Agreement<HashCode> agreement =
        Agreement.readReplicas(
            banks,
            requiredCount,
            "list the same transfers",
            (bank, isFirst) -> {
              if (!isFirst || visitedDigest.get() != null) {
                return readReplica(bank, null);
              }
              HashCode digest = readReplica(bank, visitorFactory.get());
              visitedDigest.set(digest);
              return digest;
            });
    if (agreement.value().equals(visitedDigest.get())) {
      return agreement.banks();
    }
    for (int bank : agreement.banks()) {
      try {
        if (agreement.value().equals(readReplica(bank, visitorFactory.get()))) {
          return agreement.banks();
        }
      } catch (UnavailableException | CommandException _) {
        // The next replica has given the same list.
      }
    }
    throw new CommandException(
        ExitCodes.UNAVAILABLE,
        "none of the replicas %s repeats its list of transfers".formatted(agreement.banks()));
  }

  private EventFeed openFeed(QueryClient replica) {
    Wire.EventCursor cursor = Wire.EventCursor.newBuilder().setStartHeight(startHeight).build();
    return includesRejected ? replica.watchAttempts(cursor) : replica.watchEvents(cursor, false);
  }

  private HashCode readReplica(int bank, @Nullable Consumer<Receipt> visitor)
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
      return hasher.hash();
    }
  }
}
