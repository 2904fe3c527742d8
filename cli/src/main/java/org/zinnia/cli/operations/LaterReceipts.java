package org.zinnia.cli.operations;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.consortium.SignedFiles;
import org.zinnia.consensus.api.Branch;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.history.receipt.EntryLocator;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.receipt.Receipt;

/** Verifies the receipts of blocks above a backup, and applies each entry once to its accounts. */
final class LaterReceipts {
  private final StoredChain chain;
  private final EpochHistory history;
  private final LedgerSnapshot state;
  private final BlockHeader backupTip;
  private final LaterAccounts accounts;
  private final NavigableMap<Long, BlockHeader> headers = new TreeMap<>();

  /** The block of each use of a key. A payment id is unique only within the retention. */
  private final SetMultimap<EntryKey, BlockHeader> uses = HashMultimap.create();

  private final Map<Path, Receipt> unprovenReceipts = new LinkedHashMap<>();

  private LaterReceipts(StoredChain chain, EpochHistory history) {
    this.chain = chain;
    this.history = history;
    state = chain.computeNewestState();
    backupTip = chain.readCommittedBlock(state.getHeight()).getHeader();
    accounts = new LaterAccounts(state, history);
    headers.put(backupTip.height(), backupTip);
  }

  /**
   * A receipt may occur repeatedly.
   *
   * @param confirmedFiles receipts of entries that their senders accept as executed
   * @param isBackupConfirmed whether the banks accept the backup without a seated signer
   */
  static LaterReceipts applyFiles(
      StoredChain chain, List<Path> files, List<Path> confirmedFiles, boolean isBackupConfirmed)
      throws IOException {
    // An epoch record in any file can displace the receipt of another.
    EpochHistory history = chain.newestHistory();
    for (Path file : Stream.concat(confirmedFiles.stream(), files.stream()).toList()) {
      ReceiptDocument document = Documents.read(file, ReceiptDocument.class);
      EpochHistory known = history;
      history =
          SignedFiles.verifyFile(
              file,
              () -> {
                Documents.requireChain(document.chainId(), known);
                return document.mergeEpochs(known);
              });
    }
    LaterReceipts receipts = new LaterReceipts(chain, history);
    receipts.requireSurvivingBackup(isBackupConfirmed);
    receipts.addFiles(confirmedFiles, true);
    receipts.addFiles(files, false);
    receipts.unprovenReceipts.forEach(receipts::requireOtherReceipt);
    receipts.accounts.resolveAccounts(receipts.countMissingEntries() > 0);
    return receipts;
  }

  EpochHistory getHistory() {
    return history;
  }

  LaterAccounts getAccounts() {
    return accounts;
  }

  BlockHeader getBackupTip() {
    return backupTip;
  }

  /** Returns the highest block of a receipt, or the backup's tip. */
  BlockHeader getHighestHeader() {
    return headers.lastEntry().getValue();
  }

  int getReceiptCount() {
    return uses.size();
  }

  /** Returns how many entries up to {@link #getHighestHeader} have no receipt. */
  long countMissingEntries() {
    return getHighestHeader().entryCount() - backupTip.entryCount() - getReceiptCount();
  }

  private void requireSurvivingBackup(boolean isConfirmed) {
    int epoch = chain.history().getEpoch();
    boolean isClosed = epoch < history.getEpoch();
    if (backupTip.equals(history.getStartHeader(epoch))
        || (isClosed && backupTip.equals(history.getStartHeader(epoch + 1)))) {
      return;
    }
    List<Certificate> certificates = chain.listVerifiedCertificates(backupTip);
    InvalidDataException.require(
        backupTip.epoch() == epoch && !certificates.isEmpty(),
        "the backup's block at height %d has no certificate of epoch %d",
        backupTip.height(),
        epoch);
    if (isClosed) {
      InvalidDataException.require(
          ClosedEpochBlocks.isKept(history.getRecords().get(epoch), backupTip.computeId()),
          "epoch %d has closed, and its recovery may have displaced the backup's block at height %d; use an older backup",
          epoch,
          backupTip.height());
      InvalidDataException.require(
          isConfirmed || certificates.stream().anyMatch(history::hasHonestSigner),
          "retired keys of epoch %d could have forged the backup's block at height %d; use a backup of a later epoch, or add --confirmed-backup if every bank accepts this one as authentic",
          epoch,
          backupTip.height());
    }
  }

  private void addFiles(List<Path> files, boolean isConfirmed) throws IOException {
    for (Path file : files) {
      Receipt receipt = Documents.read(file, ReceiptDocument.class).receipt();
      if (!SignedFiles.verifyFile(file, () -> addReceipt(receipt, isConfirmed))) {
        unprovenReceipts.put(file, receipt);
      }
    }
  }

  /** Returns false if the receipt's block may not be in the history. */
  private boolean addReceipt(Receipt receipt, boolean isConfirmed) {
    BlockProof proof = receipt.blockProof();
    BlockHeader header = proof.header();
    boolean isClosed = receipt.verify(history) == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH;
    // The backup has the result of that epoch's recovery, whatever became of the entry.
    if (header.epoch() < chain.history().getEpoch()
        || header.height() < chain.store().getLowestHeight()
        || (header.height() <= backupTip.height()
            && Branch.isCommitted(chain.store(), header.computeId()))) {
      return true;
    }
    if (isClosed
        && (isConfirmed
            ? ClosedEpochBlocks.isDisplaced(
                history.getRecords().get(receipt.getEpoch()), header.computeId())
            : !ClosedEpochBlocks.isKept(history, proof))) {
      return false;
    }
    EntryKey key = receipt.content().getKey();
    InvalidDataException.require(
        header.height() > backupTip.height() && !isUsedInBackup(key, header),
        "the block at height %d contradicts the backup, so the log has forked; use the backup and receipts of one branch",
        header.height());
    Map.Entry<Long, BlockHeader> higher = headers.higherEntry(header.height());
    InvalidDataException.require(
        canExtend(headers.floorEntry(header.height()).getValue(), header)
            && (higher == null || canExtend(header, higher.getValue()))
            && uses.get(key).stream()
                .allMatch(use -> use.equals(header) || areSeparateUses(key, use, header)),
        "the block at height %d contradicts another receipt or the backup, so the log has forked; use only the receipts of one branch",
        header.height());
    headers.put(header.height(), header);
    if (uses.put(key, header) && receipt.outcome() == Outcome.APPLIED) {
      accounts.applyEntry(receipt, isConfirmed);
    }
    return true;
  }

  /** Returns whether the ledger can have forgotten {@code key} between the two blocks. */
  private static boolean areSeparateUses(EntryKey key, BlockHeader first, BlockHeader second) {
    return !key.id().isSequence()
        && (first.height() <= second.getHorizon().height()
            || second.height() <= first.getHorizon().height());
  }

  /** Ignores the uses that the ledger can have forgotten at {@code later}. */
  private boolean isUsedInBackup(EntryKey key, BlockHeader later) {
    if (key.id().isSequence()) {
      GatewayState sender = state.getGateway(key.owner());
      return sender != null && sender.isUsed(key.id().getSequence());
    }
    long forgottenHeight = Math.max(state.getForgottenHeight(), later.getHorizon().height());
    if (forgottenHeight >= backupTip.height()) {
      return false;
    }
    return switch (new EntryLocator(chain.store())
        .readEntryHeight(key, forgottenHeight + 1, backupTip.height())) {
      case StoreRead.Present<Long> _ -> true;
      case StoreRead.Absent<Long> _ -> false;
      case StoreRead.Unavailable<Long>(_, String description) ->
          throw new CommandException(
              ExitCodes.UNAVAILABLE,
              "the backup cannot show whether payment id %s is used: %s"
                  .formatted(key, description));
    };
  }

  private static boolean canExtend(BlockHeader lower, BlockHeader higher) {
    if (lower.height() == higher.height()) {
      return lower.equals(higher);
    }
    return lower.height() + 1 == higher.height()
        ? higher.getParentId().equals(lower.computeId())
        : lower.entryCount() <= higher.entryCount() - higher.resultCount();
  }

  /** A replay repeats displaced entries of any age. */
  private static boolean isReplayOf(BlockHeader replay, BlockHeader displaced) {
    return replay.hasFlag(BlockHeader.REPLAY) && replay.epoch() == displaced.epoch() + 1;
  }

  private void requireOtherReceipt(Path file, Receipt receipt) {
    BlockHeader header = receipt.blockProof().header();
    BlockId id = header.computeId();
    EntryKey key = receipt.content().getKey();
    InvalidDataException.require(
        uses.get(key).stream()
            .anyMatch(use -> isReplayOf(use, header) || !areSeparateUses(key, use, header)),
        "%s: nothing shows that the block at height %d survived the end of epoch %d. %s",
        file,
        id.height(),
        receipt.getEpoch(),
        ClosedEpochBlocks.isDisplaced(history.getRecords().get(receipt.getEpoch()), id)
            ? "It is displaced: add a later receipt of that entry, or remove the file"
            : "Add a later receipt of that entry, or name the file with --confirmed-receipts if its sender accepts it as executed");
  }
}
