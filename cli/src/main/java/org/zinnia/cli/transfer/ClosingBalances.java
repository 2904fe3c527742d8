package org.zinnia.cli.transfer;

import com.google.common.collect.Streams;
import com.google.common.primitives.ImmutableLongArray;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.zinnia.client.QueryClient;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.AccountProof;
import org.zinnia.protocol.receipt.PastAccounts;

/**
 * Finds the balances of a statement's accounts after a past block. For each replica, it computes
 * them back from the next checkpoint whose accounts that replica has kept, or else from the proven
 * ones. The replicas may have kept different checkpoints, and must agree only on the result.
 */
final class ClosingBalances {
  /**
   * {@code balances} are in the order of the accounts.
   *
   * @param isFromProof whether they follow from the proven balances and a replica's transfers
   */
  record Result(ImmutableLongArray balances, boolean isFromProof) {}

  private static final int PAGE_SIZE = AccountProof.Page.SIZE;

  private final long[] accountIds;
  private final long[] provenBalances;
  private final long provenHeight;
  private final long closingHeight;

  /**
   * {@code proofs} are of one bank, by ascending id, and of the checkpoint at {@code provenHeight}.
   */
  ClosingBalances(Iterable<AccountProof> proofs, long provenHeight, long closingHeight) {
    accountIds = Streams.stream(proofs).mapToLong(AccountProof::accountId).toArray();
    provenBalances = Streams.stream(proofs).mapToLong(AccountProof::getBalance).toArray();
    this.provenHeight = provenHeight;
    this.closingHeight = closingHeight;
  }

  Result readBalances(
      QueryClient client, List<Integer> banks, int requiredCount, Consumer<String> printProgress)
      throws InterruptedException {
    if (closingHeight == provenHeight || accountIds.length == 0) {
      return new Result(ImmutableLongArray.copyOf(provenBalances), true);
    }
    Set<Integer> proofBanks = ConcurrentHashMap.newKeySet();
    Agreement<ImmutableLongArray> agreement =
        Agreement.readReplicas(
            banks,
            requiredCount,
            "give the same closing balances",
            (bank, isFirst) -> {
              QueryClient replica = client.atBank(bank);
              long[] balances = new long[accountIds.length];
              long height = readPastBalances(replica, balances);
              if (height < 0) {
                proofBanks.add(bank);
                balances = provenBalances.clone();
                height = provenHeight;
              }
              undoTransfers(replica, balances, height, isFirst ? printProgress : _ -> {});
              return ImmutableLongArray.copyOf(balances);
            });
    return new Result(agreement.value(), agreement.banks().stream().anyMatch(proofBanks::contains));
  }

  /**
   * Fills {@code balances} and returns their height, or -1 if the replica has none before the
   * proven ones. An account that was opened later keeps 0.
   */
  private long readPastBalances(QueryClient replica, long[] balances) {
    long height = -1;
    for (int index = 0; index < accountIds.length; ) {
      long startId = accountIds[index] & -PAGE_SIZE;
      int pageLimit = accountIds.length == 1 ? 1 : PastAccounts.MAXIMUM_PAGE_COUNT;
      PastAccounts accounts;
      try {
        accounts =
            replica.findPastAccounts(
                Math.max(height, closingHeight), Ids.getAccountIndex(startId), pageLimit);
      } catch (UnavailableException | InvalidDataException _) {
        return -1;
      }
      if (accounts == null
          || accounts.height() >= provenHeight
          || (height >= 0 && accounts.height() != height)) {
        return -1;
      }
      height = accounts.height();
      for (AccountProof.Page page : accounts.pages()) {
        for (;
            index < accountIds.length && accountIds[index] - PAGE_SIZE < page.firstAccountId();
            index++) {
          long slot = accountIds[index] - page.firstAccountId();
          balances[index] = slot < 0 ? 0 : page.balances()[(int) slot];
        }
      }
      if (accounts.pages().size() < pageLimit) {
        break;
      }
    }
    return height;
  }

  /** A sum can wrap around, but each result is exact because a balance fits in a long. */
  private void undoTransfers(
      QueryClient replica, long[] balances, long height, Consumer<String> printProgress)
      throws InterruptedException {
    Wire.EventCursor cursor = Wire.EventCursor.newBuilder().setStartHeight(closingHeight).build();
    try (FeedScan feed = new FeedScan(replica.watchEvents(cursor, false), closingHeight)) {
      feed.visitTransfers(
          height,
          printProgress,
          receipt -> {
            if (receipt.content().operation() instanceof Operation.Transfer transfer) {
              addAmount(balances, transfer.debitAccount(), transfer.amount());
              addAmount(balances, transfer.creditAccount(), -transfer.amount());
            }
          });
    }
  }

  private void addAmount(long[] balances, long accountId, long amount) {
    int index = Arrays.binarySearch(accountIds, accountId);
    if (index >= 0) {
      balances[index] += amount;
    }
  }
}
