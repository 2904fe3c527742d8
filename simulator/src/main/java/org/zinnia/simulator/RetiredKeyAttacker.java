package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.document.Verdict;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.MessageFilter;

/**
 * Holds every key of a closed epoch 0, and speaks over the links of one current seat. None of its
 * attacks may change what a replica commits, or stop one.
 */
public final class RetiredKeyAttacker {
  private static final long STEP_TIMEOUT_MILLIS = 5_000;
  private static final long FORGED_VIEW = 1_000_000;

  private final Simulation simulation;
  private final Cluster cluster;
  private final int senderBank;
  private final BankSet allBanks;

  /** Declares the keys of epoch 0 stolen, except for those that still have a seat. */
  public RetiredKeyAttacker(Simulation simulation, int senderBank) {
    this.simulation = simulation;
    this.senderBank = senderBank;
    cluster = simulation.getCluster();
    allBanks = cluster.getGenesisHistory().getCommittee().getBanks();
    simulation.getMonitor().recordStolenKeys(cluster.getNewestHistory(), 0);
  }

  /** Runs a few attacks in random order. */
  void runRandomAttacks() {
    RandomGenerator random = cluster.getRandom();
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      switch (random.nextInt(6)) {
        case 0 -> sendDistantCheckpoint();
        case 1 -> sendWrongStateRoot();
        case 2 -> sendVotesOfCurrentEpoch();
        case 3 -> sendCommitOfCurrentBlock();
        case 4 -> proposeStoredAncestor(random.nextBoolean());
        default -> {
          supplyAnchors();
          simulation.runFor(random.nextInt(2_000));
          sendSecondSuccessor(allBanks);
        }
      }
      simulation.runFor(random.nextInt(1_500));
    }
  }

  /** Certifies a checkpoint and a final block far above the tip. */
  public void sendDistantCheckpoint() {
    BlockId distant = new BlockId(1_000_000, Digest.ZERO);
    sendConfirmation(distant);
    sendCertificate(
        Statement.forAttestation(0, distant, Digest.ZERO).withKind(StatementKind.CONFIRM));
  }

  /** Certifies an invented state root for the next checkpoint. Returns whether there was one. */
  public boolean sendWrongStateRoot() {
    Statement attestation =
        awaitVote(
            vote -> vote.kind() == StatementKind.ATTEST && !vote.dataDigest().equals(Digest.ZERO));
    if (attestation != null) {
      sendConfirmation(attestation.getBlockId());
    }
    return attestation != null;
  }

  /** Shows each replica a vote under its retired key, as if a second process were signing. */
  public void sendVotesOfCurrentEpoch() {
    sendCertificate(
        new Statement(
            StatementKind.PREPARE,
            getEpoch() + 1,
            Instance.MAIN,
            new Rank(FORGED_VIEW, 1),
            Digest.ZERO,
            Rank.ZERO,
            false,
            Digest.ZERO));
  }

  /** Commits the next proposed block as one of epoch 0. Returns whether there was one. */
  public boolean sendCommitOfCurrentBlock() {
    Statement vote = awaitVote(statement -> statement.kind() == StatementKind.PREPARE);
    if (vote != null) {
      sendCertificate(
          new Statement(
              StatementKind.COMMIT,
              0,
              Instance.MAIN,
              vote.rank(),
              vote.blockHash(),
              vote.justifyRank(),
              false,
              Digest.ZERO));
    }
    return vote != null;
  }

  /** Returns a block of epoch 0 with one invented entry, on the committed block at height 1. */
  public FullBlock inventDisplacedBlock() {
    MemoryDisk disk = cluster.getHost(senderBank).getDisk();
    return BlockForger.createChild(
        Objects.requireNonNull(disk.getCommittedBlock(1)).block(),
        MerkleFrontier.load(disk::getHistoryNodeOrZero, 2),
        0,
        List.of(createUnsignedBatch(0)));
  }

  /** Commits the block of {@code header} for epoch 0, and keeps offering {@code answer} for it. */
  public void offerDisplacedBlock(BlockHeader header, SyncMessage answer) {
    sendCertificate(Statement.forBlock(StatementKind.COMMIT, header));
    for (int attempt = 0; attempt < 16; attempt++) {
      simulation.injectMessage(
          senderBank,
          allBanks,
          new SyncMessage.HeaderResponse(header.computeId(), List.of(header)));
      simulation.injectMessage(senderBank, allBanks, answer);
      simulation.runFor(100);
    }
  }

  public Certificate signCommit(BlockHeader header) {
    return simulation.signCertificate(
        cluster.getHonestBanks(), Statement.forBlock(StatementKind.COMMIT, header));
  }

  /** Restarts every honest replica with a trust anchor of the newest epoch. */
  public void supplyAnchors() {
    cluster.setAnchor(cluster.getNewestHistory());
    for (Host host : cluster.getHonestHosts()) {
      host.crashReplica();
      host.startReplica();
    }
  }

  /** Sends a valid record in which epoch 0 ends at the genesis block. */
  public void sendSecondSuccessor(BankSet receivers) {
    simulation.injectMessage(
        senderBank, receivers, new GossipMessage.EpochRecordMessage(createSecondSuccessor()));
  }

  public EpochRecord createSecondSuccessor() {
    EpochHistory genesis = cluster.getGenesisHistory();
    Decision decision =
        new Decision(
            List.of(),
            List.of(),
            null,
            genesis.getStartHeader(0),
            List.of(),
            genesis.getCommittee().getAdminKeys());
    BlockHeader header =
        new BlockHeader(
            genesis.getChainId(),
            0,
            Instance.EPOCH_CHANGE,
            FORGED_VIEW,
            1,
            Digest.ZERO,
            Rank.ZERO,
            Digest.ZERO,
            decision.computeDigest(),
            Merkle.EMPTY_ROOT,
            0,
            Digest.ZERO,
            0,
            0,
            BlockHeader.CURRENT_RULES,
            0,
            Horizon.ZERO);
    Certificate certificate =
        simulation.signCertificate(allBanks, Statement.forBlock(StatementKind.COMMIT, header));
    return new EpochRecord(
        decision, new BlockProof(header, null, certificate), List.of(), List.of(), null);
  }

  /**
   * As the leader, invents a block of the current epoch with an unsigned transfer, certifies a
   * child of it for epoch 0 so that the replicas fetch both, and then proposes it or a child of it.
   *
   * @return the invented block, or null if the sender did not lead in time
   */
  public @Nullable FullBlock proposeStoredAncestor(boolean isChildProposed) {
    Host leader = cluster.getHost(senderBank);
    if (!leader.isResponsive() || !simulation.tryMoveLeadTo(senderBank, 6 * STEP_TIMEOUT_MILLIS)) {
      return null;
    }
    ProposalGate gate = new ProposalGate(leader);
    simulation.getNetwork().addFilter(gate);
    try {
      return simulation.tryRunUntil(gate::isLastProposalCommitted, STEP_TIMEOUT_MILLIS)
          ? proposeInventedBlock(gate, isChildProposed)
          : null;
    } finally {
      gate.isOpen = true;
    }
  }

  private FullBlock proposeInventedBlock(ProposalGate gate, boolean isChildProposed) {
    Block last = Objects.requireNonNull(gate.lastProposal);
    MemoryDisk disk = gate.leader.getDisk();
    BlockHeader parent = last.header();
    MerkleFrontier history = MerkleFrontier.load(disk::getHistoryNodeOrZero, parent.height() + 1);
    Batch batch = createUnsignedBatch(parent.epoch());
    FullBlock invented = BlockForger.createChild(last, history, parent.epoch(), List.of(batch));
    history = history.appendLeaf(invented.getHeader().computeId().hashHistoryLeaf());
    FullBlock closedTip = BlockForger.createChild(invented.block(), history, 0, List.of());
    BlockId tipId = closedTip.getHeader().computeId();
    disk.putBlock(invented.getHeader().computeId(), invented);
    disk.putBlock(tipId, closedTip);
    simulation.injectMessage(senderBank, allBanks, new DisseminationMessage.BatchMessage(batch));
    sendCertificate(Statement.forBlock(StatementKind.COMMIT, closedTip.getHeader()));
    // A receiver takes these only once it has asked any peer for them.
    for (int attempt = 0; attempt < 16; attempt++) {
      simulation.injectMessage(
          senderBank,
          allBanks,
          new SyncMessage.HeaderResponse(
              tipId, List.of(closedTip.getHeader(), invented.getHeader())));
      simulation.injectMessage(
          senderBank, allBanks, new SyncMessage.BlockResponse(tipId, List.of(closedTip, invented)));
      simulation.runFor(40);
    }
    Block proposed =
        isChildProposed
            ? BlockForger.createChild(invented.block(), history, parent.epoch(), List.of()).block()
            : invented.block();
    gate.lastProposal = proposed;
    Vote vote =
        Vote.sign(
            parent.chainId(),
            Statement.forBlock(StatementKind.PREPARE, proposed.header()),
            senderBank,
            gate.leader.getReplicaKeys().getLast());
    simulation.injectMessage(senderBank, allBanks, new OrderingMessage.Proposal(proposed, vote));
    simulation.runFor(500);
    return invented;
  }

  private Batch createUnsignedBatch(int epoch) {
    Group.Item item =
        new Group.Item(
            new EntryId(-3, 777),
            new Operation.Transfer(
                Ids.createAccountId(0, 0), Ids.createAccountId(1, 0), 1, new UUID(0, 1)));
    Signature signature = Signature.of(new byte[Signature.LENGTH]);
    return Batch.of(
        epoch,
        senderBank,
        List.of(
            new Group(epoch, Ids.createGatewayId(0, 1), Horizon.ZERO, List.of(item), signature)));
  }

  private @Nullable Statement awaitVote(Predicate<Statement> condition) {
    List<Statement> matches = new ArrayList<>();
    simulation
        .getNetwork()
        .addFilter(
            (_, _, message) -> {
              Vote vote = Messages.findVote(message);
              if (matches.isEmpty() && vote != null && condition.test(vote.statement())) {
                matches.add(vote.statement());
              }
              return MessageFilter.Verdict.DELIVER;
            });
    return simulation.tryRunUntil(() -> !matches.isEmpty(), STEP_TIMEOUT_MILLIS)
        ? matches.getFirst()
        : null;
  }

  private void sendConfirmation(BlockId block) {
    sendCertificate(
        Statement.forAttestation(0, block, Merkle.EMPTY_ROOT).withKind(StatementKind.CONFIRM));
  }

  private void sendCertificate(Statement statement) {
    // A block vote would be evidence against the malicious keys that still have seats.
    BankSet signers = statement.kind().isBlockVote() ? cluster.getHonestBanks() : allBanks;
    simulation.sendCertificate(
        senderBank, allBanks, simulation.signCertificate(signers, statement));
  }

  private int getEpoch() {
    return cluster.getNewestHistory().getEpoch();
  }

  /** Lets one more proposal of the leader pass, and then only the one that the attacker sets. */
  private static final class ProposalGate implements MessageFilter {
    final Host leader;
    @Nullable Block lastProposal;
    boolean isOpen;

    ProposalGate(Host leader) {
      this.leader = leader;
    }

    boolean isLastProposalCommitted() {
      return lastProposal != null
          && Branch.isCommitted(leader.getDisk(), lastProposal.header().computeId());
    }

    @Override
    public Verdict filterMessage(Host sender, Host receiver, Message message) {
      if (isOpen
          || !sender.equals(leader)
          || !(message instanceof OrderingMessage.Proposal proposal)) {
        return Verdict.DELIVER;
      }
      lastProposal = lastProposal == null ? proposal.block() : lastProposal;
      return proposal.block().header().equals(lastProposal.header())
          ? Verdict.DELIVER
          : Verdict.DROP;
    }
  }
}
