package org.zinnia.consensus.engine;

import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.BlockStep;
import org.zinnia.consensus.api.TimeoutReason;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.context.Budget;
import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.consensus.signer.VotingState;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;

/**
 * One run of consensus in one epoch. It turns votes into certificates and certificates into view
 * changes and commits. The caller routes messages by epoch and instance.
 */
public final class ConsensusInstance {
  private static final int CERTIFICATE_CACHE_SIZE = 4 * BlockSlot.PIPELINE_WINDOW;

  private final ReplicaContext context;
  private final int epoch;
  private final Instance instance;
  private final InstanceChain chain;
  private final Signer signer;
  private final Consumer<Certificate> onForeignCertificate;
  private final VotePool votes;
  private final Pacemaker pacemaker;
  private final LocalDelay localDelay;
  private final StepReporter steps;
  private final Voter voter;
  private final Map<Statement, VerifiedCertificate> certificates =
      new BoundedMap<>(CERTIFICATE_CACHE_SIZE);

  private Proposer proposer;
  private @Nullable Certificate highestPrepare;
  private Rank highestCommitRank = Rank.ZERO;
  private long announcedView;
  private boolean isStopped;

  /** {@code onForeignCertificate} sees each verified certificate that another replica assembled. */
  public ConsensusInstance(
      ReplicaContext context,
      Instance instance,
      InstanceChain chain,
      Signer signer,
      InstanceRules rules,
      Consumer<Certificate> onForeignCertificate) {
    this.context = context;
    this.instance = instance;
    this.chain = chain;
    this.signer = signer;

    this.onForeignCertificate = onForeignCertificate;
    epoch = context.getEpoch();
    votes = new VotePool(context.getVerifier());
    localDelay = new LocalDelay(context, signer);
    steps = new StepReporter(context, instance);
    pacemaker =
        new Pacemaker(
            context, chain, rules, new Candidacy(context, instance, chain, signer), localDelay);
    voter =
        new Voter(
            context,
            chain,
            signer,
            pacemaker,
            localDelay,
            steps,
            votes,
            vote -> publishVote(vote, new OrderingMessage.VoteMessage(vote)));
    proposer = new Proposer(context, chain, pacemaker);
    if (signer.isInEpoch(epoch)) {
      VotingState voting = signer.getState().getVoting(instance);
      highestPrepare = voting.getHighestCertificate();
      if (voting.viewEntry() != null) {
        signer.reenterView(instance, pacemaker.getSeatCount());
        pacemaker.enterView(voting.viewEntry(), BankSet.EMPTY);
      }
      if (voting.viewTip() != null) {
        pacemaker.markViewInterrupted();
      }
    }
  }

  public Instance getInstance() {
    return instance;
  }

  public long getView() {
    return pacemaker.getView();
  }

  public int getLeader() {
    return pacemaker.getLeader(getView());
  }

  public @Nullable Certificate getViewEntry() {
    return pacemaker.getViewEntry();
  }

  public @Nullable Certificate getHighestPrepare() {
    return highestPrepare;
  }

  /** Returns the seats that have timed the current view out. */
  public BankSet getTimeoutSenders() {
    return votes.getSenders(Statement.forTimeout(epoch, instance, getView()));
  }

  public boolean isChainReady() {
    return chain.isReady();
  }

  public boolean isDeclining() {
    return pacemaker.isDeclining();
  }

  public boolean isLeaderSlow() {
    return pacemaker.isLeaderSlow();
  }

  /** Returns the part of a wait that this replica's disk explains, for its heartbeats. */
  public int getSyncDelayMillis() {
    return localDelay.computeReportedSyncMillis();
  }

  public long getDerivedHeight() {
    return chain.getDerivedHeight();
  }

  /** Applies new proofs or governance documents, which can complete certificates. */
  public void setRules(InstanceRules newRules) {
    pacemaker.setRules(newRules);
    votes.completeTallies(newRules.signerRule()).forEach(this::applyCertificate);
  }

  /** Ends this instance: signatures that are still being synced are not sent. */
  public void stop() {
    isStopped = true;
  }

  public void onProposal(Peer sender, OrderingMessage.Proposal proposal) {
    Block block = proposal.block();
    BlockHeader header = block.header();
    Vote vote = proposal.leaderVote();
    InvalidDataException.require(
        header.view() >= 1
            && header.height() >= 1
            && vote.bank() == pacemaker.getLeader(header.view())
            && vote.statement().equals(Statement.forBlock(StatementKind.PREPARE, header)),
        "proposal for view %d lacks its leader's vote",
        header.view());
    // A child with the flags would commit a parent without them.
    RuleVersion oldestRules =
        instance == Instance.EPOCH_CHANGE || header.hasFlag(BlockHeader.REPLAY)
            ? RuleVersion.VERSION_3
            : RuleVersion.CURRENT;
    int missingFlags = oldestRules.getHeaderFlags() & ~header.flags();
    InvalidDataException.require(
        missingFlags == 0,
        "proposal for view %d lacks header flag %d",
        header.view(),
        missingFlags);
    if (isObsolete(block.justify())
        && !context.admitWork(sender, proposal, Budget.CERTIFICATES, 1)) {
      return;
    }
    voter.addLeaderProposal(vote.statement().getBlockId(), verifyBlock(block), sender);
    onVote(vote);
  }

  public void onProposalRequest(Peer peer, BlockId id) {
    voter.getFetcher().onRequest(peer, id);
  }

  /** The votes for the block replace its leader's signature. */
  public void onProposalResponse(Peer sender, Block block) {
    Statement statement = Statement.forBlock(StatementKind.PREPARE, block.header());
    if (voter.getFetcher().isNeeded(statement)) {
      voter.addProposal(statement.getBlockId(), verifyBlock(block), sender);
    }
  }

  /** {@code vote} is a PREPARE, COMMIT or TIMEOUT vote from its signer's link. */
  public void onVote(Vote vote) {
    Statement statement = vote.statement();
    if (statement.kind() == StatementKind.TIMEOUT) {
      pacemaker.recordTimeout(vote);
    }
    if (isUseful(statement)) {
      VerifiedCertificate certificate = votes.addVote(vote, pacemaker.getRules().signerRule());
      if (certificate != null) {
        applyCertificate(certificate);
      } else if (statement.kind() == StatementKind.PREPARE) {
        voter.getFetcher().onPrepareVote(statement);
      }
    }
  }

  /** Returns whether {@code vote} has another signature than one that its seat sent before. */
  public boolean isReplacement(Vote vote) {
    return votes.isReplacement(vote);
  }

  public void onNewView(int bank, OrderingMessage.NewView newView) {
    onCertificate(newView.viewEntry());
    if (newView.highestPrepare() != null) {
      onCertificate(newView.highestPrepare());
    }
    if (pacemaker.getProvenView(newView.viewEntry().statement()) == getView()) {
      proposer.addNewView(bank);
    }
  }

  /**
   * Takes an unverified PREPARE, COMMIT or TIMEOUT certificate. One that tells nothing new is not
   * verified.
   */
  public void onCertificate(Certificate certificate) {
    Statement statement = certificate.statement();
    InvalidDataException.require(
        statement.epoch() == epoch
            && statement.instance() == instance
            && (statement.kind().isBlockVote() || statement.kind() == StatementKind.TIMEOUT),
        "a %s certificate does not belong to this consensus instance",
        statement.kind());
    if (isUseful(statement)) {
      verifyAndApply(certificate);
    }
  }

  /** Votes, proposes and times out. Returns when more work is due. */
  public long runTasks() {
    voter.castVotes();
    if (highestPrepare != null && highestPrepare.getRank().height() > chain.getCommittedHeight()) {
      chain.holdBlock(highestPrepare);
    }
    pacemaker.measureTime();
    long workMillis = voter.hasMoreWork() ? context.getTimeMillis() : voter.getFetcher().runTasks();
    if (!signer.canSign(epoch, instance)) {
      return workMillis;
    }
    announceView();
    boolean hasProposed = getLeader() == context.getPeers().getOwnBank() && tryProposeBlock();
    if (pacemaker.isTimeoutDue()) {
      Certificate viewEntry = getViewEntry();
      signer.signTimeout(
          epoch,
          instance,
          getView(),
          vote -> publishVote(vote, new OrderingMessage.Timeout(vote, viewEntry)));
    }
    return Math.min(workMillis, proposer.getDeadlineMillis(hasProposed));
  }

  private boolean isUseful(Statement statement) {
    if (pacemaker.getProvenView(statement) > getView()) {
      return true;
    }
    return switch (statement.kind()) {
      case PREPARE -> highestPrepare == null || highestPrepare.getRank().isBelow(statement.rank());
      case COMMIT -> highestCommitRank.isBelow(statement.rank());
      case TIMEOUT, ATTEST, CONFIRM, REPORT -> false;
    };
  }

  /** Returns whether {@code justify} needs verification although it tells nothing new. */
  private boolean isObsolete(@Nullable Certificate justify) {
    return justify != null
        && !certificates.containsKey(justify.statement())
        && !isUseful(justify.statement());
  }

  /** Returns the block with a verified justify certificate, which is also applied. */
  private Block verifyBlock(Block block) {
    block.verifyProposal();
    Certificate justify =
        block.justify() == null ? null : verifyAndApply(block.justify()).certificate();
    return new Block(block.header(), block.payload(), justify);
  }

  /** Returns a verified certificate of the same statement. */
  private VerifiedCertificate verifyAndApply(Certificate certificate) {
    VerifiedCertificate known = certificates.get(certificate.statement());
    if (known != null) {
      return known;
    }
    VerifiedCertificate verified =
        context.getVerifier().verifyCertificate(certificate, pacemaker.getRules().signerRule());
    onForeignCertificate.accept(certificate);
    applyCertificate(verified);
    return verified;
  }

  private void applyCertificate(VerifiedCertificate certificate) {
    Statement statement = certificate.statement();
    certificates.put(statement, certificate);
    if (statement.kind() == StatementKind.PREPARE) {
      applyPrepareCertificate(certificate);
    } else if (statement.kind() == StatementKind.COMMIT
        && highestCommitRank.isBelow(statement.rank())) {
      highestCommitRank = statement.rank();

      chain.commitBlock(certificate);
    }
    enterView(certificate);
  }

  private void applyPrepareCertificate(VerifiedCertificate prepared) {
    if (highestPrepare == null || highestPrepare.getRank().isBelow(prepared.getRank())) {
      highestPrepare = prepared.certificate();
    }
    steps.reportStep(BlockStep.PREPARED, prepared.getRank().height());
    voter.addPrepareCertificate(prepared);
    if (prepared.statement().isLastInView()) {
      // The commit vote must be signed before the next view is entered.
      voter.castVotes();
    }
  }

  private void enterView(VerifiedCertificate entry) {
    long view = pacemaker.getProvenView(entry.statement());
    if (view > getView()) {
      signer.enterView(entry, pacemaker.getSeatCount());
      pacemaker.enterView(
          entry.certificate(), votes.getSenders(Statement.forTimeout(epoch, instance, view)));
      proposer = new Proposer(context, chain, pacemaker);
    }
  }

  /**
   * The view is entered before this is sent, so no lock can rise above the announced certificate.
   */
  private void announceView() {
    Certificate entry = getViewEntry();
    if (entry != null && announcedView < getView()) {
      announcedView = getView();
      proposer.addNewView(context.getPeers().getOwnBank());
      if (entry.statement().kind() != StatementKind.PREPARE) {
        Message newView = new OrderingMessage.NewView(entry, highestPrepare);
        // Faulty seats can complete a timeout certificate at only some replicas.
        if (getLeader() == context.getPeers().getOwnBank()) {
          context.getPeers().broadcast(newView);
        } else {
          context.getPeers().sendToBank(getLeader(), newView);
        }
      }
    }
  }

  private boolean tryProposeBlock() {
    long startMillis = context.getTimeMillis();
    Block block = proposer.createProposal(highestPrepare);
    if (block == null) {
      return false;
    }
    steps.reportStep(BlockStep.SELECTED, block.header().height(), startMillis);
    steps.reportExecution(block.header().height(), startMillis);
    localDelay.recordExecution(block, startMillis);
    if (signer
        .signPrepare(
            block.header(),
            block.justify(),
            chain,
            vote -> publishVote(vote, new OrderingMessage.Proposal(block, vote)))
        .isSigned()) {
      return true;
    }
    // A leader that restarts in its own view must not propose a second chain.
    proposer.finishView();
    pacemaker.abandonView(TimeoutReason.SIGNER_REFUSED);
    return false;
  }

  private void publishVote(Vote vote, Message message) {
    if (!isStopped) {
      context.getPeers().broadcast(message);
      Statement statement = vote.statement();
      if (statement.kind().isBlockVote()) {
        steps.reportStep(
            statement.kind() == StatementKind.PREPARE
                ? BlockStep.PREPARE_SENT
                : BlockStep.COMMIT_SENT,
            statement.getHeight());
      }
      onVote(vote);
    }
  }
}
