package org.zinnia.history.receipt;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/**
 * Builds receipts and reversal proofs from the store as of one {@link ChainHead}. Any thread; reads
 * the disk.
 */
public final class ChainReader {
  /** A closed epoch's keys can invent a block, so its fork may cost at most 128 MB of index. */
  private static final long MAXIMUM_UNKNOWN_FORK_ENTRY_COUNT = 1 << 24;

  private final ChainStore store;
  private final ResultReader results;
  private final ChainHead head;

  public ChainReader(ChainStore store, ChainHead head) {
    this(new ResultReader(store), head);
  }

  /** Uses the store and the caches of {@code results}. */
  public ChainReader(ResultReader results, ChainHead head) {
    store = results.getBlocks();
    this.results = results;
    this.head = head;
  }

  /** Returns the highest height that has a block proof. */
  public long getReadableHeight() {
    Certificate committed = head.isStale() ? null : head.commitCertificate();
    return Math.max(getFinalHeight(), committed == null ? 0 : committed.getRank().height());
  }

  /** Returns whether every recovery in the head is applied to the store, with its replay. */
  public boolean isReconciled() {
    return !head.isStale()
        && getReadableHeight() > head.history().getStartHeader(head.history().getEpoch()).height();
  }

  /**
   * Returns a final proof if the block is final, or null if it is not provably committed. A
   * certificate of a closed epoch comes with the path to that epoch's winner, once the store has
   * it.
   */
  public @Nullable BlockProof findBlockProof(BlockHeader header) {
    BlockProof proof = findCertifiedProof(header);
    return proof == null ? null : addWinnerPath(proof);
  }

  /** Returns the proof of a committed block, or throws {@link DataUnavailableException}. */
  public BlockProof readBlockProof(BlockHeader header) {
    BlockProof proof = findBlockProof(header);
    if (proof == null
        || head.history().classifyBlockProof(proof) == BlockVerdict.CERTIFIED_IN_CLOSED_EPOCH) {
      throw new DataUnavailableException(
          "the replica cannot prove the block at height " + header.height() + " yet");
    }
    return proof;
  }

  /** Returns {@code proof} itself unless its epoch is closed and its block precedes the winner. */
  public BlockProof addWinnerPath(BlockProof proof) {
    int epoch = proof.certificate().statement().epoch();
    List<Digest> path =
        epoch < head.history().getEpoch()
            ? findHistoryPath(proof.header().computeId(), head.history().getStartHeader(epoch + 1))
            : null;
    return path == null ? proof : proof.withWinnerPath(path);
  }

  private @Nullable BlockProof findCertifiedProof(BlockHeader header) {
    Certificate confirmed = head.findFinalCertificate();
    Certificate certificate =
        confirmed != null && header.height() <= getFinalHeight()
            ? confirmed
            : head.commitCertificate();
    if (certificate == null || header.height() > getReadableHeight()) {
      return null;
    }
    BlockId id = header.computeId();
    if (id.equals(certificate.getBlockId())) {
      return new BlockProof(header, null, certificate);
    }
    BlockHeader certified = store.getHeader(certificate.getBlockId());
    List<Digest> path = certified == null ? null : findHistoryPath(id, certified);
    return certified == null || path == null
        ? null
        : new BlockProof(header, new BlockProof.Descendant(certified, path), certificate);
  }

  /** Returns null without a provable result. Only {@link #isUnused} tells that there is none. */
  public @Nullable Receipt findReceipt(EntryKey key) {
    return proveResult(results.findCommittedResult(key));
  }

  /** The same for a sequence number. */
  public @Nullable Receipt findReceipt(int gatewayId, long sequence) {
    return findReceipt(EntryKey.of(gatewayId, EntryId.ofSequence(sequence)));
  }

  /** Returns null if {@code result} is null, or not provably committed. */
  public @Nullable Receipt proveResult(ResultReader.@Nullable Result result) {
    BlockProof proof = result == null ? null : findBlockProof(result.getHeader());
    return result == null || proof == null ? null : result.createReceipt(proof);
  }

  /** The ledger has forgotten the payment ids and references up to this height. */
  public long getForgottenHeight() {
    return head.payments().forgottenHeight();
  }

  /** Returns whether the replica knows that {@code key} is unused, or forgotten. */
  public boolean isUnused(EntryKey key) {
    return !head.isStale() && isAbsentFromStore(key);
  }

  /** Like {@link #isUnused}, but also during an epoch change, whose replay can use the key. */
  public boolean isAbsentFromStore(EntryKey key) {
    return switch (results.getLocator().readEntryHeight(key, getForgottenHeight())) {
      case StoreRead.Present<Long> _ -> false;
      case StoreRead.Absent<Long> _ -> true;
      case StoreRead.Unavailable<Long> unavailable ->
          unavailable.cause() == StoreRead.Cause.NOT_BACKFILLED
              && key.id().isSequence()
              && isUnusedBelowLowestHeight(key.owner(), key.id().low());
    };
  }

  /**
   * Returns null unless the receipt's block is displaced, a later epoch has committed its replay,
   * and the replica can read what became of its key.
   */
  public @Nullable ReversalProof findReversalProof(Receipt receipt) {
    return findReversalProof(receipt, /* acceptsMissingCulprits= */ false);
  }

  /** With {@code acceptsMissingCulprits}, the result names no culprit if too few are proven. */
  public @Nullable ReversalProof findReversalProof(
      Receipt receipt, boolean acceptsMissingCulprits) {
    int epoch = receipt.getEpoch();
    BlockId displacedId = receipt.blockProof().header().computeId();
    if (epoch >= head.history().getEpoch()
        || !isReconciled()
        || Branch.isCommitted(store, displacedId)) {
      return null;
    }
    List<Proof> causes = findCauses(epoch);
    if (causes == null && acceptsMissingCulprits) {
      causes = List.of();
    }
    try {
      return causes == null
          ? null
          : new ReversalProof(
              receipt,
              readDisplacement(epoch, displacedId.height()),
              causes,
              readCurrentReceipt(receipt));
    } catch (DataUnavailableException exception) {
      return null;
    }
  }

  /**
   * Returns the receipt that has replaced {@code displaced}, or null if its key is unused. Throws
   * {@link DataUnavailableException}.
   */
  private @Nullable Receipt readCurrentReceipt(Receipt displaced) {
    EntryKey key = displaced.content().getKey();
    ResultReader.Result current =
        key.id().isSequence()
            ? results.findCommittedResult(key)
            : results.requireSurvivingResult(
                key, displaced.getEpoch(), findUnusedHeight(displaced), getForgottenHeight());
    if (current == null && key.id().isSequence() && !isUnused(key)) {
      throw new DataUnavailableException("the replica cannot tell yet whether " + key + " is used");
    }
    return current == null ? null : current.createReceipt(readBlockProof(current.getHeader()));
  }

  /**
   * Returns a height, at most that of the fork, above which the id of {@code displaced} was unused
   * at the fork. Only a fork beyond the horizon needs the headers of its branch for that.
   */
  private long findUnusedHeight(Receipt displaced) {
    BlockHeader header = displaced.blockProof().header();
    Decision decision = head.history().getRecords().get(displaced.getEpoch()).decision();
    long listedHeight = Math.min(header.height() - 1, decision.winner().height());
    for (DisplacedSegment segment : decision.displaced()) {
      listedHeight = Math.min(listedHeight, segment.forkHeight());
    }
    long horizonHeight = Math.max(header.getHorizon().height(), getForgottenHeight());
    if (horizonHeight <= Math.min(listedHeight, header.checkpointHeight())) {
      return horizonHeight;
    }
    Branch branch = Branch.find(store, header.computeId());
    if (branch != null) {
      return branch.forkHeight();
    }
    long height =
        Math.min(listedHeight, Math.max(header.getHorizon().height(), header.checkpointHeight()));
    BlockId id = store.getCommittedId(height);
    if (id == null
        || decision.winner().entryCount() - store.requireHeader(id).entryCount()
            > MAXIMUM_UNKNOWN_FORK_ENTRY_COUNT) {
      throw new DataUnavailableException(
          "the replica cannot search for the displaced id from height " + height);
    }
    return height;
  }

  /** Returns the proofs against those who forked {@code epoch}, or null if they name too few. */
  public @Nullable List<Proof> findCauses(int epoch) {
    List<Proof> causes = listCauses(epoch);
    Committee committee = head.history().getCommittee(epoch);
    return committee.findBanks(Proof.collectKeys(causes)).size()
            > Thresholds.getFaultBound(committee.getSize())
        ? causes
        : null;
  }

  /** Like {@link #findCauses}, but for any number of culprits. */
  public List<Proof> listCauses(int epoch) {
    EpochHistory history = head.history();
    Committee committee = history.getCommittee(epoch);
    List<Proof> causes = new ArrayList<>(ReversalProof.selectCauses(head.proofs(), history, epoch));
    // The pool drops a proof of the decision if it holds another one of a later epoch.
    for (Proof decided : ReversalProof.listDecidedProofs(history, epoch)) {
      if (!committee
          .findBanks(Proof.collectKeys(causes))
          .containsAll(committee.findBanks(Proof.collectKeys(List.of(decided))))) {
        causes.add(decided);
      }
    }
    return List.copyOf(causes);
  }

  /**
   * Returns which block has {@code height} in the winner of {@code epoch}, or null if the winner is
   * not higher. Throws {@link DataUnavailableException}.
   */
  public ReversalProof.@Nullable Displacement readDisplacement(int epoch, long height) {
    BlockHeader winner = head.history().getStartHeader(epoch + 1);
    if (height >= winner.height()) {
      return null;
    }
    BlockId survivingId = store.getCommittedId(height);
    List<Digest> path = survivingId == null ? null : findHistoryPath(survivingId, winner);
    if (survivingId == null || path == null) {
      throw new DataUnavailableException(
          "the replica does not hold the surviving block at height " + height + " yet");
    }
    return new ReversalProof.Displacement(survivingId.hash(), path);
  }

  /** The checkpoint's state covers the blocks that a backfill has not indexed. */
  private boolean isUnusedBelowLowestHeight(int gatewayId, long sequence) {
    CertifiedSnapshot checkpoint = head.checkpoint();
    if (checkpoint == null || checkpoint.snapshot().getHeight() < store.getLowestHeight()) {
      return false;
    }
    GatewayState gateway = checkpoint.snapshot().getGateway(gatewayId);
    return gateway == null || !gateway.isUsed(sequence);
  }

  /** Returns the highest height that has a final block proof. */
  public long getFinalHeight() {
    Certificate confirmed = head.findFinalCertificate();
    return confirmed == null ? 0 : confirmed.getRank().height();
  }

  /**
   * Returns null unless both blocks are committed. The path is checked, because the chain can
   * change during the read.
   */
  public @Nullable List<Digest> findHistoryPath(BlockId ancestor, BlockHeader descendant) {
    if (ancestor.height() >= descendant.height()) {
      return null;
    }
    List<Digest> path =
        Merkle.computePath(store::getHistoryNodeOrZero, ancestor.height(), descendant.height());
    Digest root =
        Merkle.computeRoot(
            ancestor.hashHistoryLeaf(), ancestor.height(), descendant.height(), path);
    return root.equals(descendant.historyRoot()) ? path : null;
  }
}
