package org.zinnia.consensus.evidence;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;

/**
 * The commit certificates that this replica has held and that its committed chain is not known to
 * extend: after a snapshot, a lost block, a rollback or a loss of the data directory. Each can be
 * the only evidence of a fork. It is stored and gossiped until the chain is shown to contain its
 * block, or its epoch is closed and its blocks are recorded as displaced.
 */
public final class RetainedCommits {
  private static final int FORMAT_VERSION = 1;

  /** Each of the causes adds at most three. */
  private static final int MAXIMUM_COUNT = 64;

  private static final StoredDocument<List<Certificate>> DOCUMENT =
      StoredDocument.ofList("retained-commits", MAXIMUM_COUNT, Certificate::read)
          .withVersion(FORMAT_VERSION);

  private final ReplicaContext context;
  private final Committer committer;
  private final BlockFetcher fetcher;
  private final ForkDetector detector;
  private final Predicate<Certificate> pollDisplaced;
  private final Map<Statement, Certificate> certificates = new BoundedMap<>(MAXIMUM_COUNT);
  private int rotation;

  /**
   * {@code pollDisplaced} records a closed epoch's certificate as displaced, and returns whether
   * that is done.
   */
  public RetainedCommits(
      ReplicaContext context,
      Committer committer,
      BlockFetcher fetcher,
      ForkDetector detector,
      Predicate<Certificate> pollDisplaced) {
    this.context = context;
    this.committer = committer;
    this.fetcher = fetcher;
    this.detector = detector;
    this.pollDisplaced = pollDisplaced;
    List<Certificate> stored = DOCUMENT.loadValue(context.getStore());
    Objects.requireNonNullElse(stored, List.<Certificate>of())
        .forEach(certificate -> certificates.put(certificate.statement(), certificate));
  }

  /** Takes a verified commit certificate. Call this before the write that removes its block. */
  public void retainCertificate(Certificate committed) {
    if (certificates.putIfAbsent(committed.statement(), committed) == null) {
      saveCertificates();
    }
  }

  /** Returns the retained certificates in turn, or null if there is none. */
  public @Nullable Certificate selectCertificate() {
    return certificates.isEmpty()
        ? null
        : List.copyOf(certificates.values()).get(Math.floorMod(rotation++, certificates.size()));
  }

  /** Call this periodically. */
  public void runTimers() {
    if (committer.isReconciled() && certificates.values().removeIf(this::tryResolve)) {
      saveCertificates();
    }
  }

  private boolean tryResolve(Certificate committed) {
    int epoch = committed.statement().epoch();
    long height = committed.getRank().height();
    BlockId ownId = fetcher.pollCommittedId(height);
    if (committed.getBlockId().equals(ownId)) {
      return true;
    }
    boolean isClosed = epoch < context.getEpoch();
    boolean isDisplaced =
        isClosed
            && (ownId != null || height > context.getHistory().getStartHeader(epoch + 1).height());
    if (isDisplaced
        || ((ownId != null || committer.isOutranked(committed)) && epoch == context.getEpoch())) {
      detector.examineCertificate(committed);
    }
    return isDisplaced && pollDisplaced.test(committed);
  }

  private void saveCertificates() {
    DOCUMENT.saveValue(context.getStore(), List.copyOf(certificates.values()));
  }
}
