package org.zinnia.consensus.evidence;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.protocol.chain.Certificate;

/**
 * The last commit certificate of a closed epoch that each party has presented, until its blocks are
 * stored. Stolen keys can flood the tables that all certificates share, but evict none of these.
 */
public final class PresentedCommits {
  private final BlockFetcher fetcher;
  private final ForkDetector detector;
  private final Predicate<Certificate> pollDisplaced;
  private final Map<Integer, Certificate> certificates = new TreeMap<>();
  private int rotation;

  /** {@code pollDisplaced} records a certificate as displaced, and returns whether that is done. */
  public PresentedCommits(
      BlockFetcher fetcher, ForkDetector detector, Predicate<Certificate> pollDisplaced) {
    this.fetcher = fetcher;
    this.detector = detector;
    this.pollDisplaced = pollDisplaced;
  }

  /** Takes a verified certificate from a bank, or from the operator. */
  public void addCertificate(int presenter, Certificate committed) {
    certificates.put(presenter, committed);
    fetcher.setPresentedCertificate(presenter, committed);
  }

  /** Call this periodically, before the other users of the requests for closed epochs. */
  public void runTimers() {
    List<Integer> presenters = new ArrayList<>(certificates.keySet());
    Collections.rotate(presenters, rotation++);
    for (int presenter : presenters) {
      Certificate committed = Objects.requireNonNull(certificates.get(presenter));
      fetcher.getDownload(committed).pollBlocks();
      detector.examineCertificate(committed);
      if (Branch.isCommitted(fetcher, committed.getBlockId()) || pollDisplaced.test(committed)) {
        certificates.remove(presenter);
      }
    }
  }
}
