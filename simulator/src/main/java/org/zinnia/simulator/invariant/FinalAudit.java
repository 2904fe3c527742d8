package org.zinnia.simulator.invariant;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.SimulatedGateway;
import org.zinnia.simulator.world.Trace;

/**
 * Checks the invariants that must hold some time after the faults end. Every honest replica must be
 * running. The caller repeats {@link #checkConvergence} until it passes or a timeout expires.
 */
public final class FinalAudit {
  private final Cluster cluster;
  private final ClusterOptions options;
  private final SafetyMonitor monitor;
  private List<Host> hosts;
  private final boolean hasVisibleConflict;

  public FinalAudit(Cluster cluster, SafetyMonitor monitor) {
    this.cluster = cluster;
    this.monitor = monitor;
    options = cluster.getOptions();
    hosts = cluster.getHonestHosts();
    hasVisibleConflict = findVisibleConflict();
  }

  /**
   * Above the fault bound, replicas that only stay silent can stop writes and leave no proof. So
   * writes must resume only if there is a conflict to prove.
   */
  public boolean isConvergenceRequired() {
    int faultBound = Thresholds.getFaultBound(options.replicaCount());
    return Invariant.WRITES_RESUME.isPromised(options)
        && (options.malicious().size() <= faultBound || hasVisibleConflict || isForkProven());
  }

  /**
   * Returns the honest seats if the protocol requires a waiver for them, and otherwise null. That
   * is so only in an epoch without a fork, after epoch changes that saw no fork have excluded so
   * few keys that the remaining malicious seats can block the smaller committee by silence.
   */
  public @Nullable BankSet findWaiverSeats() {
    EpochHistory history = cluster.getNewestHistory();
    Committee committee = history.getCommittee();
    BankSet honestSeats = getHonestSeats(committee);
    int provenCount = committee.getBanks().intersect(monitor.getProvenBanks()).size();
    boolean hasRecoveredFork =
        history.getRecords().stream()
            .flatMap(record -> record.decision().displaced().stream())
            .anyMatch(DisplacedSegment::isCommitted);
    boolean isBlocked =
        committee.getSize() < options.replicaCount()
            && !hasRecoveredFork
            && !monitor.hasForked(committee.getEpoch())
            && honestSeats.size() < committee.getQuorum()
            && honestSeats.size() + provenCount < committee.getSupermajority();
    return isBlocked ? honestSeats : null;
  }

  /**
   * Returns the honest seats if a committee change alone has frozen the epoch, they make a quorum,
   * and malicious replicas that have stopped signing leave no supermajority. Otherwise returns
   * null.
   */
  public @Nullable BankSet findSeatsOfStalledChange() {
    Committee committee = cluster.getNewestHistory().getCommittee();
    BankSet honestSeats = getHonestSeats(committee);
    BankSet availableSeats = honestSeats;
    for (Host host : cluster.getHosts()) {
      if (host.isMalicious() && host.isRunning() && host.getReplica().getStatus().isSigning()) {
        availableSeats = availableSeats.add(host.getBank());
      }
    }
    boolean isStalled =
        honestSeats.size() >= committee.getQuorum()
            && availableSeats.size() < committee.getSupermajority()
            && hosts.stream()
                .map(Host::getReplica)
                .filter(replica -> honestSeats.contains(replica.getBank()))
                .allMatch(replica -> replica.getStatus().state() == ReplicaState.RECONFIGURING);
    return isStalled ? honestSeats : null;
  }

  /**
   * Returns the banks that need a fresh seat because a decision changed their key before a proof
   * against the earlier key arrived. Such a seat is not proven, so it can block an epoch by
   * silence. The result is empty if the honest and proven seats make a supermajority.
   */
  public BankSet findRekeyedCulprits() {
    Committee committee = cluster.getNewestHistory().getCommittee();
    BankSet countedSeats = getHonestSeats(committee);
    for (Host host : hosts) {
      countedSeats =
          countedSeats.union(
              committee.findBanks(Proof.collectKeys(host.getReplica().getHead().proofs())));
    }
    return countedSeats.size() >= committee.getSupermajority()
        ? BankSet.EMPTY
        : committee
            .getBanks()
            .intersect(monitor.getProvenBanks())
            .subtract(countedSeats)
            .filter(this::hasChangedKey);
  }

  private boolean hasChangedKey(int bank) {
    EpochHistory history = cluster.getNewestHistory();
    return IntStream.rangeClosed(0, history.getEpoch())
            .boxed()
            .flatMap(epoch -> history.getCommittee(epoch).getKeys(bank).stream())
            .distinct()
            .count()
        > 1;
  }

  /** Malicious seats can withhold their attestations. */
  public boolean isFinalityRequired() {
    long signingCount =
        hosts.stream().filter(host -> host.getReplica().getStatus().isSigning()).count();
    return Invariant.FINALITY_RESUMES.isPromised(options)
        && signingCount >= cluster.getNewestHistory().getCommittee().getSupermajority();
  }

  public long getHighestHeight() {
    return hosts.stream().mapToLong(FinalAudit::getHeight).max().orElseThrow();
  }

  public long getHighestEntryCount() {
    return hosts.stream().mapToLong(FinalAudit::getEntryCount).max().orElseThrow();
  }

  public List<Host> listHostsNotFinalAt(long height) {
    return hosts.stream()
        .filter(
            host ->
                host.getReplica().getStatus().checkpointHeight() < height
                    || getConfirmedHeight(host) < height)
        .toList();
  }

  /** Returns whether a conflict was visible at the start of the audit and is not proven yet. */
  public boolean isProofOutstanding() {
    return hasVisibleConflict && !isForkProven();
  }

  public void checkProofs() {
    Invariant.CONFLICT_YIELDS_PROOF.check(
        options,
        !isProofOutstanding(),
        () ->
            "honest replicas or receipts conflict, but the proven banks are "
                + hosts.stream().map(FinalAudit::getProvenBanks).toList());
  }

  /** Presents each receipt that a random honest replica does not have in its history. */
  public void presentReceipts() {
    for (Receipt receipt : cluster.listReceipts()) {
      Host host = selectHost();
      if (host.isResponsive() && !isInHistory(host, receipt.blockProof().header())) {
        cluster.presentReceipt(host, receipt);
      }
    }
  }

  /**
   * Reads every committed and displaced block, as the gateways' reads would, so that damage is
   * found.
   */
  public void reportCorruptBlocks() {
    List<BlockId> displaced = StoredBlocks.listDisplacedBlocks(cluster);
    for (Host host : hosts) {
      listCorruptHeights(host);
      displaced.forEach(host.getDisk()::getBlock);
    }
  }

  /** Returns why some honest replica or gateway is not yet in normal operation, or null. */
  public @Nullable String findUnmetCondition() {
    hosts = cluster.getHonestHosts();
    int epoch = monitor.getEpochChangeCount();
    for (Host host : hosts) {
      ReplicaStatus status = host.getReplica().getStatus();
      boolean hasSeat = host.getReplica().getBank() >= 0;
      if (status.epoch() != epoch || (hasSeat && (!status.isWritable() || !status.isSigning()))) {
        return host + " is " + Trace.formatStatus(status);
      }
    }
    for (SimulatedGateway gateway : cluster.getGateways()) {
      if (gateway.getPendingCount() > 0) {
        return gateway + " has " + gateway.getPendingCount() + " pending transfers";
      }
    }
    return null;
  }

  /** Throws unless all histories agree and account for every receipt. */
  public void checkConvergence() {
    checkConvergence(Long.MAX_VALUE);
  }

  /** The same, but a history with {@code requiredEntryCount} entries may be a prefix of another. */
  public void checkConvergence(long requiredEntryCount) {
    Host reference = findLongestHistory(hosts);
    long entryCount = Math.min(requiredEntryCount, getEntryCount(reference));
    for (Host host : hosts) {
      boolean isIdentical =
          getEntryCount(host) >= entryCount
              && getEntryCount(host) <= getEntryCount(reference)
              && listCorruptHeights(host).isEmpty();
      for (long height = getHeight(host); height >= 0 && isIdentical; height--) {
        BlockId id = host.getDisk().getCommittedId(height);
        isIdentical = id != null && id.equals(reference.getDisk().getCommittedId(height));
      }
      Invariant.HISTORY_IS_IDENTICAL_AND_GAP_FREE.check(
          options,
          isIdentical,
          () ->
              "%s with heights %d..%d differs from %s with heights %d..%d"
                  .formatted(
                      host,
                      host.getDisk().getLowestHeight(),
                      getHeight(host),
                      reference,
                      reference.getDisk().getLowestHeight(),
                      getHeight(reference)));
    }
    List<BlockId> displaced = StoredBlocks.listDisplacedBlocks(cluster);
    hosts.forEach(host -> StoredBlocks.checkRepairs(cluster, host, displaced));
    hosts.forEach(host -> StoredBlocks.checkSignatures(cluster, host, displaced));
    for (BlockId checkpoint : monitor.getCheckpoints()) {
      Invariant.CHECKPOINT_IS_NEVER_REVERTED.check(
          options,
          checkpoint.equals(reference.getDisk().getCommittedId(checkpoint.height())),
          () -> "checkpoint %s is not in the history of %s".formatted(checkpoint, reference));
    }
    cluster.listReceipts().forEach(receipt -> checkReceipt(selectHost(), receipt));
    checkLedger(reference);
    if (listCorruptHeights(reference).isEmpty() && reference.getDisk().getLowestHeight() == 0) {
      new ReplayAudit(cluster, reference).checkReplays(monitor.getCheckpoints());
    }
  }

  /** Returns how many receipts have each disposition in the history of one honest replica. */
  public Map<Disposition, Integer> countDispositions() {
    Map<Disposition, Integer> counts = new EnumMap<>(Disposition.class);
    ChainReader reader = hosts.getFirst().createReader();
    for (Receipt receipt : cluster.listReceipts()) {
      ReversalProof proof =
          isInHistory(hosts.getFirst(), receipt.blockProof().header())
              ? null
              : reader.findReversalProof(receipt);
      Disposition disposition = proof == null ? null : proof.getDisposition();
      if (disposition != null) {
        counts.merge(disposition, 1, Integer::sum);
      }
    }
    return counts;
  }

  private void checkReceipt(Host host, Receipt receipt) {
    BlockHeader header = receipt.blockProof().header();
    EntryContent content = receipt.content();
    String name =
        "receipt of %s in epoch %d at height %d"
            .formatted(content.getKey(), header.epoch(), header.height());
    if (isInHistory(host, header)) {
      Receipt current = host.createReader().findReceipt(content.getKey());
      Invariant.LEDGER_IS_CORRECT.check(
          options,
          current == null
              ? header.height() <= findForgottenHeight(host)
              : current.content().equals(content) && current.outcome() == receipt.outcome(),
          () -> "%s answers the %s with %s".formatted(host, name, current));
      return;
    }
    Invariant.SAVED_TRANSFER_IS_NEVER_REVERTED.check(
        options, false, () -> "the %s is not in the history of %s".formatted(name, host));
    ReversalProof proof = host.createReader().findReversalProof(receipt);

    try {
      InvalidDataException.require(proof != null, "it has none");
      Objects.requireNonNull(proof).verify(host.getReplica().getHead().history());
    } catch (InvalidDataException exception) {
      Invariant.REVERSAL_HAS_PROOF.check(
          options,
          false,
          () ->
              "%s cannot prove the reversal of the %s: %s"
                  .formatted(host, name, exception.getMessage()));
    }
    Invariant.SAVED_TRANSFER_IS_FOUND.check(
        options,
        proof != null
            && (proof.current() != null
                || isSkippedAfterRotation(host, receipt)
                || isSkippedAsLate(host, receipt)
                || isBeyondRetention(host, receipt)),
        () -> "%s has no current entry for the %s".formatted(host, name));
  }

  /**
   * A decision that neither cites a commit certificate nor proves more culprits than the fault
   * bound cannot tell a saved block from an abandoned one. Its replay skips what a replaced admin
   * key signed or registered.
   */
  private static boolean isSkippedAfterRotation(Host host, Receipt receipt) {
    EpochHistory history = host.getReplica().getHead().history();
    int gatewayId = receipt.content().gatewayId();
    int bank = Ids.getGatewayBank(gatewayId);
    PublicKey adminKey = host.getReplica().getGatewayKeys().getKey(Ids.createAdminId(bank));
    DisplacedSegment segment = findUncommittedSegment(host, receipt);
    return segment != null
        && hasAdminKeyChange(host, bank, receipt.getEpoch(), segment.forkHeight())
        && (gatewayId == Ids.createAdminId(bank)
            || host.getReplica().readGateway(gatewayId) == null)
        && !history.getCommittee(receipt.getEpoch()).getAdminKeys().get(bank).equals(adminKey);
  }

  /**
   * Returns whether the winner of {@code epoch} above {@code forkHeight}, or a decision or replay
   * after it, has changed the admin key of {@code bank}.
   */
  private static boolean hasAdminKeyChange(Host host, int bank, int epoch, long forkHeight) {
    Set<Integer> rotatedAdminIds = new HashSet<>();
    for (long height = forkHeight + 1; height <= getHeight(host); height++) {
      FullBlock block = host.getDisk().getCommittedBlock(height);
      if (block != null
          && (block.getHeader().epoch() == epoch
              || block.getHeader().hasFlag(BlockHeader.REPLAY))) {
        block.visitResults(
            (batch, index, outcome, _) -> {
              if (outcome == Outcome.APPLIED
                  && batch.getOperationKind(index) == Operation.ROTATE_ADMIN_KEY) {
                rotatedAdminIds.add(batch.getGatewayId(index));
              }
            });
      }
    }
    return rotatedAdminIds.contains(Ids.createAdminId(bank))
        || host.getReplica().getHead().history().getRecords().stream()
            .skip(epoch)
            .flatMap(record -> record.decision().getBankChanges().keyResets().stream())
            .anyMatch(reset -> reset.bank() == bank);
  }

  /** A replay leaves out a segment that forks below the winner's forgotten height. */
  private static boolean isBeyondRetention(Host host, Receipt receipt) {
    List<EpochRecord> records = host.getReplica().getHead().history().getRecords();
    Branch branch = Branch.find(host.getDisk(), receipt.blockProof().header().computeId());
    return branch != null
        && receipt.getEpoch() < records.size()
        && branch.forkHeight()
            < findForgottenHeight(
                host.getDisk(), records.get(receipt.getEpoch()).decision().winner().height());
  }

  private static long findForgottenHeight(Host host) {
    return findForgottenHeight(
        host.getDisk(), Objects.requireNonNull(host.getDisk().getCommittedTip()).height());
  }

  /** Returns the horizon before the last move in the committed blocks up to {@code height}. */
  static long findForgottenHeight(MemoryDisk disk, long height) {
    return LongStream.iterate(height, lower -> lower > 0, lower -> lower - 1)
        .mapToObj(disk::getCommittedBlock)
        .filter(block -> block != null && !block.getHeader().isLegacy())
        .mapToLong(block -> block.getHeader().getHorizon().height())
        .distinct()
        .skip(1)
        .findFirst()
        .orElse(0);
  }

  /** Such a replay also skips a transfer whose deadline is before the winner's time. */
  private static boolean isSkippedAsLate(Host host, Receipt receipt) {
    EpochHistory history = host.getReplica().getHead().history();
    return findUncommittedSegment(host, receipt) != null
        && receipt.outcome() == Outcome.APPLIED
        && receipt.content().operation() instanceof Operation.Transfer transfer
        && transfer.notAfterMillis() != null
        && transfer.notAfterMillis()
            < history.getStartHeader(receipt.getEpoch() + 1).timestampMillis();
  }

  private static @Nullable DisplacedSegment findUncommittedSegment(Host host, Receipt receipt) {
    EpochHistory history = host.getReplica().getHead().history();
    BlockId id = receipt.blockProof().header().computeId();
    if (receipt.getEpoch() >= history.getEpoch()) {
      return null;
    }
    EpochRecord record = history.getRecords().get(receipt.getEpoch());
    return record.decision().displaced().stream()
        .filter(
            segment ->
                !ReplayAudit.isPresumedSaved(history, record, segment)
                    && segment.parentHeight() < id.height())
        .filter(
            segment -> {
              Branch branch = Branch.find(host.getDisk(), segment.tip());
              return branch != null && branch.contains(id);
            })
        .findFirst()
        .orElse(null);
  }

  private void checkLedger(Host reference) {
    Set<EntryKey> orderKeys = new HashSet<>();
    LedgerModel model = new LedgerModel(options, cluster.getGenesisHistory().getGenesis());
    for (long height = 0; height <= getHeight(reference); height++) {
      FullBlock block = reference.getDisk().getCommittedBlock(height);
      if (block == null) {
        Invariant.HISTORY_IS_IDENTICAL_AND_GAP_FREE.check(
            options, false, () -> reference + " lacks a committed block");
        return;
      }
      Invariant.LEDGER_IS_CORRECT.check(
          options,
          !SafetyMonitor.hasUnsignedResult(block),
          () -> reference + " has committed an unsigned entry");
      model.applyBlock(block);
      block.visitResults(
          (batch, index, _, _) -> checkOrderIsNew(batch.getContent(index), orderKeys));
    }
    BlockId tip = reference.getDisk().getCommittedTip();
    for (Host host : hosts) {
      if (Invariant.HISTORY_IS_IDENTICAL_AND_GAP_FREE.isPromised(options)
          || Objects.equals(host.getDisk().getCommittedTip(), tip)) {
        model.checkBalances(host);
      }
    }
  }

  /** An order of a simulated gateway executes once, even after the ledger has forgotten it. */
  private void checkOrderIsNew(EntryContent content, Set<EntryKey> orderKeys) {
    Invariant.NOTHING_IS_PAID_TWICE.check(
        options,
        cluster.getGateways().stream().noneMatch(gateway -> gateway.isOwnOrder(content))
            || orderKeys.add(content.getKey()),
        () -> content + " has executed twice");
  }

  /** Looks for two blocks of one epoch and height among the honest histories and the receipts. */
  private boolean findVisibleConflict() {
    Map<List<Long>, BlockHeader> headers = new HashMap<>();
    List<BlockHeader> candidates = new ArrayList<>();
    if (monitor.hasForked()) {
      cluster.listReceipts().forEach(receipt -> candidates.add(receipt.blockProof().header()));
      for (Host host : hosts) {
        for (long height = host.getDisk().getLowestHeight(); height <= getHeight(host); height++) {
          Stream.ofNullable(host.getDisk().getCommittedBlock(height))
              .map(FullBlock::getHeader)
              .forEach(candidates::add);
        }
      }
    }
    return candidates.stream()
        .anyMatch(
            header ->
                !headers
                    .computeIfAbsent(List.of((long) header.epoch(), header.height()), _ -> header)
                    .equals(header));
  }

  private boolean isForkProven() {
    return hosts.stream()
        .anyMatch(
            host -> getProvenBanks(host).size() > Thresholds.getFaultBound(options.replicaCount()));
  }

  private BankSet getHonestSeats(Committee committee) {
    return BankSet.of(
        hosts.stream()
            .mapToInt(host -> host.getReplica().getBank())
            .filter(committee.getBanks()::contains)
            .toArray());
  }

  private Host selectHost() {
    return hosts.get(cluster.getRandom().nextInt(hosts.size()));
  }

  private static BankSet getProvenBanks(Host host) {
    ChainHead head = host.getReplica().getHead();
    return head.history().getCommittee(0).findBanks(Proof.collectKeys(head.proofs()));
  }

  private static boolean isInHistory(Host host, BlockHeader header) {
    return Branch.isCommitted(host.getDisk(), header.computeId());
  }

  private static List<Long> listCorruptHeights(Host host) {
    return LongStream.rangeClosed(host.getDisk().getLowestHeight(), getHeight(host))
        .filter(height -> host.getDisk().getCommittedBlock(height) == null)
        .boxed()
        .toList();
  }

  private static long getEntryCount(Host host) {
    return host.getReplica().getStatus().entryCount();
  }

  private static long getConfirmedHeight(Host host) {
    Certificate confirmed = host.getReplica().getHead().blockConfirmation();
    return confirmed == null ? 0 : confirmed.getRank().height();
  }

  static Host findLongestHistory(List<Host> hosts) {
    return Collections.max(hosts, Comparator.comparingLong(FinalAudit::getHeight));
  }

  static long getHeight(Host host) {
    BlockId tip = host.getDisk().getCommittedTip();
    return tip == null ? -1 : tip.height();
  }
}
