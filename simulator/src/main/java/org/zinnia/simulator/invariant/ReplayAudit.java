package org.zinnia.simulator.invariant;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * Checks the replays of one honest replica's history: whose authority applied, and what they read.
 */
final class ReplayAudit implements BlockSource {
  private record EntryId(int gatewayId, long sequence) {}

  private record Result(BlockHeader header, EntryContent content, Outcome outcome) {}

  private final Cluster cluster;
  private final ClusterOptions options;
  private final MemoryDisk disk;
  private final List<EpochRecord> records;
  private final Ledger ledger;
  private final Map<EntryId, Result> results = new LinkedHashMap<>();
  private long committedReadCount;

  /** {@code reference} must hold every committed block. */
  ReplayAudit(Cluster cluster, Host reference) {
    this.cluster = cluster;
    options = cluster.getOptions();
    disk = reference.getDisk();
    EpochHistory history = reference.getReplica().getHead().history();
    records = history.getRecords();
    ledger = Ledger.fromGenesis(history.getGenesis(), history.getVerifier());
  }

  void checkReplays(Collection<BlockId> checkpoints) {
    if (records.stream().allMatch(record -> record.decision().displaced().isEmpty())) {
      return;
    }
    executeHistory();
    records.forEach(record -> checkSavedEntries(record.decision()));
    checkFinalRevocations(checkpoints);
  }

  @Override
  public @Nullable FullBlock getBlock(BlockId id) {
    return cluster.getHosts().stream()
        .map(Host::getDisk)
        .filter(other -> other.isIntact(id))
        .findFirst()
        .map(other -> other.getBlock(id))
        .orElse(null);
  }

  @Override
  public @Nullable BlockHeader getHeader(BlockId id) {
    FullBlock block = getBlock(id);
    return block == null ? null : block.getHeader();
  }

  @Override
  public @Nullable BlockId getCommittedId(long height) {
    return disk.getCommittedId(height);
  }

  @Override
  public @Nullable FullBlock getCommittedBlock(long height) {
    committedReadCount++;
    return disk.getCommittedBlock(height);
  }

  @Override
  public long findEntryHeight(int gatewayId, long sequence) {
    return disk.findEntryHeight(gatewayId, sequence);
  }

  private void executeHistory() {
    long readLimit = 0;
    for (FullBlock block; (block = disk.getCommittedBlock(ledger.getHeight() + 1)) != null; ) {
      while (ledger.getEpoch() < block.getHeader().epoch()) {
        EpochRecord record = records.get(ledger.getEpoch());
        readLimit += computeReadLimit(record.decision());
        ledger.beginEpoch(record, this);
      }
      ledger.executeCertified(block);
      listResults(block).forEach(result -> results.put(getId(result), result));
    }
    long limit = readLimit;
    Invariant.REPLAY_COST_IS_BOUNDED.check(
        options,
        committedReadCount <= limit,
        () ->
            "the replays read %d committed blocks, expected at most %d"
                .formatted(committedReadCount, limit));
  }

  /** A replay that waits for an earlier one cannot use the index of entries. */
  private long computeReadLimit(Decision decision) {
    long limit = 0;
    for (DisplacedSegment segment : decision.displaced()) {
      long winnerHeight = decision.winner().height();
      limit +=
          listResults(segment).stream().filter(result -> result.outcome != Outcome.APPLIED).count();
      limit +=
          segment.isCommitted()
              ? winnerHeight - Math.max(segment.forkHeight(), decision.findAttestedHeight())
              : 0;
      limit += ledger.isReplaying() ? winnerHeight - segment.forkHeight() : 0;
    }
    return limit;
  }

  private void checkSavedEntries(Decision decision) {
    for (DisplacedSegment segment : decision.displaced()) {
      for (Result saved : segment.isCommitted() ? listResults(segment) : List.<Result>of()) {
        Result current = results.get(getId(saved));
        boolean isKept =
            switch (saved.content.operation()) {
              case Operation.RevokeGateway(int gatewayId) -> isRevoked(gatewayId);
              case Operation.RotateAdminKey _ -> true;
              default ->
                  current != null
                      && (current.outcome != Outcome.REJECTED_GATEWAY_REVOKED
                          || hasWithdrawal(
                              saved.content.gatewayId(),
                              segment.forkHeight(),
                              decision.findAttestedHeight()));
            };
        Invariant.SAVED_ENTRY_KEEPS_ITS_AUTHORITY.check(
            options,
            saved.outcome != Outcome.APPLIED || isKept,
            () ->
                "%s was applied at height %d of a commit-certified branch, and now has outcome=%s"
                    .formatted(
                        saved.content,
                        saved.header.height(),
                        current == null ? null : current.outcome));
      }
    }
  }

  /** Returns whether the gateway was revoked, or its admin key rotated, between the two heights. */
  private boolean hasWithdrawal(int gatewayId, long forkHeight, long attestedHeight) {
    return results.values().stream()
        .filter(
            result ->
                result.header.height() > forkHeight && result.header.height() <= attestedHeight)
        .filter(result -> result.outcome == Outcome.APPLIED)
        .filter(
            result ->
                result.content.gatewayId() == Ids.createAdminId(Ids.getGatewayBank(gatewayId)))
        .map(result -> result.content.operation())
        .anyMatch(
            operation ->
                operation instanceof Operation.RotateAdminKey
                    || operation.equals(new Operation.RevokeGateway(gatewayId)));
  }

  /**
   * A revocation is final if a checkpoint of its own epoch covers it, which follows that epoch's
   * replay.
   */
  private void checkFinalRevocations(Collection<BlockId> checkpoints) {
    Map<Integer, Long> finalHeights = new HashMap<>();
    for (BlockId checkpoint : checkpoints) {
      BlockHeader header = disk.getHeader(checkpoint);
      if (header != null) {
        finalHeights.merge(header.epoch(), header.height(), Math::max);
      }
    }
    Set<Integer> revokedIds = new HashSet<>();
    for (Result result : results.values()) {
      if (result.outcome != Outcome.APPLIED) {
        continue;
      }
      Invariant.FINAL_REVOCATION_HOLDS.check(
          options,
          !revokedIds.contains(result.content.gatewayId()),
          () ->
              "%s is applied at height %d, after a final revocation"
                  .formatted(result.content, result.header.height()));
      if (result.content.operation() instanceof Operation.RevokeGateway(int gatewayId)
          && !result.header.hasFlag(BlockHeader.REPLAY)
          && result.header.height() <= finalHeights.getOrDefault(result.header.epoch(), 0L)) {
        revokedIds.add(gatewayId);
        Invariant.FINAL_REVOCATION_HOLDS.check(
            options,
            isRevoked(gatewayId),
            () -> "gateway " + Ids.formatGatewayId(gatewayId) + " is valid again");
      }
    }
  }

  private boolean isRevoked(int gatewayId) {
    return ledger.getGatewayKeys().getKey(gatewayId) == null;
  }

  private List<Result> listResults(DisplacedSegment segment) {
    List<Result> found = new ArrayList<>();
    for (BlockId id = segment.tip(); id.height() > segment.parentHeight(); ) {
      FullBlock block = requireBlock(id);
      found.addAll(listResults(block));
      id = block.getHeader().getParentId();
    }
    return found;
  }

  private static List<Result> listResults(FullBlock block) {
    List<Result> found = new ArrayList<>();
    block.visitResults(
        (batch, index, outcome, _) ->
            found.add(new Result(block.getHeader(), batch.getEntry(index).content(), outcome)));
    return found;
  }

  private static EntryId getId(Result result) {
    return new EntryId(result.content.gatewayId(), result.content.sequence());
  }
}
