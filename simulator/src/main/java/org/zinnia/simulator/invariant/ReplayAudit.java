package org.zinnia.simulator.invariant;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.api.BlockSource;
import org.zinnia.ledger.api.KeyTableLimits;
import org.zinnia.ledger.api.MemoryPaymentIndex;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

/**
 * Checks the replays of one honest replica's history: whose authority applied, and what they read.
 */
final class ReplayAudit implements BlockSource {

  /** The table evicts keys after a few entries, so the replay must decide the older ones too. */
  private static final KeyTableLimits KEY_TABLE_LIMITS = new KeyTableLimits(4, 1, 8);

  private record Result(BlockHeader header, EntryContent content, Outcome outcome) {}

  private final Cluster cluster;
  private final ClusterOptions options;
  private final MemoryDisk disk;
  private final EpochHistory history;
  private final List<EpochRecord> records;
  private final Ledger ledger;
  private final MemoryPaymentIndex payments = new MemoryPaymentIndex();
  private final CountingPaymentIndex index = new CountingPaymentIndex(payments);
  private final List<Result> results = new ArrayList<>();
  private final ListMultimap<EntryKey, Result> resultsByKey = ArrayListMultimap.create();

  /** The forgotten height at the end of each closed epoch. */
  private final List<Long> forgottenHeights = new ArrayList<>();

  private long committedReadCount;

  /** {@code reference} must hold every committed block. */
  ReplayAudit(Cluster cluster, Host reference) {
    this.cluster = cluster;
    options = cluster.getOptions();
    disk = reference.getDisk();
    history = reference.getReplica().getHead().history();
    records = history.getRecords();
    ledger = Ledger.fromGenesis(history.getGenesis(), history.getVerifier(), KEY_TABLE_LIMITS);
    ledger.setPaymentIndex(index);
  }

  void checkReplays(Collection<BlockId> checkpoints) {
    Map<EntryContent, Long> savedTimes = new HashMap<>();
    records.stream()
        .flatMap(
            record ->
                record.decision().displaced().stream()
                    .filter(segment -> isPresumedSaved(history, record, segment)))
        .flatMap(segment -> listResults(segment).stream())
        .filter(result -> result.outcome == Outcome.APPLIED)
        .forEach(
            result -> savedTimes.merge(result.content, result.header.timestampMillis(), Math::min));
    new ControlAudit(options, history, savedTimes).checkHistory(disk);
    if (records.stream().allMatch(record -> record.decision().displaced().isEmpty())) {
      return;
    }
    executeHistory();
    records.forEach(record -> checkSavedEntries(record));
    records.forEach(record -> checkAttestedLimits(record));
    checkFinalRevocations(checkpoints);
    checkReplayedOutcomes();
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

  /** More culprits than the fault bound can have withheld any segment's commit certificate. */
  static boolean isPresumedSaved(
      EpochHistory history, EpochRecord record, DisplacedSegment segment) {
    Committee closing = history.getCommittee(record.getClosedEpoch());
    return segment.isCommitted()
        || 3 * closing.findBanks(Proof.collectKeys(record.decision().proofs())).size()
            >= closing.getSize();
  }

  private void executeHistory() {
    records.forEach(
        record ->
            forgottenHeights.add(
                ReceiptAudit.findForgottenHeight(disk, record.decision().winner().height())));
    long readLimit = 0;
    for (FullBlock block; (block = disk.getCommittedBlock(ledger.getHeight() + 1)) != null; ) {
      while (ledger.getEpoch() < block.getHeader().epoch()) {
        EpochRecord record = records.get(ledger.getEpoch());
        readLimit += computeReadLimit(record);
        ledger.beginEpoch(record, history, this);
      }
      if (ledger.isReplaying()) {
        executeReplayBlock(block);
      } else {
        ledger.executeCertified(block);
      }
      payments.addBlock(block);
      ledger.setIndexedHeight(ledger.getHeight());
      for (Result result : listResults(block)) {
        results.add(result);
        resultsByKey.put(result.content.getKey(), result);
      }
    }
    long limit = readLimit;
    Invariant.REPLAY_COST_IS_BOUNDED.check(
        options,
        committedReadCount <= limit,
        () ->
            "the replays read %d committed blocks, expected at most %d"
                .formatted(committedReadCount, limit));
  }

  /** Decides the ids and references again, without the read-ahead that the replicas have used. */
  private void executeReplayBlock(FullBlock block) {
    long height = block.getHeader().height();
    long earlierLookupCount = index.getLookupCount();
    Invariant.LEDGER_IS_CORRECT.check(
        options,
        Arrays.equals(ledger.executeAudited(block), block.getOutcomes()),
        () -> "the replay block at height %d has other outcomes in the audit".formatted(height));
    long lookupCount = index.getLookupCount() - earlierLookupCount;
    Invariant.REPLAY_COST_IS_BOUNDED.check(
        options,
        lookupCount <= block.getOutcomes().length,
        () ->
            "the replay block at height %d made %d lookups for %d entries"
                .formatted(height, lookupCount, block.getOutcomes().length));
  }

  private long computeReadLimit(EpochRecord record) {
    Decision decision = record.decision();
    long limit = 0;
    for (DisplacedSegment segment : decision.displaced()) {
      long winnerHeight = decision.winner().height();

      limit +=
          isPresumedSaved(history, record, segment)
              ? winnerHeight - Math.max(segment.forkHeight(), decision.findAttestedHeight())
              : 0;

      // The attested limits of a gateway whose limits changed again are only in a block.
      boolean hasLaterLimit =
          hasApplied(
              decision.findAttestedHeight(),
              winnerHeight,
              content -> content.operation() instanceof Operation.LimitGateway);
      limit +=
          isPresumedSaved(history, record, segment) && hasLaterLimit
              ? Math.max(0, decision.findAttestedHeight() - segment.forkHeight())
              : 0;
    }
    return limit;
  }

  private void checkSavedEntries(EpochRecord record) {
    Decision decision = record.decision();
    for (DisplacedSegment segment : decision.displaced()) {
      for (Result saved : listSavedResults(record, segment)) {
        Result current = findCurrent(record, saved);
        boolean isKept =
            switch (saved.content.operation()) {
              case Operation.RevokeGateway(int gatewayId) -> isRevoked(gatewayId);
              case Operation.RotateAdminKey _ -> true;
              default ->
                  !lacksAuthority(saved, current)
                      || hasWithdrawal(
                          saved.content.gatewayId(),
                          current,
                          segment.forkHeight(),
                          decision.findAttestedHeight());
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

  /**
   * A limit can also reject a copy on the winner or on another displaced branch, and that outcome
   * stays.
   */
  private boolean lacksAuthority(Result saved, @Nullable Result current) {
    if (current == null || current.outcome == Outcome.REJECTED_GATEWAY_REVOKED) {
      return true;
    }
    return (current.outcome == Outcome.REJECTED_LIMIT_EXCEEDED
            || current.outcome == Outcome.REJECTED_NOT_AUTHORIZED)
        && current.header.hasFlag(BlockHeader.REPLAY)
        && records.stream()
                .flatMap(record -> record.decision().displaced().stream())
                .flatMap(segment -> listResults(segment).stream())
                .filter(other -> other.content.getKey().equals(saved.content.getKey()))
                .count()
            == 1;
  }

  /**
   * Returns whether a revocation, a key rotation, a limit or a suspension between the two heights
   * concerns the gateway, and can cause {@code current}.
   */
  private boolean hasWithdrawal(
      int gatewayId, @Nullable Result current, long forkHeight, long attestedHeight) {
    int bank = Ids.getGatewayBank(gatewayId);
    return hasApplied(
        forkHeight,
        attestedHeight,
        content ->
            switch (content.operation()) {
              case Operation.RotateAdminKey _ -> content.gatewayId() == Ids.createAdminId(bank);
              case Operation.RevokeGateway revocation -> revocation.gatewayId() == gatewayId;
              case Operation.LimitGateway limit ->
                  limit.gatewayId() == gatewayId
                      && current != null
                      && current.outcome != Outcome.REJECTED_GATEWAY_REVOKED;
              case Operation.ApproveSuspension approval ->
                  current == null
                      && approval.isSuspended()
                      && approval.bank() == bank
                      && Ids.getGatewayIndex(gatewayId) != 0;
              default -> false;
            });
  }

  private boolean hasApplied(long startHeight, long endHeight, Predicate<EntryContent> condition) {
    return streamApplied(startHeight, endHeight).anyMatch(condition);
  }

  /**
   * Returns the applied entries above {@code startHeight} and up to {@code endHeight}, in order.
   */
  private Stream<EntryContent> streamApplied(long startHeight, long endHeight) {
    return results.stream()
        .filter(
            result ->
                result.header.height() > startHeight
                    && result.header.height() <= endHeight
                    && result.outcome == Outcome.APPLIED)
        .map(Result::content);
  }

  /**
   * The limits that the winner set up to its attested block apply to a commit-certified segment.
   */
  private void checkAttestedLimits(EpochRecord record) {
    Decision decision = record.decision();
    for (DisplacedSegment segment : decision.displaced()) {
      Map<Integer, GatewayLimits> limits = new HashMap<>();
      streamApplied(segment.forkHeight(), decision.findAttestedHeight())
          .forEach(
              content -> {
                if (content.operation() instanceof Operation.LimitGateway limit) {
                  limits.put(limit.gatewayId(), limit.limits());
                }
              });
      for (Result saved : listSavedResults(record, segment)) {
        Result current = findCurrent(record, saved);
        GatewayLimits attested = limits.get(saved.content.gatewayId());
        Invariant.CONTROLS_HOLD.check(
            options,
            attested == null
                || current == null
                || current.outcome != Outcome.APPLIED
                || !current.header.hasFlag(BlockHeader.REPLAY)
                || !current.content.equals(saved.content)
                || !(current.content.operation() instanceof Operation.Transfer transfer)
                || ControlAudit.permitsTransfer(attested, transfer),
            () -> "%s is replayed despite the attested %s".formatted(saved.content, attested));
      }
    }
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
    for (Result result : results) {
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

  private void checkReplayedOutcomes() {
    Set<EntryContent> applied = collectDisplaced(result -> result.outcome == Outcome.APPLIED);
    Set<EntryContent> rejectedAsDone = collectDisplaced(ReplayAudit::isRejectedAsDone);
    for (Result result : results) {
      Invariant.DISPLACED_FAILURE_IS_NOT_PAID.check(
          options,
          result.outcome != Outcome.APPLIED
              || !result.header.hasFlag(BlockHeader.REPLAY)
              || applied.contains(result.content)
              || (RuleVersion.of(result.header).isAtLeast(RuleVersion.VERSION_5)
                  && rejectedAsDone.contains(result.content)),
          () ->
              "%s is applied by the replay at height %d, but by no displaced block"
                  .formatted(result.content, result.header.height()));
    }
  }

  private Set<EntryContent> collectDisplaced(Predicate<Result> condition) {
    return records.stream()
        .flatMap(record -> record.decision().displaced().stream())
        .flatMap(segment -> listResults(segment).stream())
        .filter(condition)
        .map(Result::content)
        .collect(Collectors.toSet());
  }

  private static boolean isRejectedAsDone(Result result) {
    return Ids.getGatewayIndex(result.content.gatewayId()) == 0
        && !(result.content.operation() instanceof Operation.RotateAdminKey)
        && (result.outcome == Outcome.REJECTED_ALREADY_EXISTS
            || result.outcome == Outcome.REJECTED_UNKNOWN_GATEWAY);
  }

  /** Returns the results of {@code segment} that are presumed saved, and that its replay has. */
  private List<Result> listSavedResults(EpochRecord record, DisplacedSegment segment) {
    int epoch = record.getClosedEpoch();
    return isPresumedSaved(history, record, segment)
            && segment.forkHeight() >= forgottenHeights.get(epoch)
        ? listResults(segment).stream()
            .filter(result -> result.header.isLegacy() == record.blockProof().header().isLegacy())
            .toList()
        : List.of();
  }

  /** Returns the first use of the id of {@code saved} that the replay has not forgotten. */
  private @Nullable Result findCurrent(EpochRecord record, Result saved) {
    long forgottenHeight =
        saved.content.id().isSequence() ? 0 : forgottenHeights.get(record.getClosedEpoch());
    return resultsByKey.get(saved.content.getKey()).stream()
        .filter(result -> result.header.height() > forgottenHeight)
        .findFirst()
        .orElse(null);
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
            found.add(new Result(block.getHeader(), batch.getContent(index), outcome)));
    return found;
  }
}
