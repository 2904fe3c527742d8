package org.zinnia.history.branch;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;

/**
 * The displaced branches whose commit certificates this replica knows. Thread-safe; reads the disk.
 */
public final class BranchRegistry {
  /** A fork produces many; the reports of its recovery cover all but a withheld one. */
  private static final int MAXIMUM_OPEN_EPOCH_COUNT = 8;

  /**
   * The branches change only with these. The lowest height falls as a backfill stores older ones.
   */
  private record Inputs(int epoch, boolean isBackfilling, List<Certificate> lateCertificates) {}

  private final ChainSource chain;
  private @Nullable List<Certificate> lateCertificates;
  private @Nullable Inputs inputs;
  private List<BranchView> branches = List.of();

  public BranchRegistry(ChainSource chain) {
    this.chain = chain;
  }

  /** Returns no branches during a recovery, when the dispositions are not decided. */
  public synchronized List<BranchView> listBranches(ChainHead head) {
    if (head.history().getEpoch() == 0 || !chain.isReconciled(head)) {
      return List.of();
    }
    Inputs current =
        new Inputs(
            head.history().getEpoch(),
            chain.getStore().getLowestHeight() > 0,
            getLateCertificates());
    if (!current.equals(inputs)) {
      Map<DisplacedBranch, BranchView> known = new HashMap<>();
      branches.forEach(view -> known.put(view.getBranch(), view));
      branches =
          DisplacedBranch.listBranches(head.history(), current.lateCertificates, chain.getStore())
              .stream()
              .map(branch -> known.getOrDefault(branch, new BranchView(branch, chain)))
              .toList();
      inputs = current;
    }
    return branches;
  }

  public boolean isCovered(ChainHead head, BlockId id) {
    return listBranches(head).stream().anyMatch(view -> view.getBranch().containsBlock(id));
  }

  /**
   * Stores a verified commit certificate of a block that this replica holds but has not committed.
   */
  public synchronized void addCertificate(ChainHead head, Certificate certificate) {
    int epoch = head.history().getEpoch();
    List<Certificate> certificates = new ArrayList<>(getLateCertificates());
    if (chain.isReconciled(head) && chain.getStore().getLowestHeight() == 0) {
      List<Certificate> needed =
          listBranches(head).stream().map(view -> view.getBranch().certificate()).toList();
      if (certificates.size() >= LateCertificates.MAXIMUM_COUNT) {
        // One branch has a certificate at each height, and its highest covers the others.
        certificates.removeIf(stored -> isCoveredByOther(head, stored));
      }
      certificates.removeIf(
          stored -> stored.statement().epoch() < epoch && !needed.contains(stored));
    }
    long openEpochCount =
        certificates.stream().filter(stored -> stored.statement().epoch() == epoch).count();
    if (certificates.size() >= LateCertificates.MAXIMUM_COUNT
        || (certificate.statement().epoch() == epoch && openEpochCount >= MAXIMUM_OPEN_EPOCH_COUNT)
        || certificates.stream()
            .anyMatch(stored -> stored.getBlockId().equals(certificate.getBlockId()))) {
      return;
    }
    certificates.add(certificate);
    lateCertificates = List.copyOf(certificates);
    byte[] document = LateCertificates.encodeDocument(certificates);
    chain.saveDocument(LateCertificates.DOCUMENT_NAME, document);
  }

  /** Takes a verified commit certificate whose displaced blocks have all become readable. */
  synchronized void addStoredBranch(ChainHead head, Certificate certificate) {
    // Listing the branches reads every displaced header, and each presented receipt can come here.
    if (isCovered(head, certificate.getBlockId())) {
      return;
    }
    inputs = null;
    if (!isCovered(head, certificate.getBlockId())) {
      addCertificate(head, certificate);
    }
  }

  private boolean isCoveredByOther(ChainHead head, Certificate certificate) {
    return listBranches(head).stream()
        .map(BranchView::getBranch)
        .anyMatch(
            branch ->
                !branch.certificate().equals(certificate)
                    && branch.containsBlock(certificate.getBlockId()));
  }

  private List<Certificate> getLateCertificates() {
    if (lateCertificates == null) {
      lateCertificates = LateCertificates.load(chain.getStore()::getDocument);
    }
    return lateCertificates;
  }
}
