package org.zinnia.consensus.chain;

import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.VerifiedCertificate;

/** The commit certificates of the current epoch that the committed chain has not reached. */
final class CommitTargets {
  private static final int SKIPPED_TARGET_COUNT = 256;

  /** Within this distance, a catch-up also fetches the blocks above its target. */
  private static final int LOOKAHEAD_BLOCK_COUNT = 512;

  private final ReplicaContext context;
  private final Executor executor;
  private final BlockFetcher fetcher;
  private final Consumer<Certificate> onReleased;

  /** Targets that a higher one replaced. Each is compared with the chain when that reaches it. */
  private final Set<Certificate> skippedTargets = BoundedMap.createSet(SKIPPED_TARGET_COUNT);

  private @Nullable VerifiedCertificate target;
  private @Nullable VerifiedCertificate highestTarget;

  /** Since when no peer has supplied the header of {@link #target}. */
  private long headerMissingSinceMillis = Long.MAX_VALUE;

  /** {@code onReleased} takes a certificate whose block the chain is not known to contain. */
  CommitTargets(
      ReplicaContext context,
      Executor executor,
      BlockFetcher fetcher,
      Consumer<Certificate> onReleased) {
    this.context = context;
    this.executor = executor;
    this.fetcher = fetcher;
    this.onReleased = onReleased;
  }

  void addTarget(VerifiedCertificate committed) {
    if (highestTarget != null) {
      skippedTargets.add(highestTarget.certificate());
    }
    highestTarget = committed;
    fetcher.recordCommit(committed.getBlockId());
  }

  boolean hasTarget() {
    return target != null || highestTarget != null;
  }

  long getRemainingCount() {
    long height = context.getHistory().getStartHeader(context.getEpoch()).height();
    if (highestTarget != null) {
      height = highestTarget.getRank().height();
    }
    return Math.max(0, height - executor.getCommittedId().height());
  }

  @Nullable Certificate findUnavailableTarget() {
    return target != null
            && context.getTimeMillis() - context.getTimeouts().getStallMillis()
                > headerMissingSinceMillis
        ? target.certificate()
        : null;
  }

  /**
   * Headers are fetched backward, so the target stays fixed until it is reached, unless the highest
   * one needs no fetch or cannot extend it.
   */
  VerifiedCertificate selectTarget() {
    boolean isReplaced =
        target == null
            || (highestTarget != null
                && (executor.isExecuted(highestTarget.getBlockId())
                    || highestTarget.getRank().height() <= target.getRank().height()));
    VerifiedCertificate selected = Objects.requireNonNull(isReplaced ? highestTarget : target);
    if (!selected.equals(target)) {
      headerMissingSinceMillis = Long.MAX_VALUE;
    }
    target = selected;
    return selected;
  }

  /** The target is fixed, so the links would otherwise be idle while its last blocks execute. */
  void prefetchHighestTarget() {
    fetcher.setUnpushedHeight(executor.getCommittedId().height() + getRemainingCount());
    if (highestTarget != null && getRemainingCount() <= LOOKAHEAD_BLOCK_COUNT) {
      fetcher.getDownload(highestTarget.certificate()).requestNextBlocks();
    }
  }

  /** The selected target is reached or conflicts. */
  void finishTarget(VerifiedCertificate selected) {
    target = null;
    highestTarget = selected.equals(highestTarget) ? null : highestTarget;
  }

  void trackMissingHeader(VerifiedCertificate unreached) {
    headerMissingSinceMillis =
        fetcher.getHeader(unreached.getBlockId()) == null
            ? Math.min(headerMissingSinceMillis, context.getTimeMillis())
            : Long.MAX_VALUE;
    if (findUnavailableTarget() != null) {
      onReleased.accept(unreached.certificate());
    }
  }

  /** Drops the skipped targets to which the committed chain cannot grow any more. */
  void compareSkippedTargets(Predicate<Certificate> isOutranked) {
    skippedTargets.removeIf(
        skipped -> {
          if (skipped.getRank().height() > executor.getCommittedId().height()
              && !isOutranked.test(skipped)) {
            return false;
          }
          if (!Branch.isCommitted(context.getStore(), skipped.getBlockId())) {
            onReleased.accept(skipped);
          }
          return true;
        });
  }

  void clearSkippedTargets() {
    skippedTargets.clear();
  }

  /** Gives up the targets of a closed epoch. */
  void releaseTargets() {
    Stream.of(target, highestTarget)
        .filter(Objects::nonNull)
        .forEach(unreached -> onReleased.accept(unreached.certificate()));
    skippedTargets.clear();
    target = null;
    highestTarget = null;
  }
}
