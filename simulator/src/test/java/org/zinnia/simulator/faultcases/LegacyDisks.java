package org.zinnia.simulator.faultcases;

import java.util.List;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.signer.SignerState;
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
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.ResultsTree;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.MerkleFrontier;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.SimulatedConsortium;

/** The disks that replicas of format version 3 leave behind. */
final class LegacyDisks {
  private LegacyDisks() {}

  /**
   * Restarts {@code hosts}, whose banks have committed a first block that applies {@code content}.
   */
  static void commitFirstBlock(ScriptedCluster script, List<Host> hosts, EntryContent content) {
    BlockHeader genesis = script.cluster.getGenesisHistory().getStartHeader(0);
    FullBlock block = createBlock(genesis, content);
    BlockId id = block.getHeader().computeId();
    BankSet signers = BankSet.of(hosts.stream().mapToInt(Host::getBank).toArray());
    Certificate prepared =
        script.simulation.signCertificate(
            signers, Statement.forBlock(StatementKind.PREPARE, block.getHeader()));
    Certificate committed =
        script.simulation.signCertificate(
            signers, Statement.forBlock(StatementKind.COMMIT, block.getHeader()));
    var voting = new VotingState(1, null, id, Rank.ZERO, prepared, prepared.getRank(), null);
    var signerState =
        new SignerState(
            0,
            Digest.ZERO,
            false,
            0,
            voting,
            SignerState.createInitial().change(),
            List.of(),
            null,
            null,
            null);
    for (Host host : hosts) {
      host.startReplica();
      MemoryDisk disk = new MemoryDisk(signerState.encode());
      disk.commitBlock(genesis.computeId(), host.getDisk().getCommittedBlock(0));
      disk.commitBlock(id, block);
      StoredDocument.COMMIT_CERTIFICATE.saveValue(disk, committed);
      host.replaceDisk(disk);
      host.startReplica();
    }
  }

  private static FullBlock createBlock(BlockHeader genesis, EntryContent content) {
    Entry entry =
        Entry.sign(
            genesis.chainId(), 0, content, SimulatedConsortium.getGatewayKey(content.gatewayId()));
    List<Batch> batches = List.of(Batch.ofLegacyEntries(0, 0, List.of(entry)));
    var payload =
        new EntryPayload(
            List.of(batches.getFirst().getDigest()), new byte[] {Outcome.APPLIED.getCode()});
    BlockId genesisId = genesis.computeId();
    var header =
        new BlockHeader(
            genesis.chainId(),
            0,
            Instance.MAIN,
            1,
            1,
            genesisId.hash(),
            genesis.getRank(0),
            genesisId.hash(),
            payload.computeDigest(),
            ResultsTree.build(batches, payload.outcomes()).getRoot(),
            1,
            MerkleFrontier.EMPTY.appendLeaf(genesisId.hashHistoryLeaf()).computeRoot(),
            1,
            0,
            RuleVersion.VERSION_3.getHeaderFlags(),
            0,
            null);
    return new FullBlock(new Block(header, payload, null), batches);
  }
}
