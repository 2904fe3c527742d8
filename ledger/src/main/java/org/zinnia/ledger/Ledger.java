package org.zinnia.ledger;

import java.util.Collections;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.BatchLookup;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.PaymentIndex;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.ledger.execution.AdminExecutor;
import org.zinnia.ledger.execution.BlockContext;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.execution.BlockVerdicts;
import org.zinnia.ledger.execution.PaymentExecutor;
import org.zinnia.ledger.legacy.LegacyExecutor;
import org.zinnia.ledger.payments.KeyReservation;
import org.zinnia.ledger.payments.PaymentHistory;
import org.zinnia.ledger.payments.PaymentVerdicts;
import org.zinnia.ledger.payments.RecentKeys;
import org.zinnia.ledger.payments.WinnerHits;
import org.zinnia.ledger.replay.DisplacedBlocks;
import org.zinnia.ledger.replay.ReplayBlock;
import org.zinnia.ledger.replay.ReplayIndex;
import org.zinnia.ledger.replay.ReplayQueue;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.ledger.snapshot.SnapshotContent;
import org.zinnia.ledger.state.Bank;
import org.zinnia.ledger.state.BankRecord;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.GenesisLoader;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.ledger.state.PaymentState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.receipt.BankControls.Suspension;

/**
 * The replicated state machine. It has one writer thread and executes in place: the caller undoes
 * speculative blocks that do not commit.
 */
public final class Ledger {
  private final CertificateVerifier verifier;
  private final LedgerState state;
  private GatewayKeys keys;
  private final AdminExecutor adminExecutor;
  private final BlockExecutor executor;
  private final PaymentExecutor paymentExecutor;
  private final LegacyExecutor legacyExecutor;
  private final ReplayQueue replayQueue;
  private final PaymentHistory paymentHistory;
  private int epoch;
  private long height;

  /** The start of the epoch or the height of the snapshot, whichever came last. */
  private long lowestHeight;

  private Ledger(
      LedgerState state,
      CertificateVerifier verifier,
      GatewayKeys keys,
      PaymentHistory paymentHistory,
      int epoch,
      long height) {
    this.state = state;
    this.keys = keys;
    this.epoch = epoch;
    this.height = height;
    this.verifier = verifier;
    this.paymentHistory = paymentHistory;
    lowestHeight = height;
    adminExecutor = new AdminExecutor(state, keys, verifier);
    executor = new BlockExecutor(state, adminExecutor, paymentHistory.getRecentKeys());
    paymentExecutor = new PaymentExecutor(state, executor);
    legacyExecutor = new LegacyExecutor(state, executor);
    replayQueue = new ReplayQueue(state, executor);
    keys.replaceKeys(state.collectValidKeys(), state.getBanks().size());
  }

  /**
   * Throws {@link InvalidDataException} for invalid ids, ranges or amounts. Only {@link
   * GenesisValidator} checks the keys.
   */
  public static Ledger fromGenesis(Genesis genesis, CertificateVerifier verifier) {
    return fromGenesis(genesis, verifier, KeyTableLimits.DEFAULT);
  }

  public static Ledger fromGenesis(
      Genesis genesis, CertificateVerifier verifier, KeyTableLimits keyLimits) {
    return new Ledger(
        GenesisLoader.loadState(genesis),
        verifier,
        new GatewayKeys(verifier),
        new PaymentHistory(keyLimits, 0),
        0,
        0);
  }

  /** Replaces the content of {@code keys}, which an earlier ledger must no longer write. */
  public static Ledger fromSnapshot(
      LedgerSnapshot snapshot, CertificateVerifier verifier, GatewayKeys keys) {
    return fromSnapshot(snapshot, verifier, keys, KeyTableLimits.DEFAULT);
  }

  public static Ledger fromSnapshot(
      LedgerSnapshot snapshot,
      CertificateVerifier verifier,
      GatewayKeys keys,
      KeyTableLimits keyLimits) {
    InvalidDataException.require(
        snapshot.getChainId().equals(verifier.chainId()),
        "snapshot is of chain %s, expected %s",
        snapshot.getChainId(),
        verifier.chainId());
    return new Ledger(
        snapshot.createState(),
        verifier,
        keys,
        new PaymentHistory(keyLimits, snapshot.getHeight()),
        snapshot.getEpoch(),
        snapshot.getHeight());
  }

  /**
   * Returns a ledger with the same state and the same knowledge of used ids. It cannot undo this
   * ledger's blocks. Not allowed during a replay.
   */
  public Ledger createCopy(GatewayKeys copyKeys) {
    return new Ledger(
        takeSnapshot().createState(),
        verifier,
        copyKeys,
        paymentHistory.createCopy(),
        epoch,
        height);
  }

  public int getEpoch() {
    return epoch;
  }

  public long getHeight() {
    return height;
  }

  /** Returns the horizon that the header of the last executed block names. */
  public Horizon getHorizon() {
    return state.getPayments().getHorizon();
  }

  /** Returns the height up to which the next block ignores ids and references. */
  public long getForgottenHeight() {
    return state.getPayments().getForgottenHeight();
  }

  public Retention getRetention() {
    return state.getPayments().getRetention();
  }

  /** Returns the retention after the block at {@code blockHeight}, which can still be undone. */
  public Retention findRetention(long blockHeight) {
    return adminExecutor.findRetention(blockHeight);
  }

  /** Returns the height of the first block of version 4, or 0 if there is none yet. */
  public long getUpgradeHeight() {
    return state.getPayments().getUpgradeHeight();
  }

  public boolean isImportComplete(int bank) {
    return height == 0 || !state.getPayments().isImporting(bank);
  }

  /** Without an index, the ledger can decide ids only while its table has all that count. */
  public void setPaymentIndex(PaymentIndex index) {
    paymentHistory.setIndex(index);
  }

  /**
   * States that the index's chain is this ledger's branch up to {@code indexedHeight}, so that the
   * table needs only the later blocks. {@link #undo} lowers that height.
   */
  public void setIndexedHeight(long indexedHeight) {
    paymentHistory.setIndexedHeight(Math.min(indexedHeight, height));
    evictKeys();
  }

  /**
   * From now on the table keeps every key above the indexed height, so the caller must bound those
   * blocks. A replica needs this: the commit that indexes them can require one more block.
   */
  public void retainUnindexedKeys() {
    paymentHistory.retainUnindexedKeys();
  }

  /** Lets the table follow a budget that has changed. */
  public void setKeyLimits(KeyTableLimits keyLimits) {
    paymentHistory.getRecentKeys().setLimits(keyLimits);
  }

  /** Prepares the table for the keys of so many entries, which later blocks will search. */
  public void reserveKeys(long entryCount) {
    RecentKeys table = paymentHistory.getRecentKeys();
    table.setReservation(KeyReservation.forEntries(entryCount, table.getLimits()));
  }

  /** Returns false while {@link #execute} would throw {@link IndexUnavailableException}. */
  public boolean canDecideIds() {
    return paymentHistory.canDecideIds(getForgottenHeight());
  }

  /** Returns a task for any thread, which looks the batch up in the index. */
  public Supplier<StoreRead<BatchLookup>> prepareLookup(Batch batch) {
    return paymentHistory.prepareLookup(batch, getForgottenHeight());
  }

  /** Returns whether the next block can execute the lookup's batch without reading the index. */
  public boolean isLookupUsable(@Nullable BatchLookup lookup) {
    return paymentHistory.isLookupUsable(lookup, getForgottenHeight());
  }

  /** Executes a block whose own time and rules have no effect, as with a replay block. */
  public byte[] execute(List<Batch> batches) {
    return execute(batches, 0);
  }

  public byte[] execute(List<Batch> batches, long timeMillis) {
    return execute(batches, timeMillis, RuleVersion.CURRENT);
  }

  /** Executes a block in which every gateway's limits count as final. */
  public byte[] execute(List<Batch> batches, long timeMillis, RuleVersion rules) {
    return execute(batches, timeMillis, rules, LimitFinality.ALL_FINAL);
  }

  /** Executes a block, and reads the index on this thread where that is necessary. */
  public byte[] execute(
      List<Batch> batches, long timeMillis, RuleVersion rules, LimitFinality finality) {
    return execute(batches, createEmptyLookups(batches), timeMillis, rules, finality);
  }

  /**
   * Executes the next block with all checks, and returns one {@link Outcome} code for each entry. A
   * replay block has the time and the rules of its decision. An exception leaves the ledger
   * unchanged.
   *
   * @param lookups one for each batch. This thread reads the index for each that is not {@link
   *     #isLookupUsable usable}.
   * @throws IndexUnavailableException if the index cannot answer
   * @throws InvalidDataException if the block has the wrong version, or during a replay other
   *     entries than {@link #getReplayBatches}
   */
  public byte[] execute(
      List<Batch> batches,
      List<@Nullable BatchLookup> lookups,
      long timeMillis,
      RuleVersion rules,
      LimitFinality finality) {
    BlockVerdicts verdicts =
        new BlockVerdicts(
            isReplaying()
                ? keys.createVerdicts(replayQueue.getNextBlock(epoch)::selectKey)
                : keys.createVerdicts(),
            finality,
            paymentHistory.createVerdicts(
                batches,
                lookups,
                isReplaying() ? replayQueue.getNextBlock(epoch).getWinnerHits() : WinnerHits.NONE,
                getForgottenHeight()),
            (batch, index, _) -> isValidHorizon(batch.getHorizon(index), timeMillis, rules));
    return executeBlock(batches, timeMillis, rules, verdicts);
  }

  /**
   * Like {@link #execute}, but takes the verdicts on signatures, horizons, finality, ids and
   * references from {@code certifiedOutcomes}, so it needs no index. The caller compares the result
   * with them.
   */
  public byte[] executeCertified(
      List<Batch> batches, byte[] certifiedOutcomes, long timeMillis, RuleVersion rules) {
    requireOutcomeCount(batches, certifiedOutcomes);
    PaymentVerdicts payments = PaymentVerdicts.fromOutcomes(certifiedOutcomes);
    return executeBlock(
        batches, timeMillis, rules, BlockVerdicts.fromOutcomes(certifiedOutcomes, payments));
  }

  /** The same with the time and the rules that the block's header names. */
  public byte[] executeCertified(FullBlock block) {
    return executeCertified(
        block.batches(),
        block.getOutcomes(),
        block.getHeader().timestampMillis(),
        RuleVersion.of(block.getHeader()));
  }

  /**
   * Like {@link #executeCertified}, but leaves the block's keys to {@link #addCertifiedKeys}. Not
   * allowed during a replay.
   */
  public byte[] executeWithoutKeys(FullBlock block) {
    byte[] certified = block.getOutcomes();
    requireOutcomeCount(block.batches(), certified);
    return executeOrdinaryBlock(
        block.batches(),
        block.getHeader().timestampMillis(),
        RuleVersion.of(block.getHeader()),
        BlockVerdicts.fromOutcomes(certified, PaymentVerdicts.fromOutcomes(certified)));
  }

  /**
   * Adds the keys of the table's next block. Another thread may do this during {@link
   * #executeWithoutKeys}. The ledger must have both parts of each block before any other use.
   */
  public void addCertifiedKeys(FullBlock block) {
    requireOutcomeCount(block.batches(), block.getOutcomes());
    paymentHistory
        .getRecentKeys()
        .addResults(block.batches(), block.getOutcomes(), block.getHeader().height());
  }

  /**
   * Makes the table of a ledger that was just loaded begin above {@code floorHeight}, below its
   * snapshot. The caller supplies those blocks with {@link #addCertifiedKeys}.
   */
  public void beginKeysAbove(long floorHeight) {
    paymentHistory.getRecentKeys().setFloorHeight(floorHeight);
  }

  /** Like {@link #executeCertified}, but decides ids and references as {@link #execute} does. */
  public byte[] executeAudited(FullBlock block) {
    List<Batch> batches = block.batches();
    requireOutcomeCount(batches, block.getOutcomes());
    PaymentVerdicts payments =
        paymentHistory.createVerdicts(
            batches, createEmptyLookups(batches), WinnerHits.NONE, getForgottenHeight());
    return executeBlock(
        batches,
        block.getHeader().timestampMillis(),
        RuleVersion.of(block.getHeader()),
        BlockVerdicts.fromOutcomes(block.getOutcomes(), payments));
  }

  /**
   * Advances a genesis ledger to {@code newHeight}, as current blocks would whose transfers leave
   * every balance as it was. A generated history needs this to be built in parts. Only an index can
   * then decide the ids of those blocks.
   *
   * @param entryCounts gives the number of results up to each height
   */
  public void skipBalancedBlocks(
      long newHeight, LongUnaryOperator entryCounts, LongUnaryOperator timesMillis) {
    PaymentState payments = state.getPayments();
    while (height < newHeight) {
      long timeMillis = timesMillis.applyAsLong(++height);
      executor.beginBlock(new BlockContext(height, timeMillis, RuleVersion.CURRENT, false));
      payments.addToEntryCount(entryCounts.applyAsLong(height) - payments.getEntryCount());
      payments.advanceHorizon(height, timeMillis, RuleVersion.CURRENT);
    }
    state.getUndoLog().clear();
    paymentHistory.getRecentKeys().setFloorHeight(height);
    lowestHeight = height;
  }

  /** Undoes the last block, given the outcomes that its execution returned. */
  public void undo(List<Batch> batches, byte[] outcomes) {
    if (height == getUndoLimit()) {
      throw new IllegalStateException(
          "cannot undo height="
              + height
              + ": the epoch, the snapshot or the undo log starts there");
    }
    requireOutcomeCount(batches, outcomes);
    height--;
    replayQueue.undoBlock(height - lowestHeight);
    executor.undoBlock(height + 1, batches, outcomes);
    paymentHistory.removeKeysAbove(height);
  }

  /**
   * Runs {@code task}, which can undo all that it executes. The undo log and the table of ids are
   * unbounded meanwhile.
   */
  public void runWithoutUndoLimit(Runnable task) {
    state.getUndoLog().setDiscardLimit(height);
    try {
      task.run();
    } finally {
      state.getUndoLog().setDiscardLimit(Long.MAX_VALUE);
    }
  }

  /** Returns the lowest height to which {@link #undo} can go. */
  public long getUndoLimit() {
    return Math.max(lowestHeight, state.getUndoLog().getDiscardedHeight());
  }

  /**
   * Starts the next epoch at the winner's height and queues the displaced entries. The replay reads
   * the displaced blocks, and the committed blocks from the lowest fork to the winner, from {@code
   * blocks}. This method and {@link #getReplayBatches} throw {@link MissingBlockException} if one
   * is not there.
   */
  public void beginEpoch(EpochRecord record, EpochHistory history, BlockSource blocks) {
    beginEpoch(ReplayPlan.of(record, history), blocks);
  }

  /**
   * Like {@link #beginEpoch(EpochRecord, EpochHistory, BlockSource)}, for a plan that may not be
   * decided yet.
   */
  public void beginEpoch(ReplayPlan plan, BlockSource blocks) {
    requireWinner(plan);
    DisplacedBlocks displaced =
        new DisplacedBlocks(plan.retainSegments(getForgottenHeight()), blocks::getHeader, blocks);
    beginEpoch(plan, ReplayPreparation.createIndex(displaced, state));
  }

  /** The same with an index that was built ahead. The ledger takes it over. */
  public void beginEpoch(ReplayPreparation preparation) {
    ReplayPlan plan = preparation.getPlan();
    requireWinner(plan);
    if (plan.equals(plan.retainSegments(getForgottenHeight()))) {
      beginEpoch(plan, preparation.getIndex());
      if (isReplaying()) {
        paymentHistory.beginReplay(height, preparation.takeReservation());
      }
    } else {
      beginEpoch(plan, preparation.getSource());
    }
  }

  private void beginEpoch(ReplayPlan plan, ReplayIndex index) {
    // The replay notes the admin keys of the winner first.
    replayQueue.beginEpoch(index);
    if (!plan.bankChanges().equals(BankChanges.NONE)) {
      state.applyBankChanges(plan.bankChanges(), height);
      moveGatewayKeys(keys);
    }
    if (plan.rules().isAtLeast(RuleVersion.VERSION_5)) {
      state.getPayments().markWinner(height, index.getBlocks().getLatestTimeMillis());
    }
    state.getUndoLog().clear();
    epoch++;
    lowestHeight = height;
  }

  /** Returns whether the next block must consist of {@link #getReplayBatches}. */
  public boolean isReplaying() {
    return !replayQueue.isEmpty();
  }

  /** Returns false while {@link #getReplayBatches} would first read both branches of the fork. */
  public boolean isReplayPrepared() {
    return replayQueue.isPrepared();
  }

  /**
   * Does that reading for about {@code entryCount} entries, so that a caller can spread it over
   * time. Throws {@link MissingBlockException} like {@link #getReplayBatches}.
   */
  public void prepareReplay(int entryCount) {
    replayQueue.prepareReplay(entryCount);
  }

  /**
   * Returns the next replay block. It is empty if all the entries that it consumes are left out.
   * Executing the result reads no stored block.
   */
  public List<Batch> getReplayBatches() {
    return replayQueue.getNextBlock(epoch).getBatches();
  }

  /**
   * Returns for each of {@link #getReplayBatches} the lookup that a {@link ReplayPreparation} has
   * made, or null. The list is mutable.
   */
  public List<@Nullable BatchLookup> createReplayLookups() {
    return replayQueue.getNextBlock(epoch).createLookups();
  }

  /**
   * Returns a task that prepares the replay blocks after {@link #getReplayBatches}. Any thread may
   * run it while that one executes. It changes no result.
   */
  public Runnable prepareReplayReadAhead() {
    return replayQueue.prepareReadAhead(
        epoch, () -> paymentHistory.prepareWinnerSearch(getForgottenHeight()));
  }

  /** Returns the rules of the next replay block, which are those of its decision. */
  public RuleVersion getReplayRules() {
    return replayQueue.createContext(height + 1).rules();
  }

  /** Returns the displaced blocks that are still queued. It is positive exactly while replaying. */
  public long getReplayBlocksRemaining() {
    return replayQueue.getBlocksRemaining();
  }

  /** Returns each bank's admin key after the executed block at {@code blockHeight}. */
  public List<PublicKey> getAdminKeys(long blockHeight) {
    return state.getBanks().stream().map(bank -> bank.getAdminKey(blockHeight)).toList();
  }

  /**
   * Returns why the next ordinary block would skip the entry, or null if it would not. It reads no
   * index, so it finds only the ids of the newest blocks.
   */
  public @Nullable Outcome checkAdmission(Batch batch, int index) {
    return checkAdmission(batch, index, 0);
  }

  /** The same, for a caller that has found the id unused up to {@code searchedHeight}. */
  public @Nullable Outcome checkAdmission(Batch batch, int index, long searchedHeight) {
    return paymentExecutor.checkAdmission(
        batch,
        index,
        epoch,
        keys.createVerdicts(),
        paymentHistory.isIdRecent(batch, index, Math.max(searchedHeight, getForgottenHeight())),
        !isImportComplete(Ids.getGatewayBank(batch.getGatewayId(index))));
  }

  public @Nullable Account getAccount(long accountId) {
    return state.getAccounts().getAccount(accountId);
  }

  /**
   * Returns the credit limit that {@code account} had after the executed block at {@code
   * blockHeight}.
   */
  public long findCreditLimit(Account account, long blockHeight) {
    return adminExecutor.findCreditLimit(account, blockHeight);
  }

  /** Returns whether {@code bank} was suspended after the executed block at {@code blockHeight}. */
  public boolean isSuspended(int bank, long blockHeight) {
    Suspension last =
        bank < state.getBanks().size()
            ? state.getBanks().get(bank).findSuspension(blockHeight)
            : null;
    return last != null && last.isSuspended();
  }

  /** Returns the number of executed approvals minus the quorum that opens the account. */
  public int countSurplusApprovals(Operation.ApproveFundingAccount approval) {
    return adminExecutor.countSurplusApprovals(approval);
  }

  public @Nullable GatewayState getGateway(int gatewayId) {
    Gateway gateway = state.findGateway(gatewayId);
    return gateway == null ? null : gateway.toRecord().state();
  }

  /**
   * Returns the gateway as registered after the executed block at {@code blockHeight}. Its sequence
   * numbers and claims include those of the later blocks.
   */
  public @Nullable GatewayState getGateway(int gatewayId, long blockHeight) {
    Gateway gateway = state.findGateway(gatewayId);
    return gateway == null || gateway.getRegistrationHeight() > blockHeight
        ? null
        : gateway.getState(blockHeight);
  }

  public GatewayKeys getGatewayKeys() {
    return keys;
  }

  /** Continues with {@code nextKeys}, which an earlier ledger must no longer write. */
  public void moveGatewayKeys(GatewayKeys nextKeys) {
    keys = nextKeys;
    adminExecutor.setKeys(nextKeys);
    keys.replaceKeys(state.collectValidKeys(), state.getBanks().size());
  }

  /**
   * Allocates the memory of the genesis's accounts, which the first transfers would otherwise do
   * within seconds. It changes no state.
   */
  public void allocateAccounts() {
    state.getAccounts().allocateArrays();
  }

  /** Shares the account pages with the result and hashes nothing. Not allowed during a replay. */
  public LedgerSnapshot takeSnapshot() {
    if (isReplaying()) {
      throw new IllegalStateException(
          "cannot take a snapshot during the replay at height=" + height);
    }
    List<BankRecord> banks = state.getBanks().stream().map(Bank::toRecord).toList();
    return new LedgerSnapshot(
        new SnapshotContent(
            verifier.chainId(),
            epoch,
            height,
            state.hasDeadlines(),
            state.hasStartMarkers(),
            banks,
            state.getPayments().toRecord(),
            state.freezeReservations(),
            state.getAccounts().freezePages()));
  }

  private byte[] executeBlock(
      List<Batch> batches, long timeMillis, RuleVersion rules, BlockVerdicts verdicts) {
    boolean isReplay = isReplaying();
    byte[] outcomes =
        isReplay
            ? executeReplayBlock(batches, verdicts)
            : executeOrdinaryBlock(batches, timeMillis, rules, verdicts);
    if (!verdicts.payments().readsKeyTable()) {
      paymentHistory.getRecentKeys().addResults(batches, outcomes, height);
    }
    if (isReplay && !isReplaying()) {
      paymentHistory.endReplay();
    }
    evictKeys();
    return outcomes;
  }

  private byte[] executeReplayBlock(List<Batch> batches, BlockVerdicts verdicts) {
    ReplayBlock replayBlock = replayQueue.getNextBlock(epoch);
    InvalidDataException.require(
        replayBlock.hasSameEntries(batches),
        "the block at height %d is not the next replay block",
        height + 1);
    executor.beginBlock(replayQueue.createContext(++height));
    return replayQueue.executeBlock(replayBlock, verdicts);
  }

  private byte[] executeOrdinaryBlock(
      List<Batch> batches, long timeMillis, RuleVersion rules, BlockVerdicts verdicts) {
    requireVersion(batches, rules);
    executor.beginBlock(new BlockContext(++height, timeMillis, rules, false));
    return rules.isLegacy()
        ? legacyExecutor.executeBlock(batches, epoch, verdicts)
        : paymentExecutor.executeBlock(batches, epoch, verdicts);
  }

  /** A block that is dated before an order would be forgotten before that order expires. */
  private boolean isValidHorizon(Horizon signed, long timeMillis, RuleVersion rules) {
    PaymentState payments = state.getPayments();
    return payments.isValidHorizon(signed)
        && !(rules.isAtLeast(RuleVersion.VERSION_5) && payments.isSignedAhead(signed, timeMillis));
  }

  private void evictKeys() {
    paymentHistory.evictKeys(getForgottenHeight(), state.getUndoLog().isBounded());
  }

  private void requireVersion(List<Batch> batches, RuleVersion rules) {
    InvalidDataException.require(
        !rules.isLegacy() || getUpgradeHeight() == 0,
        "the block at height %d has rules=%s after the upgrade block",
        height + 1,
        rules);
    InvalidDataException.require(
        batches.stream().allMatch(batch -> batch.isLegacy() == rules.isLegacy()),
        "a batch at height %d is not of rules=%s",
        height + 1,
        rules);
  }

  private void requireWinner(ReplayPlan plan) {
    if (plan.winner().height() != height) {
      throw new IllegalStateException(
          "height=" + height + " is not the winner's height " + plan.winner().height());
    }
  }

  private static List<@Nullable BatchLookup> createEmptyLookups(List<Batch> batches) {
    return Collections.<@Nullable BatchLookup>nCopies(batches.size(), null);
  }

  private static void requireOutcomeCount(List<Batch> batches, byte[] outcomes) {
    int entryCount = BlockExecutor.countEntries(batches);
    InvalidDataException.require(
        outcomes.length == entryCount, "%d outcomes for %d entries", outcomes.length, entryCount);
  }
}
