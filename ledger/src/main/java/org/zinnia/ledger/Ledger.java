package org.zinnia.ledger;

import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.api.Account;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.LedgerLimits;
import org.zinnia.ledger.api.LimitFinality;
import org.zinnia.ledger.api.ReplayPlan;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.ledger.execution.AdminExecutor;
import org.zinnia.ledger.execution.BlockContext;
import org.zinnia.ledger.execution.BlockExecutor;
import org.zinnia.ledger.replay.ReplayBlock;
import org.zinnia.ledger.replay.ReplayIndex;
import org.zinnia.ledger.replay.ReplayQueue;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.signature.SignatureVerdicts;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.ledger.snapshot.SnapshotContent;
import org.zinnia.ledger.state.Bank;
import org.zinnia.ledger.state.BankRecord;
import org.zinnia.ledger.state.Gateway;
import org.zinnia.ledger.state.GenesisLoader;
import org.zinnia.ledger.state.LedgerState;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.BankChanges;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.BankControls.Suspension;

/**
 * The replicated state machine. It has one writer thread and executes in place: the caller undoes
 * speculative blocks that do not commit.
 */
public final class Ledger {
  public static final int SEQUENCE_GAP_BOUND = LedgerLimits.SEQUENCE_GAP_BOUND;

  private final Digest chainId;
  private final LedgerState state;
  private GatewayKeys keys;
  private final AdminExecutor adminExecutor;
  private final BlockExecutor executor;
  private final ReplayQueue replayQueue;
  private int epoch;
  private long height;

  /** The start of the epoch or the height of the snapshot, whichever came last. */
  private long lowestHeight;

  private Ledger(
      LedgerState state, CertificateVerifier verifier, GatewayKeys keys, int epoch, long height) {
    this.state = state;
    this.keys = keys;
    this.epoch = epoch;
    this.height = height;
    chainId = verifier.chainId();
    lowestHeight = height;
    adminExecutor = new AdminExecutor(state, keys, verifier);
    executor = new BlockExecutor(state, adminExecutor);
    replayQueue = new ReplayQueue(state, executor);
    keys.replaceKeys(state.collectValidKeys(), state.getBanks().size());
  }

  /**
   * Throws {@link InvalidDataException} for invalid ids, ranges or amounts. Only {@link
   * GenesisValidator} checks the keys.
   */
  public static Ledger fromGenesis(Genesis genesis, CertificateVerifier verifier) {
    return new Ledger(GenesisLoader.loadState(genesis), verifier, new GatewayKeys(verifier), 0, 0);
  }

  /** Replaces the content of {@code keys}, which an earlier ledger must no longer write. */
  public static Ledger fromSnapshot(
      LedgerSnapshot snapshot, CertificateVerifier verifier, GatewayKeys keys) {
    InvalidDataException.require(
        snapshot.getChainId().equals(verifier.chainId()),
        "snapshot is of chain %s, expected %s",
        snapshot.getChainId(),
        verifier.chainId());
    return new Ledger(
        snapshot.createState(), verifier, keys, snapshot.getEpoch(), snapshot.getHeight());
  }

  public int getEpoch() {
    return epoch;
  }

  public long getHeight() {
    return height;
  }

  /**
   * Executes the next block, whose header has {@code timeMillis}, and returns one {@link Outcome}
   * code for each entry. During a replay it throws {@link InvalidDataException}, and changes
   * nothing, unless the entries are those of {@link #getReplayBatches}.
   */
  public byte[] execute(List<Batch> batches, long timeMillis) {
    return execute(batches, timeMillis, RuleVersion.CURRENT);
  }

  /** Executes a block whose own time has no effect, as that of a replay block has none. */
  public byte[] execute(List<Batch> batches) {
    return execute(batches, 0);
  }

  /** Executes a block in which every gateway's limits count as final. */
  public byte[] execute(List<Batch> batches, long timeMillis, RuleVersion rules) {
    return execute(batches, timeMillis, rules, LimitFinality.ALL_FINAL);
  }

  /** Executes a block with all signature checks. A replay has its own time and rules. */
  public byte[] execute(
      List<Batch> batches, long timeMillis, RuleVersion rules, LimitFinality finality) {
    return executeBlock(
        batches,
        timeMillis,
        rules,
        finality,
        isReplaying()
            ? keys.createVerdicts(replayQueue.getNextBlock(epoch)::selectKey)
            : keys.createVerdicts());
  }

  /**
   * Like {@link #execute}, but takes the signature and finality verdicts from {@code
   * certifiedOutcomes}. The caller compares the result with them.
   */
  public byte[] executeCertified(
      List<Batch> batches, byte[] certifiedOutcomes, long timeMillis, RuleVersion rules) {
    requireOutcomeCount(batches, certifiedOutcomes);
    return executeBlock(
        batches,
        timeMillis,
        rules,
        LimitFinality.fromOutcomes(certifiedOutcomes),
        SignatureVerdicts.fromOutcomes(certifiedOutcomes));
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
   * Advances a genesis ledger to {@code newHeight}, as blocks would whose transfers leave every
   * balance as it was. A generated history needs this to be built in parts.
   *
   * @param sequenceCounts how many numbers from 0 those blocks use, by gateway id
   */
  public void skipBalancedBlocks(long newHeight, Map<Integer, Long> sequenceCounts) {
    sequenceCounts.forEach(
        (gatewayId, count) ->
            LongStream.range(0, count).forEach(state.getGateway(gatewayId)::consumeSequence));
    height = newHeight;
    lowestHeight = newHeight;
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
  }

  /**
   * Runs {@code task}, which can undo all that it executes. The undo log is unbounded meanwhile.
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
    beginEpoch(plan, () -> replayQueue.beginEpoch(plan, blocks));
  }

  /** The same with an index that was built ahead. The ledger takes it over. */
  public void beginEpoch(ReplayPreparation preparation) {
    ReplayIndex index = preparation.getIndex();
    beginEpoch(index.getPlan(), () -> replayQueue.beginEpoch(index));
  }

  private void beginEpoch(ReplayPlan plan, Runnable queueReplay) {
    if (plan.winner().height() != height) {
      throw new IllegalStateException(
          "height=" + height + " is not the winner's height " + plan.winner().height());
    }
    // The replay notes the admin keys of the winner first.
    queueReplay.run();
    if (!plan.bankChanges().equals(BankChanges.NONE)) {
      state.applyBankChanges(plan.bankChanges(), height);
      moveGatewayKeys(keys);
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

  /** Returns the displaced blocks that are still queued. It is positive exactly while replaying. */
  public long getReplayBlocksRemaining() {
    return replayQueue.getBlocksRemaining();
  }

  /** Returns each bank's admin key after the executed block at {@code blockHeight}. */
  public List<PublicKey> getAdminKeys(long blockHeight) {
    return state.getBanks().stream().map(bank -> bank.getAdminKey(blockHeight)).toList();
  }

  /** Returns why the next ordinary block would skip the entry, or null if it would not. */
  public @Nullable Outcome checkAdmission(Batch batch, int index) {
    return executor.checkAdmission(batch, index, epoch, keys.createVerdicts());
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

  /** Shares the account pages with the result and hashes nothing. Not allowed during a replay. */
  public LedgerSnapshot takeSnapshot() {
    if (isReplaying()) {
      throw new IllegalStateException(
          "cannot take a snapshot during the replay at height=" + height);
    }
    List<BankRecord> banks = state.getBanks().stream().map(Bank::toRecord).toList();
    return new LedgerSnapshot(
        new SnapshotContent(
            chainId,
            epoch,
            height,
            state.hasDeadlines(),
            state.hasStartMarkers(),
            banks,
            state.freezeReservations(),
            state.getAccounts().freezePages()));
  }

  private byte[] executeBlock(
      List<Batch> batches,
      long timeMillis,
      RuleVersion rules,
      LimitFinality finality,
      SignatureVerdicts verdicts) {
    ReplayBlock replayBlock = isReplaying() ? replayQueue.getNextBlock(epoch) : null;
    if (replayBlock != null && !replayBlock.hasSameEntries(batches)) {
      throw new InvalidDataException(
          "the block at height " + (height + 1) + " is not the next replay block");
    }
    height++;
    executor.beginBlock(
        replayBlock == null
            ? new BlockContext(height, timeMillis, rules, false)
            : replayQueue.createContext(height));
    return replayBlock == null
        ? executor.executeBlock(batches, epoch, finality, verdicts)
        : replayQueue.executeBlock(replayBlock, verdicts);
  }

  private static void requireOutcomeCount(List<Batch> batches, byte[] outcomes) {
    int entryCount = BlockExecutor.countEntries(batches);
    InvalidDataException.require(
        outcomes.length == entryCount, "%d outcomes for %d entries", outcomes.length, entryCount);
  }
}
