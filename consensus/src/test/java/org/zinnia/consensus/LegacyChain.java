package org.zinnia.consensus;

import java.util.List;
import java.util.UUID;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.signer.VotingState;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.MerkleFrontier;

/** Gives hosts the store and the signer state that a replica of version 3 leaves behind. */
final class LegacyChain {
  private LegacyChain() {}

  /**
   * Returns a block of the view after that of {@code parent}, with one applied transfer whose
   * sequence number is its amount. Its history root is right only at height 1.
   */
  static FullBlock createBlock(LockstepCluster cluster, BlockHeader parent, long amount) {
    var transfer =
        new Operation.Transfer(
            LockstepCluster.PAYER_ACCOUNT,
            LockstepCluster.PAYEE_ACCOUNT,
            amount,
            new UUID(2, amount));
    Entry entry =
        Entry.sign(
            parent.chainId(),
            0,
            new EntryContent(LockstepCluster.GATEWAY_ID, amount, transfer),
            LockstepCluster.createKey("gateway", 0));
    List<Batch> batches = List.of(Batch.ofLegacyEntries(0, 0, List.of(entry)));
    var payload =
        new EntryPayload(
            List.of(batches.getFirst().getDigest()), new byte[] {Outcome.APPLIED.getCode()});
    BlockId genesisId = cluster.getHistory().getStartHeader(0).computeId();
    var header =
        new BlockHeader(
            parent.chainId(),
            0,
            Instance.MAIN,
            parent.view() + 1,
            parent.height() + 1,
            parent.computeId().hash(),
            parent.getRank(0),
            parent.computeId().hash(),
            payload.computeDigest(),
            ResultsTree.build(batches, payload.outcomes()).getRoot(),
            1,
            MerkleFrontier.EMPTY.appendLeaf(genesisId.hashHistoryLeaf()).computeRoot(),
            parent.entryCount() + 1,
            0,
            RuleVersion.VERSION_3.getHeaderFlags(),
            0,
            null);
    Certificate justify =
        parent.height() == 0
            ? null
            : certifyBlock(
                cluster,
                StatementKind.PREPARE,
                parent,
                cluster.getHistory().getCommittee().getBanks());
    return new FullBlock(new Block(header, payload, justify), batches);
  }

  static Certificate certifyBlock(
      LockstepCluster cluster, StatementKind kind, BlockHeader header, BankSet signers) {
    Statement statement = Statement.forBlock(kind, header);
    return Certificate.of(
        statement, signers, bank -> cluster.signVote(bank, statement).signature());
  }

  /** Restarts {@code hosts}, which with {@code signers} have committed a first block. */
  static void commitFirstBlock(
      LockstepCluster cluster, List<Host> hosts, BankSet signers, long amount) {
    FullBlock block = createBlock(cluster, cluster.getHistory().getStartHeader(0), amount);
    BlockId id = block.getHeader().computeId();
    Certificate prepared = certifyBlock(cluster, StatementKind.PREPARE, block.getHeader(), signers);
    var voting = new VotingState(1, null, id, Rank.ZERO, prepared, prepared.getRank(), null);
    for (Host host : hosts) {
      host.store.commitBlock(id, block);
      StoredDocument.COMMIT_CERTIFICATE.saveValue(
          host.store, certifyBlock(cluster, StatementKind.COMMIT, block.getHeader(), signers));
      host.replaceVotes(voting, List.of());
      host.restartReplica();
    }
  }
}
