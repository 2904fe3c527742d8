package org.zinnia.consensus;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.CertifiedSnapshot;
import org.zinnia.consensus.api.PaymentWindow;
import org.zinnia.consensus.api.ReplicaSetup;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.batch.BatchPool;
import org.zinnia.consensus.batch.Dissemination;
import org.zinnia.consensus.chain.AbandonedBlockPruner;
import org.zinnia.consensus.chain.Committer;
import org.zinnia.consensus.chain.ExecutedBlock;
import org.zinnia.consensus.chain.Executor;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.evidence.ForkDetector;
import org.zinnia.consensus.evidence.PresentedCommits;
import org.zinnia.consensus.evidence.ProofPool;
import org.zinnia.consensus.evidence.RetainedCommits;
import org.zinnia.consensus.evidence.UnreachedCertificates;
import org.zinnia.consensus.finality.Checkpointer;
import org.zinnia.consensus.finality.Finalizer;
import org.zinnia.consensus.recovery.DisplacedCommits;
import org.zinnia.consensus.recovery.DisplacedConfirmations;
import org.zinnia.consensus.recovery.EpochChange;
import org.zinnia.consensus.recovery.Governance;
import org.zinnia.consensus.rejoin.FrozenSeats;
import org.zinnia.consensus.rejoin.Rejoin;
import org.zinnia.consensus.signer.Ancestry;
import org.zinnia.consensus.signer.Signer;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.consensus.sync.AbandonedBlockFetcher;
import org.zinnia.consensus.sync.AbandonedProposals;
import org.zinnia.consensus.sync.Backfill;
import org.zinnia.consensus.sync.BlockFetcher;
import org.zinnia.consensus.sync.CitationExchange;
import org.zinnia.consensus.sync.PaymentRunFetcher;
import org.zinnia.consensus.sync.SnapshotFetcher;
import org.zinnia.consensus.sync.SyncServer;
import org.zinnia.ledger.Ledger;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.hash.Digest;

/** Constructs and connects the parts of a replica that outlive an epoch. */
final class ReplicaParts {
  final ReplicaContext context;
  final Signer signer;
  final FrozenSeats frozenSeats;
  final BlockFetcher fetcher;
  final Executor executor;
  final Committer committer;
  final SnapshotFetcher snapshotFetcher;
  final Governance governance;
  final UpgradeTracker upgrades;
  final ProofPool proofs;
  final List<SigningKey> keys;
  final Rejoin rejoin;
  final BatchPool batchPool;
  final Dissemination dissemination;
  final Checkpointer checkpointer;
  final Finalizer finalizer;
  final ForkDetector detector;
  final DisplacedCommits displacedCommits;
  final DisplacedConfirmations displacedConfirmations;
  final RetainedCommits retainedCommits;
  final PresentedCommits presentedCommits;
  final UnreachedCertificates unreachedCertificates;
  final PaymentRunFetcher paymentRuns;
  final Backfill backfill;
  final SyncServer syncServer;
  final AbandonedBlockPruner pruner;
  final AbandonedBlockFetcher abandonedBlocks;
  final AbandonedProposals abandonedProposals;
  final CitationExchange citations;
  final ReadIndex readIndex;
  final PendingChanges changes = new PendingChanges();
  long lastCommitMillis;

  @SuppressWarnings("NullAway.Init") // The callbacks run only after construction.
  ReplicaParts(ReplicaSetup setup) {
    context = new ReplicaContext(setup);
    keys = setup.replicaKeys();
    byte[] state = setup.signerState();
    signer =
        new Signer(
            context.getHistory().getChainId(),
            state == null ? null : ByteReader.decode(state, SignerState::read),
            setup.environment());
    frozenSeats = new FrozenSeats(context);
    rejoin = new Rejoin(context, signer, frozenSeats, keys);
    batchPool = new BatchPool(context, this::getLedger);
    fetcher = new BlockFetcher(context);
    executor = new Executor(context, batchPool, fetcher);
    dissemination = new Dissemination(context, batchPool);

    committer = new Committer(context, executor, fetcher, new CommitListener());
    checkpointer =
        new Checkpointer(
            context,
            signer,
            executor,
            committer,
            fetcher,
            Ancestry.ofCommittedChain(fetcher),
            changes::reportHeadChange);
    snapshotFetcher = new SnapshotFetcher(context, fetcher, this::installSnapshot);
    governance = new Governance(context, changes::reportRuleChange);
    proofs = new ProofPool(context, this::isMemberKey, changes::reportRuleChange);
    upgrades = new UpgradeTracker(this, setup.release());
    detector = new ForkDetector(context, committer, fetcher, proofs, changes::reportConflict);
    finalizer =
        new Finalizer(
            context,
            signer,
            executor,
            committer,
            checkpointer,
            Ancestry.ofCommittedChain(fetcher),
            changes::reportHeadChange,
            detector::examineCertificate);
    displacedCommits = new DisplacedCommits(context, committer, fetcher);
    displacedConfirmations = new DisplacedConfirmations(context, committer);
    retainedCommits =
        new RetainedCommits(
            context, committer, fetcher, detector, displacedCommits::pollCertificate);
    presentedCommits = new PresentedCommits(fetcher, detector, displacedCommits::pollCertificate);
    unreachedCertificates =
        new UnreachedCertificates(context, committer, detector, retainedCommits);
    paymentRuns = new PaymentRunFetcher(context);
    backfill = new Backfill(context, fetcher, paymentRuns);
    readIndex = new ReadIndex(context, signer, committer);
    syncServer = new SyncServer(context);
    pruner = new AbandonedBlockPruner(context, signer, checkpointer::getForgottenHeight);
    abandonedBlocks = new AbandonedBlockFetcher(context, signer, fetcher);
    abandonedProposals = new AbandonedProposals(context, signer, abandonedBlocks);
    citations = new CitationExchange(context, abandonedBlocks);
    Certificate storedCommit = StoredDocument.COMMIT_CERTIFICATE.loadValue(setup.store());
    restoreChain();
    finalizer.restoreCertificate();
    retainAttestedCommit();
    if (state != null && SignerState.isFirstFormat(state)) {
      signer.convertState(storedCommit == null ? null : context.verifyCertificate(storedCommit));
    }
    lastCommitMillis = context.getTimeMillis();
  }

  PaymentWindow getPaymentWindow() {
    return executor.getPaymentWindow(finalizer.getFinalHeight());
  }

  EpochChange.Dependencies getEpochChangeDependencies() {
    return new EpochChange.Dependencies(
        context,
        signer,
        frozenSeats,
        executor,
        committer,
        fetcher,
        snapshotFetcher,
        proofs,
        governance);
  }

  /**
   * The signer attests again only on a chain that is shown to extend this certificate. One of
   * another successor of an epoch says nothing about this history.
   */
  void retainAttestedCommit() {
    Certificate committed = signer.getState().committed();
    if (committed != null
        && isSignerStateOfHistory()
        && !Branch.isCommitted(fetcher, committed.getBlockId())) {
      retainedCommits.retainCertificate(committed);
    }
  }

  private boolean isSignerStateOfHistory() {
    SignerState state = signer.getState();
    return state.epoch() <= context.getEpoch()
        && (state.decisionHash().equals(Digest.ZERO)
            || state.decisionHash().equals(context.getDecisionHash(state.epoch())));
  }

  private void restoreChain() {
    Certificate certificate = checkpointer.getHighestCertificate();
    CertifiedSnapshot saved =
        committer.restoreChain(
            certificate == null ? -1 : certificate.getRank().height(),
            block -> {
              if (certificate != null
                  && block.snapshot() != null
                  && block.id().equals(certificate.getBlockId())) {
                checkpointer.restoreCheckpoint(
                    new CertifiedSnapshot(certificate, block.snapshot()));
              }
            });
    if (checkpointer.getCheckpoint() == null) {
      checkpointer.setCheckpoint(saved);
    }
  }

  private void installSnapshot(SnapshotFetcher.Result result) {
    committer.installSnapshot(result.state().snapshot(), result.block(), result.history());
    retainAttestedCommit();
    batchPool.clear();
    checkpointer.publishCheckpoint(result.state());
    finalizer.onChainCut();
  }

  private Ledger getLedger() {
    return executor.getLedger();
  }

  private boolean isMemberKey(PublicKey key) {
    return context.getHistory().findBank(key) != null || governance.isPendingKey(key);
  }

  private final class CommitListener implements Committer.Listener {
    @Override
    public void onBlockCommitted(ExecutedBlock block) {
      lastCommitMillis = context.getTimeMillis();
      checkpointer.onBlockCommitted(block);
      finalizer.onBlockCommitted(block);
      context.getListener().onBlockCommitted(block.block(), block.results());
    }

    @Override
    public boolean isHighestCheckpoint(BlockId id) {
      return checkpointer.isHighestCheckpoint(id);
    }

    @Override
    public @Nullable CertifiedSnapshot getCheckpoint() {
      return checkpointer.getCheckpoint();
    }

    @Override
    public void onRolledBack(long height) {
      checkpointer.onRolledBack(height);
      finalizer.onChainCut();
      context.getListener().onRolledBack(height);
    }

    @Override
    public void onCommitCertified() {
      changes.reportHeadChange();
    }

    @Override
    public void onConflict(Certificate committed) {
      changes.reportConflict(committed);
      retainedCommits.retainCertificate(committed);
    }

    @Override
    public void onCertificateReleased(Certificate committed) {
      retainedCommits.retainCertificate(committed);
    }
  }
}
