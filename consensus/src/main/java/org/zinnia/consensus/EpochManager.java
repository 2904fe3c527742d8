package org.zinnia.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.chain.MainChain;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.engine.ConsensusInstance;
import org.zinnia.consensus.engine.InstanceRules;
import org.zinnia.consensus.evidence.VoteMonitor;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.epoch.EpochRecord;

/**
 * Owns the current epoch: its main-chain consensus, its freeze, its epoch change, and the step to
 * the next.
 */
final class EpochManager {
  private static final StoredDocument<Freeze> FREEZE_DOCUMENT =
      StoredDocument.of("freeze", Freeze::read);

  /**
   * {@code conflict} is a COMMIT or CONFIRM certificate that conflicts with the committed chain, if
   * that was the cause.
   */
  private record Freeze(int epoch, @Nullable Certificate conflict) implements Encodable {
    static Freeze read(ByteReader reader) {
      return new Freeze(reader.readEpoch(), reader.readOptional(Certificate::read));
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(epoch).writeOptional(conflict);
    }
  }

  private final ReplicaParts parts;
  private final ReplicaContext context;
  private VoteMonitor monitor;
  private ConsensusInstance main;
  private @Nullable EpochChange change;
  private @Nullable Certificate conflict;
  private BankSet provenSeats = BankSet.EMPTY;
  private boolean areKeysEnabled;
  private boolean isHalted;

  EpochManager(ReplicaParts parts) {
    this.parts = parts;
    context = parts.context;
    monitor = new VoteMonitor(parts.proofs);
    main = createMainConsensus();
    Freeze stored = FREEZE_DOCUMENT.loadValue(context.getStore());
    if (stored != null && stored.epoch == context.getEpoch() && stored.conflict != null) {
      parts.changes.reportConflict(stored.conflict);
    }
    if (context.getEpoch() > 0) {
      // The records can come from the trust anchor, and the store can lack their proofs.
      context
          .getHistory()
          .getRecords()
          .forEach(record -> record.getAllProofs().forEach(parts.proofs::addProof));
      saveTrustState();
    }
    applyPendingChanges();
  }

  ConsensusInstance getMain() {
    return main;
  }

  /** Returns the consensus instance that is running. */
  ConsensusInstance getConsensus() {
    return change == null ? main : change.getConsensus();
  }

  /** Returns null unless the epoch is frozen. */
  @Nullable EpochChange getChange() {
    return change;
  }

  boolean isFrozen() {
    return change != null;
  }

  /**
   * Returns whether an epoch has two successors, between which the trust anchor does not choose.
   */
  boolean isHalted() {
    return isHalted;
  }

  @Nullable Certificate getConflict() {
    return conflict;
  }

  BankSet getProvenSeats() {
    return provenSeats;
  }

  boolean hasProvenTooMany() {
    return provenSeats.size() >= Thresholds.getFreezeCount(context.getCommittee().getSize());
  }

  /** Returns the running consensus of this epoch and instance, or null. */
  @Nullable ConsensusInstance findConsensus(int epoch, Instance instance) {
    if (epoch != context.getEpoch() || isFrozen() != (instance == Instance.EPOCH_CHANGE)) {
      return null;
    }
    return getConsensus();
  }

  /** Takes a block vote or a report of the current epoch as possible evidence. */
  void observeVote(Vote vote) {
    if (vote.statement().instance() == Instance.MAIN) {
      monitor.observeVote(vote, change == null ? context.getCommittee() : change.getRule());
    } else if (change != null) {
      change.observeVote(vote);
    }
  }

  /** Takes a verified main-chain certificate of the current epoch as possible evidence. */
  void observeCertificate(Certificate certificate) {
    parts.rejoin.observeCertificate(certificate);
    monitor.observeCertificate(certificate, context.getCommittee());
  }

  /**
   * Verifies a record of the current or an earlier epoch. The first starts the next epoch; the
   * second is compared with the known successor.
   */
  void adoptRecord(EpochRecord record) {
    int closedEpoch = record.getClosedEpoch();
    boolean isCurrent = closedEpoch == context.getEpoch();
    // The decision and the certificate each need at most one proof for each seat.
    InvalidDataException.require(
        record.getAllProofs().size()
            <= 2 * context.getHistory().getCommittee(closedEpoch).getSize(),
        "epoch record has %d proofs",
        record.getAllProofs().size());
    if (!context.getEpochs().acceptRecord(record)) {
      return;
    }
    saveTrustState();
    if (!isCurrent) {
      parts.changes.reportRuleChange();
      return;
    }
    context.getPeers().broadcast(new GossipMessage.EpochRecordMessage(record));
    main.stop();
    if (change != null) {
      change.getConsensus().stop();
    }
    change = null;
    // No report need cite it, and it can be all that remains of a saved branch.
    if (conflict != null && conflict.statement().kind() == StatementKind.COMMIT) {
      parts.retainedCommits.retainCertificate(conflict);
    }
    conflict = null;
    parts.changes.beginEpoch();
    parts.governance.dropClosedDocuments();
    parts.upgrades.beginEpoch();
    record.getAllProofs().forEach(parts.proofs::addProof);
    parts.batchPool.clear();
    parts.fetcher.beginEpoch();
    parts.abandonedBlocks.beginEpoch();
    parts.citations.beginEpoch();
    parts.abandonedProposals.beginEpoch();
    parts.committer.beginEpoch();
    parts.checkpointer.beginEpoch();
    parts.finalizer.beginEpoch();
    parts.frozenSeats.beginEpoch();
    parts.rejoin.beginEpoch();
    if (parts.signer.getState().epoch() == context.getEpoch()) {
      parts.retainAttestedCommit();
    }
    parts.lastCommitMillis = context.getTimeMillis();
    monitor = new VoteMonitor(parts.proofs);
    main = createMainConsensus();
    applyPendingChanges();
  }

  /** Acts on new proofs, governance documents and conflicts. Call this between events. */
  void applyPendingChanges() {
    Certificate newConflict = findNewConflict();
    boolean maySign =
        parts.rejoin.isSynced()
            && !isHalted
            && !parts.upgrades.isPending()
            && !parts.rejoin.isCloneDetected()
            && parts.executor.getDivergence() == null;
    if (!parts.changes.takeRuleChange() && newConflict == null && maySign == areKeysEnabled) {
      return;
    }
    parts.changes.reportHeadChange();
    areKeysEnabled = maySign;
    provenSeats = parts.proofs.getProvenSeats();
    context
        .getPeers()
        .assignRoles(
            context.getHistory(), parts.governance.getChanges(), parts.proofs.getProvenKeys());
    if (newConflict != null) {
      conflict = newConflict;
      FREEZE_DOCUMENT.saveValue(context.getStore(), new Freeze(context.getEpoch(), newConflict));
      parts.detector.examineCertificate(newConflict);
    }
    if (change != null) {
      change.refreshRule();
    } else if (hasFreezeCause()) {
      main.stop();
      parts.fetcher.beginEpochChange();
      change =
          new EpochChange(parts.getEpochChangeDependencies(), parts.rejoin::observeCertificate);
      int epoch = context.getEpoch();
      parts.signer.runAfterSync(() -> parts.frozenSeats.onFreezeSynced(epoch));
    } else {
      main.setRules(InstanceRules.forMainChain(context.getCommittee(), provenSeats));
    }
    assignKeys();
  }

  /** The first conflict stays, except that a COMMIT certificate replaces a CONFIRM certificate. */
  private @Nullable Certificate findNewConflict() {
    Certificate reported = parts.changes.getConflict();
    return conflict != null
            && reported != null
            && reported.statement().kind() == conflict.statement().kind()
        ? null
        : reported;
  }

  private void saveTrustState() {
    isHalted = context.getTrust().findStopReason() != null;
    context.getEnvironment().saveTrustState(context.getTrust());
    parts.signer.runAfterSync(() -> {});
  }

  /** Every cause is stored, so a restart freezes again. */
  private boolean hasFreezeCause() {
    SignerState state = parts.signer.getState();
    return conflict != null
        || hasProvenTooMany()
        || !parts.governance.getChanges().isEmpty()
        || (parts.signer.isInEpoch(context.getEpoch()) && state.report() != null);
  }

  private void assignKeys() {
    int bank = context.getPeers().getOwnBank();
    List<PublicKey> changeKeys =
        change == null ? List.of() : parts.governance.listSigningKeys(bank);
    parts.signer.setKey(
        Instance.MAIN,
        bank,
        findOwnKey(isFrozen() ? List.of() : context.getCommittee().getKeys(bank)));
    parts.signer.setKey(Instance.EPOCH_CHANGE, bank, findOwnKey(changeKeys));
  }

  private @Nullable SigningKey findOwnKey(List<PublicKey> seatKeys) {
    return seatKeys.stream()
        .filter(seatKey -> areKeysEnabled && !parts.proofs.getProvenKeys().contains(seatKey))
        .flatMap(seatKey -> parts.keys.stream().filter(key -> key.getPublicKey().equals(seatKey)))
        .findFirst()
        .orElse(null);
  }

  private ConsensusInstance createMainConsensus() {
    parts.signer.beginEpoch(context.getEpoch(), context.getDecisionHash(context.getEpoch()));
    MainChain chain =
        new MainChain(
            context,
            parts.executor,
            parts.committer,
            parts.fetcher,
            parts.batchPool,
            parts.dissemination,
            parts.finalizer::getFinalHeight,
            parts.detector::examineCertificate,
            parts.abandonedProposals::onBlockValidated);
    InstanceRules rules =
        InstanceRules.forMainChain(context.getCommittee(), parts.proofs.getProvenSeats());
    return new ConsensusInstance(
        context, Instance.MAIN, chain, parts.signer, rules, this::observeCertificate);
  }
}
