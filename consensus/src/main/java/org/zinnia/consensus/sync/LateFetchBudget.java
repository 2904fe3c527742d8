package org.zinnia.consensus.sync;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.protocol.chain.BlockId;

/**
 * Limits what a replica fetches under the certificates of closed epochs, whose keys can invent any
 * number of blocks. All certificates share one account. Beyond it, each party that presents a
 * receipt has its own, so no other party can keep that receipt's branch from being fetched. Each
 * start and each epoch has new accounts.
 */
final class LateFetchBudget {
  /** About twice a branch of ten minutes at 60,000 entries a second. */
  private static final long SHARED_BYTES = 8L << 30;

  private static final long PRESENTER_BYTES = 1L << 30;

  /** This charge limits the headers in memory to 16,384 for each GiB. */
  private static final long HEADER_BYTES = 64 << 10;

  private static final class Account {
    long remainingBytes;

    /** The block of the certificate that the account's presenter has presented last. */
    @Nullable BlockId tip;

    Account(long remainingBytes) {
      this.remainingBytes = remainingBytes;
    }
  }

  private final Account shared = new Account(SHARED_BYTES);
  private final Map<Integer, Account> presenterAccounts = new HashMap<>();
  private final Map<BlockId, Account> headerRequestAccounts = new BoundedMap<>(1_024);
  private final Map<BlockId, Account> unstoredBlockAccounts = new HashMap<>();

  void setPresentedTip(int presenter, BlockId tip) {
    presenterAccounts.computeIfAbsent(presenter, _ -> new Account(PRESENTER_BYTES)).tip = tip;
  }

  /** Returns whether an account can pay for the download of {@code tip}. */
  boolean admitsDownload(BlockId tip) {
    return findAccount(tip).remainingBytes > 0;
  }

  /** Makes the download of {@code tip} pay for the headers from {@code firstId} down. */
  void assignHeaderRequest(BlockId tip, BlockId firstId) {
    headerRequestAccounts.put(firstId, findAccount(tip));
  }

  /** Makes the download of {@code tip} pay for the blocks {@code ids}. */
  void assignBlocks(BlockId tip, List<BlockId> ids) {
    Account account = findAccount(tip);
    ids.forEach(id -> unstoredBlockAccounts.replace(id, account));
  }

  /** Returns whether the block is not stored, and only a closed epoch's certificate leads to it. */
  boolean isCharged(BlockId id) {
    return unstoredBlockAccounts.containsKey(id);
  }

  /** The replica needs the blocks {@code ids} whatever a closed epoch's certificate says. */
  void exemptBlocks(List<BlockId> ids) {
    if (!unstoredBlockAccounts.isEmpty()) {
      ids.forEach(unstoredBlockAccounts::remove);
    }
  }

  void renewBudget() {
    shared.remainingBytes = SHARED_BYTES;
    presenterAccounts.values().forEach(account -> account.remainingBytes = PRESENTER_BYTES);
  }

  /** {@code firstId} is the highest block of the request that returned the header of {@code id}. */
  void chargeHeader(BlockId firstId, BlockId id) {
    Account account = headerRequestAccounts.getOrDefault(firstId, shared);
    account.remainingBytes -=
        unstoredBlockAccounts.putIfAbsent(id, account) == null ? HEADER_BYTES : 0;
  }

  /** Only a block whose header was charged costs anything. */
  void chargeBlock(BlockId id, long byteCount) {
    Account account = unstoredBlockAccounts.remove(id);
    if (account != null) {
      account.remainingBytes -= byteCount;
    }
  }

  private Account findAccount(BlockId tip) {
    return shared.remainingBytes > 0
        ? shared
        : presenterAccounts.values().stream()
            .filter(account -> tip.equals(account.tip) && account.remainingBytes > 0)
            .findFirst()
            .orElse(shared);
  }
}
