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
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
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

  public BlockedSeats getBlockedSeats() {
    return new BlockedSeats(cluster, monitor, hosts);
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
    ReceiptAudit receipts = new ReceiptAudit(options);
    cluster.listReceipts().forEach(receipt -> receipts.checkReceipt(selectHost(), receipt));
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

  private BlockHeader findHeader(BlockId id) {
    return cluster.getHosts().stream()
        .map(host -> host.getDisk().getHeader(id))
        .filter(Objects::nonNull)
        .findFirst()
        .orElseThrow(() -> new IllegalStateException("no host has the header of " + id));
  }

  private void checkLedger(Host reference) {
    Set<EntryKey> orderKeys = new HashSet<>();
    LedgerModel model = new LedgerModel(options, cluster.getGenesisHistory().getGenesis());
    List<EpochRecord> records = reference.getReplica().getHead().history().getRecords();
    int epoch = 0;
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
      while (epoch < block.getHeader().epoch()) {
        model.beginEpoch(records.get(epoch++), this::findHeader);
      }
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

  private Host selectHost() {
    return hosts.get(cluster.getRandom().nextInt(hosts.size()));
  }

  private static BankSet getProvenBanks(Host host) {
    ChainHead head = host.getReplica().getHead();
    return head.history().getCommittee(0).findBanks(Proof.collectKeys(head.proofs()));
  }

  static boolean isInHistory(Host host, BlockHeader header) {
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
