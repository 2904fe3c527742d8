package org.zinnia.simulator.invariant;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.CommittedAccount;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.ClusterObserver;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.Trace;

/** Checks the invariants that must hold at every instant. */
public final class SafetyMonitor implements ClusterObserver {
  private final ClusterOptions options;
  private final BlockRegistry blocks = new BlockRegistry();
  private final Map<SignerId, SignatureLog> signatureLogs = new HashMap<>();
  private final Map<Position, BlockId> committedIds = new HashMap<>();
  private final Map<Long, BlockId> firstCommittedIds = new HashMap<>();
  private final Map<Integer, Decision> decisions = new HashMap<>();
  private final NavigableMap<Long, BlockId> checkpoints = new TreeMap<>();
  private final Set<Proof> verifiedProofs = Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<EpochRecord> verifiedRecords =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<PublicKey> maliciousKeys = new HashSet<>();
  private final Set<PublicKey> stolenKeys = new HashSet<>();
  private final Set<Integer> stolenEpochs = new HashSet<>();
  private final Map<Host, CommitWatch> commitWatches = new HashMap<>();
  private final Set<Integer> forkedEpochs = new HashSet<>();
  private BankSet provenBanks = BankSet.EMPTY;

  /** A fresh seat is another machine, with another key and its own signatures. */
  private record SignerId(PublicKey transportKey, int epoch, Instance instance) {}

  private record Position(int epoch, long height) {}

  public SafetyMonitor(ClusterOptions options) {
    this.options = options;
    for (int bank : options.malicious().toArray()) {
      maliciousKeys.add(SimulatedConsortium.getReplicaKey(bank).getPublicKey());
    }
  }

  /** Returns whether two conflicting blocks of one epoch have been committed. */
  public boolean hasForked() {
    return !forkedEpochs.isEmpty();
  }

  public boolean hasForked(int epoch) {
    return forkedEpochs.contains(epoch);
  }

  /** Returns the banks against which some honest replica has held a proof. */
  public BankSet getProvenBanks() {
    return provenBanks;
  }

  /** Returns whether the blocks that honest replicas have seen show that these two conflict. */
  public boolean isConflicting(BlockId first, BlockId second) {
    return blocks.isConflicting(first, second);
  }

  public int getEpochChangeCount() {
    return decisions.size();
  }

  /** Declares stolen the keys of closed {@code epoch} that have no seat in the newest one. */
  public void recordStolenKeys(EpochHistory history, int epoch) {
    stolenEpochs.add(epoch);
    history.getCommittee(epoch).getSeats().values().stream()
        .map(ReplicaIdentity::replicaKey)
        .filter(
            key ->
                !maliciousKeys.contains(key)
                    && history.getCommittee().findBanks(Set.of(key)).isEmpty())
        .forEach(stolenKeys::add);
  }

  Collection<BlockId> getCheckpoints() {
    return checkpoints.values();
  }

  /** Records a block that has a commit certificate, whether or not an honest replica knows it. */
  public void addCommittedHeader(BlockHeader header, Object source) {
    BlockId id = header.computeId();
    blocks.addHeader(id, header);
    if (!committedIds
        .computeIfAbsent(new Position(header.epoch(), id.height()), _ -> id)
        .equals(id)) {
      forkedEpochs.add(header.epoch());
    }
    BlockId firstId = firstCommittedIds.computeIfAbsent(id.height(), _ -> id);
    Invariant.SAVED_TRANSFER_IS_NEVER_REVERTED.check(
        options,
        firstId.equals(id),
        () -> "%s committed %s after a commit of %s".formatted(source, id, firstId));
  }

  @Override
  public void onReplicaStarting(Host host) {
    commitWatches.put(host, new CommitWatch(options, host, blocks));
  }

  @Override
  public void onMessageSent(Host host, Message message) {
    if (message instanceof GossipMessage.Status status) {
      Objects.requireNonNull(commitWatches.get(host)).onStatusSent(status);
    }
    if (message instanceof OrderingMessage.Proposal proposal) {
      blocks.addHeader(proposal.leaderVote().statement().getBlockId(), proposal.block().header());
    }
    Vote vote = Messages.findVote(message);
    if (vote != null && vote.bank() == host.getBank()) {
      addSignature(host, vote.statement());
    }
    Messages.listCertificates(message).forEach(certificate -> addCertificate(host, certificate));
  }

  @Override
  public void onBlockCommitted(Host host, FullBlock block) {
    addCommittedHeader(block.getHeader(), host);
    Invariant.LEDGER_IS_CORRECT.check(
        options,
        !hasUnsignedResult(block),
        () -> host + " committed an unsigned entry at height " + block.getHeader().height());
  }

  @Override
  public void onHeadChanged(Host host, ChainHead head) {
    Objects.requireNonNull(commitWatches.get(host)).onHeadChanged(head);
    head.proofs().forEach(proof -> checkProof(host, proof, head.history()));
    for (EpochRecord record : head.history().getRecords()) {
      if (verifiedRecords.add(record)) {
        checkEpochRecord(host, record, head.history());
      }
    }
    if (head.checkpoint() != null) {
      checkCheckpoint(host, head.checkpoint().checkpoint().getBlockId());
    }
    if (head.blockConfirmation() != null) {
      checkCheckpoint(host, head.blockConfirmation().getBlockId());
    }
  }

  @Override
  public void onReceiptServed(Host host, Receipt receipt) {
    ChainHead head = host.getReplica().getHead();
    try {
      receipt.verify(head.history());
    } catch (InvalidDataException exception) {
      Invariant.LEDGER_IS_CORRECT.check(
          options, false, () -> host + " served an invalid receipt: " + exception.getMessage());
    }
    addCertificate(host, receipt.blockProof().certificate());
    Invariant.CONFLICT_REFUSES_WRITES.check(
        options,
        !head.isStale() || receipt.blockProof().isFinal(),
        () -> host + " is stale but served a receipt that no checkpoint covers");
  }

  /** Checks a responsive honest replica that has run its tasks. */
  public void checkStatus(Host host) {
    Replica replica = host.getReplica();
    ReplicaStatus status = replica.getStatus();
    ChainHead head = replica.getHead();
    Committee committee = head.history().getCommittee();
    boolean isFrozen =
        status.state() == ReplicaState.CONFLICT
            || status.state() == ReplicaState.RECOVERING
            || (!head.proofs().isEmpty()
                && committee.findBanks(Proof.collectKeys(head.proofs())).size()
                    >= Thresholds.getFreezeCount(committee.getSize()));
    if (!isFrozen || status.state() == ReplicaState.SYNCING) {
      return;
    }
    CommittedAccount reading = replica.readAccount(Ids.createAccountId(0, 0));
    long checkpointHeight =
        head.checkpoint() == null ? 0 : head.checkpoint().checkpoint().getBlockId().height();
    Invariant.CONFLICT_REFUSES_WRITES.check(
        options,
        !status.isWritable()
            && status.isStale()
            && head.isStale()
            && reading.isStale()
            && reading.height() == checkpointHeight,
        () ->
            "%s has %s, head.isStale=%b, checkpointHeight=%d, status %s"
                .formatted(
                    host, reading, head.isStale(), checkpointHeight, Trace.formatStatus(status)));
  }

  /** The final audit checks a content-only block, once its signatures are backfilled. */
  static boolean hasUnsignedResult(FullBlock block) {
    List<Signature> signatures = new ArrayList<>();
    byte[] bytes = new byte[Signature.LENGTH];
    block.visitResults(
        (batch, index, _, _) -> {
          batch.copySignature(batch.getGroupIndex(index), bytes, 0);
          signatures.add(Signature.of(bytes));
        });
    return !block.getHeader().hasFlag(BlockHeader.REPLAY)
        && !block.isContentOnly()
        && signatures.contains(Signature.of(new byte[Signature.LENGTH]));
  }

  private void addCertificate(Host host, Certificate certificate) {
    int bank = host.getBank();

    if (certificate.signers().contains(bank)
        && isSignedBy(host, certificate)
        && !stolenEpochs.contains(certificate.statement().epoch())) {
      addSignature(host, certificate.statement());
    }
  }

  /** The seat's signature can be that of the bank's other machine. */
  private static boolean isSignedBy(Host host, Certificate certificate) {
    CertificateVerifier verifier = host.getCluster().getGenesisHistory().getVerifier();
    return host.getReplicaKeys().stream()
        .anyMatch(
            key ->
                verifier.isSignedBy(
                    certificate.statement(),
                    key.getPublicKey(),
                    certificate.getSignature(host.getBank())));
  }

  private void addSignature(Host host, Statement statement) {
    if (!statement.kind().isBlockVote() && statement.kind() != StatementKind.REPORT) {
      return;
    }
    blocks.addChain(statement.getBlockId(), host.getDisk());
    Statement earlier =
        signatureLogs
            .computeIfAbsent(
                new SignerId(host.getTransportKey(), statement.epoch(), statement.instance()),
                _ -> new SignatureLog())
            .addStatement(statement, blocks);
    if (earlier != null) {
      Invariant.HONEST_SIGNATURES_ARE_NOT_EVIDENCE.check(
          options,
          false,
          () ->
              "%s signed %s after %s"
                  .formatted(
                      host, Trace.formatStatement(statement), Trace.formatStatement(earlier)));
    }
  }

  private void checkProof(Host host, Proof proof, EpochHistory history) {
    if (!verifiedProofs.add(proof)) {
      return;
    }
    try {
      proof.verify(history.getVerifier());
    } catch (InvalidDataException exception) {
      Invariant.NO_EXCLUSION_WITHOUT_PROOF.check(
          options, false, () -> host + " holds an invalid proof: " + exception.getMessage());
    }
    for (Proof.Culprit culprit : proof.culprits()) {
      if (stolenKeys.contains(culprit.key())) {
        continue;
      }
      Integer bank = history.findBank(culprit.key());
      Invariant.NO_EXCLUSION_WITHOUT_PROOF.check(
          options,
          maliciousKeys.contains(culprit.key()),
          () ->
              "%s holds a proof against honest bank %d: %s and %s"
                  .formatted(
                      host,
                      bank,
                      Trace.formatStatement(proof.first()),
                      Trace.formatStatement(proof.second())));
      provenBanks = bank == null ? provenBanks : provenBanks.add(bank);
    }
  }

  private void checkEpochRecord(Host host, EpochRecord record, EpochHistory history) {
    int epoch = record.getClosedEpoch();
    Decision decision = record.decision();
    Decision firstDecision = decisions.computeIfAbsent(epoch, _ -> decision);
    Invariant.EPOCH_HAS_ONE_SUCCESSOR.check(
        options,
        firstDecision.equals(decision),
        () -> "%s holds a second decision for epoch %d".formatted(host, epoch));
    record.getAllProofs().forEach(proof -> checkProof(host, proof, history));
    Committee closed = history.getCommittee(epoch);
    BankSet retained =
        closed
            .findBanks(Proof.collectKeys(decision.proofs()))
            .intersect(history.getCommittee(epoch + 1).getBanks())
            .subtract(
                decision.change() == null
                    ? BankSet.EMPTY
                    : decision.change().findFreshSeats(closed));
    Invariant.PROVEN_SEAT_IS_EXCLUDED.check(
        options,
        retained.isEmpty(),
        () -> "the proven banks %s keep their seats after epoch %d".formatted(retained, epoch));
    BankSet unexplained =
        closed
            .getBanks()
            .subtract(history.getCommittee(epoch + 1).getBanks())
            .subtract(closed.findBanks(Proof.collectKeys(decision.proofs())))
            .filter(
                bank ->
                    decision.change() == null
                        || decision.change().applyTo(closed).containsKey(bank));
    Invariant.NO_EXCLUSION_WITHOUT_PROOF.check(
        options,
        unexplained.isEmpty(),
        () -> "epoch %d excludes banks %s without proof".formatted(epoch, unexplained));
  }

  private void checkCheckpoint(Host host, BlockId checkpoint) {
    if (checkpoint.equals(checkpoints.get(checkpoint.height()))) {
      return;
    }
    blocks.addChain(checkpoint, host.getDisk());
    // The known ones are on one chain, so the nearest on each side stand for all.
    List<BlockId> neighbors =
        Stream.of(
                checkpoints.floorEntry(checkpoint.height()),
                checkpoints.higherEntry(checkpoint.height()))
            .filter(Objects::nonNull)
            .map(Map.Entry::getValue)
            .toList();
    for (BlockId other : neighbors) {
      Invariant.CHECKPOINT_IS_NEVER_REVERTED.check(
          options,
          !blocks.isConflicting(checkpoint, other),
          () ->
              "checkpoint %s of %s conflicts with checkpoint %s"
                  .formatted(checkpoint, host, other));
    }
    checkpoints.put(checkpoint.height(), checkpoint);
  }
}
