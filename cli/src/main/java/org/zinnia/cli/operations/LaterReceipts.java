package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/** A backup's accounts, with the effects of the verified receipts of higher blocks. */
final class LaterReceipts {
  private record EntryId(int gatewayId, long sequence) {}

  private final LedgerSnapshot state;
  private final BlockHeader backupTip;
  private final NavigableMap<Long, BlockHeader> headers = new TreeMap<>();
  private final Map<EntryId, Long> entryHeights = new HashMap<>();
  private final Map<Long, Long> balanceChanges = new TreeMap<>();
  private final Map<Long, Account> openedAccounts = new TreeMap<>();

  /**
   * The highest that a bank has approved since the backup. It bounds a debt, but is not exported.
   */
  private final Map<Long, Long> creditLimits = new HashMap<>();

  /** {@code state} is that after the block {@code backupTip}. */
  LaterReceipts(LedgerSnapshot state, BlockHeader backupTip) {
    this.state = state;
    this.backupTip = backupTip;
    headers.put(backupTip.height(), backupTip);
  }

  /** Reads each of {@code paths}, or every JSON file below it. A receipt may occur repeatedly. */
  void addFiles(List<Path> paths, EpochHistory backupHistory) throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path path : paths) {
      try (Stream<Path> tree = Files.walk(path)) {
        tree.filter(Files::isRegularFile)
            .filter(file -> file.equals(path) || file.toString().endsWith(".json"))
            .sorted()
            .forEach(files::add);
      }
    }
    // An epoch record in any file can displace the receipt of another.
    EpochHistory history = backupHistory;
    for (Path file : files) {
      history = history.mergeRecords(Documents.read(file, ReceiptDocument.class).epochRecords());
    }
    requireSurvivingBackup(history, backupHistory.getEpoch());
    for (Path file : files) {
      ReceiptDocument document = Documents.read(file, ReceiptDocument.class);
      try {
        Documents.requireChain(document.chainId(), history);
        addReceipt(document.receipt(), document.receipt().verify(history));
      } catch (InvalidDataException exception) {
        throw new InvalidDataException(file + ": " + exception.getMessage());
      }
    }
    balanceChanges.keySet().forEach(this::requireCoveredAccount);
  }

  Stream<Account> streamAccounts() {
    return Stream.concat(state.streamAccounts(), openedAccounts.values().stream())
        .map(this::applyChange);
  }

  /** Returns the highest block of a receipt, or the backup's tip. */
  BlockHeader getHighestHeader() {
    return headers.lastEntry().getValue();
  }

  int getReceiptCount() {
    return entryHeights.size();
  }

  /** Returns how many entries up to {@link #getHighestHeader} have no receipt. */
  long countMissingEntries() {
    return getHighestHeader().entryCount() - backupTip.entryCount() - getReceiptCount();
  }

  private void requireSurvivingBackup(EpochHistory history, int backupEpoch) {
    if (history.getEpoch() > backupEpoch) {
      Decision decision = history.getRecords().get(backupEpoch).decision();
      long keptHeight =
          decision.displaced().stream()
              .filter(DisplacedSegment::isCommitted)
              .mapToLong(DisplacedSegment::forkHeight)
              .reduce(decision.findAttestedHeight(), Math::min);
      InvalidDataException.require(
          backupTip.height() <= keptHeight,
          "epoch %d has closed, and its recovery may have displaced the backup's blocks above height %d; use an older backup",
          backupEpoch,
          keptHeight);
    }
  }

  private void addReceipt(Receipt receipt, BlockVerdict verdict) {
    BlockHeader header = receipt.blockProof().header();
    if (header.height() <= backupTip.height()) {
      return;
    }
    InvalidDataException.require(
        verdict != BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH,
        "nothing shows that the block at height %d survived the end of epoch %d; remove the file, or use a later receipt of that entry",
        header.height(),
        receipt.getEpoch());
    BlockHeader known = headers.putIfAbsent(header.height(), header);
    Long knownHeight =
        entryHeights.putIfAbsent(
            new EntryId(receipt.content().gatewayId(), receipt.content().sequence()),
            header.height());
    InvalidDataException.require(
        (known == null || known.equals(header))
            && (knownHeight == null || knownHeight == header.height()),
        "the block at height %d contradicts another receipt, so the log has forked; use only the receipts of one branch",
        header.height());
    if (knownHeight == null && receipt.outcome() == Outcome.APPLIED) {
      applyOperation(receipt.content().operation());
    }
  }

  private void applyOperation(Operation operation) {
    if (operation instanceof Operation.Transfer transfer) {
      balanceChanges.merge(transfer.debitAccount(), -transfer.amount(), Math::addExact);
      balanceChanges.merge(transfer.creditAccount(), transfer.amount(), Math::addExact);
    } else if (operation instanceof Operation.OpenAccount(long accountId, int currency)) {
      openedAccounts.put(accountId, new Account(accountId, currency, 0, 0));
    } else if (operation instanceof Operation.ApproveCreditLimit approval) {
      creditLimits.merge(approval.accountId(), approval.creditLimit(), Math::max);
    }
  }

  private void requireCoveredAccount(long accountId) {
    Account account = openedAccounts.getOrDefault(accountId, state.getAccount(accountId));
    if (account == null) {
      throw new InvalidDataException(
          "a receipt names account %s, which neither the backup nor a receipt opens"
              .formatted(Ids.formatAccountId(accountId)));
    }
    long balance = applyChange(account).balance();
    // A lowered credit limit can have left the backup's balance below it.
    InvalidDataException.require(
        balance
            >= Math.min(
                account.balance(),
                -Math.max(account.creditLimit(), creditLimits.getOrDefault(accountId, 0L))),
        "account %s would have the balance %d, below its credit limit; the receipt of a credit to it is missing",
        Ids.formatAccountId(accountId),
        balance);
  }

  private Account applyChange(Account account) {
    return new Account(
        account.accountId(),
        account.currency(),
        Math.addExact(account.balance(), balanceChanges.getOrDefault(account.accountId(), 0L)),
        account.creditLimit());
  }
}
