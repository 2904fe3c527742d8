package org.zinnia.consensus.recovery;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.IntervalTimer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.consensus.sync.BranchDownload;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;

/**
 * Spreads the commit certificates of displaced blocks that an epoch record lacks, and fetches their
 * blocks, so that every replica can publish the reversals. The host stores the certificates.
 */
public final class DisplacedCommits {
  private static final int PENDING_COUNT = 64;
  private static final int FINISHED_COUNT = 4 * LateCertificates.MAXIMUM_COUNT;

  private final ReplicaContext context;
  private final Committer committer;
  private final BlockFetcher fetcher;
  private final Map<Statement, Certificate> pending = new BoundedMap<>(PENDING_COUNT);
  private final Set<Statement> finished = BoundedMap.createSet(FINISHED_COUNT);
  private final IntervalTimer reportTimer;
  private int rotation;

  public DisplacedCommits(ReplicaContext context, Committer committer, BlockFetcher fetcher) {
    this.context = context;
    this.committer = committer;
    this.fetcher = fetcher;
    reportTimer = new IntervalTimer(context.getConfig().gossipIntervalMillis());
  }

  /** Returns whether {@link #addCertificate} needs this certificate, which may be unverified. */
  public boolean isNew(Certificate certificate) {
    Statement statement = certificate.statement();
    return statement.epoch() < context.getEpoch()
        && statement.kind() == StatementKind.COMMIT
        && statement.instance() == Instance.MAIN
        && !pending.containsKey(statement)
        && isUnfinished(certificate);
  }

  /** Returns whether the certificate's block is neither committed nor known to be fetched. */
  public boolean isUnfinished(Certificate certificate) {
    return !finished.contains(certificate.statement())
        && !Branch.isCommitted(fetcher, certificate.getBlockId());
  }

  /** Takes any verified certificate. */
  public void addCertificate(Certificate certificate) {
    if (isNew(certificate)) {
      pending.put(certificate.statement(), certificate);
    }
  }

  /** Adds a verified certificate, and returns whether the host has been told of its blocks. */
  public boolean pollCertificate(Certificate certificate) {
    addCertificate(certificate);
    return finished.contains(certificate.statement());
  }

  /**
   * Returns the stored commit certificates of closed epochs in turn, or null if there is none. A
   * CONFIRM certificate in a status would vouch for its state root, which retired keys can invent.
   */
  public @Nullable Certificate selectCertificate() {
    List<Certificate> stored =
        context.getEpoch() == 0
            ? List.of()
            : LateCertificates.load(context.getStore()::getDocument).stream()
                .filter(certificate -> certificate.statement().epoch() < context.getEpoch())
                .filter(certificate -> certificate.statement().kind() == StatementKind.COMMIT)
                .toList();
    if (stored.isEmpty()) {
      return null;
    }
    Certificate selected = stored.get(Math.floorMod(rotation++, stored.size()));
    // A restart can have interrupted the download of its blocks.
    addCertificate(selected);
    return selected;
  }

  /** Call this periodically. */
  public void runTimers() {
    if (committer.isReconciled()) {
      pending.values().removeIf(this::pollBlocks);
      if (!pending.isEmpty() && reportTimer.tryRestart(context.getTimeMillis())) {
        reportMissingBranches();
      }
    }
  }

  /**
   * The blocks may be lost, and the host must not call its reversals complete without them. One
   * certificate for each epoch shows that, however many a closed epoch's keys invent.
   */
  private void reportMissingBranches() {
    long lowestHeight = context.getStore().getLowestHeight();
    LateCertificates.selectHighestPerEpoch(
            pending.values().stream().filter(missing -> missing.getRank().height() > lowestHeight))
        .forEach(context.getListener()::onDisplacedCommit);
  }

  private boolean pollBlocks(Certificate certificate) {
    BranchDownload download = fetcher.getDownload(certificate);
    Branch branch = download.pollBlocks();
    if (branch == null && !download.isRefuted()) {
      return false;
    }
    // A report that the decision omits can have caused their download.
    if (branch != null && !hasWholeLateBlocks(branch, certificate.statement().epoch())) {
      fetcher.getSignatureGap().addLateBranch(certificate.getBlockId(), branch.forkHeight());
    }
    finished.add(certificate.statement());
    if (!download.isRefuted() && !Branch.isCommitted(fetcher, certificate.getBlockId())) {
      context.getListener().onDisplacedCommit(certificate);
    }
    return true;
  }

  /**
   * Examines only the blocks that the decision of {@code epoch} does not have. Receipts present a
   * certificate for each block of a displaced branch, so the whole branch would be quadratic work.
   */
  private boolean hasWholeLateBlocks(Branch branch, int epoch) {
    long decidedHeight =
        context.getHistory().getRecords().get(epoch).decision().displaced().stream()
            .map(segment -> fetcher.getDownload(segment.tip(), BankSet.EMPTY).pollHeaders())
            .filter(Objects::nonNull)
            .mapToLong(branch::findCommonHeight)
            .reduce(branch.forkHeight(), Math::max);
    return branch.suffix().reversed().stream()
        .limit(branch.getHeight() - decidedHeight)
        .allMatch(context.getStore()::hasWholeBlock);
  }
}
