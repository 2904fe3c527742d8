package org.zinnia.consensus.evidence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;

/**
 * The certificates of presented receipts above the committed tip. One of another branch is no
 * target for the committer, which would wait for blocks that no peer holds. The chain keeps growing
 * instead, and shows the conflict when it passes the certificate's height or rank.
 */
public final class UnreachedCertificates {
  private static final int FORMAT_VERSION = 1;

  /** The lowest ones are kept, because they are reached first. */
  private static final int MAXIMUM_COUNT = 64;

  private static final StoredDocument<List<Certificate>> DOCUMENT =
      StoredDocument.ofList("unreached-certificates", MAXIMUM_COUNT, Certificate::read)
          .withVersion(FORMAT_VERSION);

  private record Presentation(Certificate certificate, long timeMillis) {}

  private final ReplicaContext context;
  private final Committer committer;
  private final ForkDetector detector;
  private final RetainedCommits retainedCommits;
  private final List<Presentation> presentations = new ArrayList<>();
  private List<Certificate> storedCertificates;

  public UnreachedCertificates(
      ReplicaContext context,
      Committer committer,
      ForkDetector detector,
      RetainedCommits retainedCommits) {
    this.context = context;
    this.committer = committer;
    this.detector = detector;
    this.retainedCommits = retainedCommits;
    storedCertificates =
        Objects.requireNonNullElse(DOCUMENT.loadValue(context.getStore()), List.of());
    storedCertificates.forEach(this::addCertificate);
  }

  /** Takes a verified COMMIT or CONFIRM certificate of the current epoch. */
  public void addCertificate(Certificate certificate) {
    if (presentations.stream()
        .noneMatch(held -> held.certificate.statement().equals(certificate.statement()))) {
      presentations.add(new Presentation(certificate, context.getTimeMillis()));
      presentations.sort(Comparator.comparingLong(held -> held.certificate.getRank().height()));
    }
    if (presentations.size() > MAXIMUM_COUNT) {
      presentations.removeLast();
    }
  }

  /**
   * Returns one that is still above every peer's commit certificate after the stall timeout, or
   * null.
   */
  public @Nullable Certificate findUnknownCertificate() {
    return listCertificates(context.getTimeouts().getStallMillis()).stream()
        .filter(
            held -> held.getRank().height() > getCommittedHeight() + committer.getRemainingCount())
        .findFirst()
        .orElse(null);
  }

  /**
   * Call this periodically. Most certificates are reached within one timeout unit, and are not
   * stored.
   */
  public void runTimers() {
    if (committer.isReconciled()) {
      presentations.removeIf(held -> tryResolve(held.certificate));
    }
    saveCertificates(storedCertificates.isEmpty() ? context.getTimeouts().unitMillis() : 0);
  }

  /** Writes those that were presented at least {@code minimumAgeMillis} ago, without a sync. */
  public void saveCertificates(long minimumAgeMillis) {
    List<Certificate> certificates = listCertificates(minimumAgeMillis);
    if (!certificates.equals(storedCertificates)) {
      storedCertificates = certificates;
      DOCUMENT.saveValue(context.getStore(), certificates);
    }
  }

  /** Returns the commit certificates of the current epoch. */
  public List<Certificate> listCommits() {
    return listCertificates(0).stream()
        .filter(
            held ->
                held.statement().kind() == StatementKind.COMMIT
                    && held.statement().epoch() == context.getEpoch())
        .toList();
  }

  private List<Certificate> listCertificates(long minimumAgeMillis) {
    return presentations.stream()
        .filter(held -> context.getTimeMillis() - held.timeMillis >= minimumAgeMillis)
        .map(Presentation::certificate)
        .toList();
  }

  private boolean tryResolve(Certificate certificate) {
    boolean isCommit = certificate.statement().kind() == StatementKind.COMMIT;
    if (certificate.statement().epoch() >= context.getEpoch()
        && certificate.getRank().height() > getCommittedHeight()
        && !(isCommit && committer.isOutranked(certificate))) {
      return false;
    }
    if (!Branch.isCommitted(context.getStore(), certificate.getBlockId())) {
      if (isCommit) {
        retainedCommits.retainCertificate(certificate);
      } else if (certificate.getRank().height() >= context.getStore().getLowestHeight()) {
        context.getListener().onDisplacedCommit(certificate);
      }
    }
    detector.examineCertificate(certificate);
    return true;
  }

  private long getCommittedHeight() {
    return Objects.requireNonNull(context.getStore().getCommittedTip()).height();
  }
}
