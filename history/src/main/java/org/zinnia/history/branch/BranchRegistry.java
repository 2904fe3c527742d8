package org.zinnia.history.branch;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * The displaced branches whose commit certificates this replica knows, and the rule for which late
 * certificates it stores. Thread-safe; reads the disk.
 */
public final class BranchRegistry {
  /** A fork produces many; the reports of its recovery cover all but a withheld one. */
  private static final int MAXIMUM_OPEN_EPOCH_COUNT = 8;

  /** A closed epoch's keys can invent any number. The other half is for known presenters. */
  private static final int SHARED_COUNT = LateCertificates.MAXIMUM_COUNT / 2;

  private static final int PRESENTER_COUNT = 4;

  /** A branch's first missing block, with what the store knew when it was found. */
  private record Gap(BlockId id, boolean hasHeader, boolean isBackfilled) {
    static Gap read(BlockId id, ChainStore store) {
      return new Gap(id, store.getHeader(id) != null, id.height() > store.getLowestHeight());
    }
  }

  /** The listing changes only with these, or when a gap closes. */
  private record Inputs(ChainStore store, int epoch, List<Certificate> lateCertificates) {}

  private final ChainSource chain;
  private final Set<Certificate> unstoredCertificates = ConcurrentHashMap.newKeySet();

  /** Of the certificates that this run has stored beyond the shared half. Core thread. */
  private final Map<Certificate, Integer> presenters = new HashMap<>();

  private byte @Nullable [] document;
  private List<Certificate> lateCertificates = List.of();
  private @Nullable Inputs inputs;
  private List<Gap> gaps = List.of();
  private BranchListing listing = BranchListing.EMPTY;

  public BranchRegistry(ChainSource chain) {
    this.chain = chain;
  }

  /**
   * Returns no branches during a recovery, when the dispositions are not decided. Returns the same
   * object while nothing has changed.
   */
  public synchronized BranchListing listBranches(ChainHead head) {
    if (head.history().getEpoch() == 0 || !chain.createReader(head).isReconciled()) {
      return BranchListing.EMPTY;
    }
    ChainStore store = chain.getStore();
    Inputs current = new Inputs(store, head.history().getEpoch(), loadLateCertificates(store));
    if (!current.equals(inputs)
        || gaps.stream().anyMatch(gap -> !gap.equals(Gap.read(gap.id, store)))) {
      readListing(head.history(), current);
    }
    return listing;
  }

  /** Returns false for a certificate that tells nothing new, and so needs no signature check. */
  public boolean isEvidence(ChainHead head, Certificate certificate) {
    BlockId id = certificate.getBlockId();
    return !Branch.isCommitted(chain.getStore(), id) && listBranches(head).findBranch(id) == null;
  }

  /**
   * Takes the verified certificate of a receipt or a cursor, and passes it to the replica.
   *
   * @param presenter the caller's bank, or a constant of {@link LateCertificates}
   */
  public CompletableFuture<Boolean> presentCertificate(
      ChainHead head, Certificate certificate, int presenter) {
    BlockId id = certificate.getBlockId();
    BlockId committedId = chain.getStore().getCommittedId(id.height());
    // In the open epoch, a block above the committed tip usually just has not arrived yet.
    boolean isDisplaced =
        committedId == null
            ? certificate.statement().epoch() < head.history().getEpoch()
            : !committedId.equals(id);
    // Final receipts of heights that await the backfill are common, and would fill the document.
    boolean isRecordable =
        certificate.statement().kind() == StatementKind.COMMIT
            || (certificate.statement().kind() == StatementKind.CONFIRM
                && id.height() >= chain.getStore().getLowestHeight());
    if (isDisplaced && isRecordable) {
      addCertificate(head, certificate, presenter);
    }
    return chain.runOnCore(replica -> replica.submitCertificate(certificate, presenter));
  }

  /** Stores a verified COMMIT or CONFIRM certificate, unless a listed branch covers it. */
  void addCertificate(ChainHead head, Certificate certificate, int presenter) {
    if (listBranches(head).findBranch(certificate.getBlockId()) != null || isStored(certificate)) {
      return;
    }
    int epoch = head.history().getEpoch();
    List<Certificate> obsolete = listObsoleteCertificates(head);
    chain
        .runOnCore(_ -> storeCertificate(epoch, certificate, presenter, obsolete))
        .exceptionally(
            _ ->
                unstoredCertificates.size() < LateCertificates.MAXIMUM_COUNT
                    && unstoredCertificates.add(certificate));
  }

  /**
   * Stores a peer's verified CONFIRM certificate, unless a missing branch of its epoch is at least
   * as high. Otherwise replicas with full documents would evict and store each other's certificates
   * forever.
   */
  void addGossipedConfirmation(ChainHead head, Certificate certificate) {
    if (chain.createReader(head).isReconciled()
        && listBranches(head).missingLateCertificates().stream()
            .noneMatch(
                missing ->
                    missing.statement().epoch() == certificate.statement().epoch()
                        && missing.getRank().height() >= certificate.getRank().height())) {
      addCertificate(head, certificate, LateCertificates.ANONYMOUS);
    }
  }

  /** Returns and forgets the certificates whose write a reload of the replica has dropped. */
  List<Certificate> takeUnstoredCertificates() {
    List<Certificate> certificates = List.copyOf(unstoredCertificates);
    certificates.forEach(unstoredCertificates::remove);
    return certificates;
  }

  private synchronized boolean isStored(Certificate certificate) {
    return loadLateCertificates(chain.getStore()).stream()
        .anyMatch(stored -> isDuplicate(stored, certificate));
  }

  /** A CONFIRM certificate does not replace a COMMIT certificate, which also yields a branch. */
  private static boolean isDuplicate(Certificate stored, Certificate certificate) {
    return stored.getBlockId().equals(certificate.getBlockId())
        && stored.statement().kind() == certificate.statement().kind();
  }

  private void readListing(EpochHistory history, Inputs current) {
    ChainStore store = current.store;
    // The gaps are read first, so one that closes meanwhile causes another listing.
    List<Gap> foundGaps = new ArrayList<>();
    List<BlockId> missingTips = new ArrayList<>();
    for (EpochRecord record : history.getRecords()) {
      for (DisplacedSegment segment : record.decision().displaced()) {
        if (segment.isCommitted() && collectGap(segment.tip(), store, foundGaps)) {
          missingTips.add(segment.tip());
        }
      }
    }
    List<Certificate> gapCertificates = new ArrayList<>();
    for (Certificate late : current.lateCertificates) {
      if (collectGap(late.getBlockId(), store, foundGaps)) {
        gapCertificates.add(late);
      }
    }
    List<DisplacedBranch> branches =
        DisplacedBranch.listBranches(history, current.lateCertificates, store);
    List<Certificate> missingLateCertificates =
        current.lateCertificates.stream()
            .filter(late -> late.statement().epoch() < history.getEpoch())
            .filter(
                late ->
                    gapCertificates.contains(late)
                        || DisplacedBranch.isUnlistedConfirmation(late, branches, store))
            .toList();
    Map<DisplacedBranch, BranchReader> known = new HashMap<>();
    listing.views().forEach(view -> known.put(view.getBranch(), view));
    listing =
        new BranchListing(
            branches.stream()
                .map(branch -> known.getOrDefault(branch, new BranchReader(branch, chain)))
                .toList(),
            missingTips,
            missingLateCertificates);
    gaps = foundGaps;
    inputs = current;
  }

  private static boolean collectGap(BlockId tip, ChainStore store, List<Gap> gaps) {
    long lowestHeight = store.getLowestHeight();
    BlockId id = DisplacedBranch.findGap(tip, store, _ -> {});
    if (id != null) {
      boolean isBackfilled = id.height() > lowestHeight;
      gaps.add(new Gap(id, !isBackfilled && store.getHeader(id) != null, isBackfilled));
    }
    return id != null;
  }

  /**
   * A certificate of a closed epoch is obsolete if its block is committed or another one covers it.
   * One whose blocks are missing is dropped only when the shared half is full, and never the
   * highest of its epoch, which marks the reversals as incomplete.
   */
  private synchronized List<Certificate> listObsoleteCertificates(ChainHead head) {
    ChainStore store = chain.getStore();
    if (!chain.createReader(head).isReconciled() || store.getLowestHeight() > 0) {
      return List.of();
    }
    List<DisplacedBranch> branches =
        listBranches(head).views().stream().map(BranchReader::getBranch).toList();
    List<Certificate> stored = loadLateCertificates(store);
    boolean isFull = stored.size() >= SHARED_COUNT;
    List<Certificate> highestMissing =
        LateCertificates.selectHighestPerEpoch(
            listBranches(head).missingLateCertificates().stream());
    List<Certificate> obsolete = new ArrayList<>();
    for (Certificate certificate : stored) {
      BlockId id = certificate.getBlockId();
      boolean isTip =
          branches.stream().anyMatch(branch -> branch.certificate().equals(certificate));
      boolean isCovered =
          branches.stream()
              .anyMatch(
                  branch -> !branch.certificate().equals(certificate) && branch.containsBlock(id));
      // The cursors refer to a branch by its tip, so a covered tip stays as long as there is space.
      boolean isObsolete =
          isTip ? isFull && isCovered : isFull || isCovered || Branch.isCommitted(store, id);
      if (isObsolete
          && !highestMissing.contains(certificate)
          && certificate.statement().epoch() < head.history().getEpoch()) {
        obsolete.add(certificate);
      }
    }
    return obsolete;
  }

  /** Core thread. It reads the document again, because another write can have come first. */
  private void storeCertificate(
      int epoch, Certificate certificate, int presenter, List<Certificate> obsolete) {
    ChainStore store = chain.getStore();
    List<Certificate> certificates = new ArrayList<>(LateCertificates.load(store::getDocument));
    certificates.removeAll(obsolete);
    long openEpochCount =
        certificates.stream()
            .filter(stored -> stored.statement().epoch() == epoch)
            .filter(stored -> stored.statement().kind() == certificate.statement().kind())
            .count();
    presenters.keySet().removeAll(obsolete);
    boolean isShared = certificates.size() < SHARED_COUNT;
    boolean hasOwnSpace =
        presenter != LateCertificates.ANONYMOUS
            && certificates.size() < LateCertificates.MAXIMUM_COUNT
            && Collections.frequency(presenters.values(), presenter) < PRESENTER_COUNT;
    if ((isShared || hasOwnSpace)
        && (certificate.statement().epoch() != epoch || openEpochCount < MAXIMUM_OPEN_EPOCH_COUNT)
        && certificates.stream().noneMatch(stored -> isDuplicate(stored, certificate))) {
      certificates.add(certificate);
      if (!isShared) {
        presenters.put(certificate, presenter);
      }
      store.putDocument(
          LateCertificates.DOCUMENT_NAME, LateCertificates.encodeDocument(certificates));
    }
  }

  private List<Certificate> loadLateCertificates(ChainStore store) {
    byte[] stored = store.getDocument(LateCertificates.DOCUMENT_NAME);
    if (!Arrays.equals(stored, document)) {
      lateCertificates = LateCertificates.decodeDocument(stored);
      document = stored;
    }
    return lateCertificates;
  }
}
