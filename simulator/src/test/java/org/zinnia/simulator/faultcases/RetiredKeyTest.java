package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.consensus.sync.SignatureGap;
import org.zinnia.protocol.block.CompactBlock;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.GovernanceDriver;
import org.zinnia.simulator.RetiredKeyAttacker;
import org.zinnia.simulator.Simulation;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.Trace;

/** Every honest seat has a new key, and one malicious seat holds all keys of closed epoch 0. */
class RetiredKeyTest {
  private static final int SENDER = 6;
  private static final BankSet HONEST = ScriptedCluster.createRange(0, SENDER);

  private final ScriptedCluster script =
      new ScriptedCluster(
          ScriptedCluster.createOptions(7, BankSet.of(SENDER)), Trace.Level.MESSAGES);
  private final Simulation simulation = script.simulation;
  private final RetiredKeyAttacker attacker = retireKeys();

  /** One invented chain is longer than the budget that all certificates share. */
  @Test
  void fetchesAPresentedBranchAfterInventedOnesHaveUsedUpTheSharedLimits() {
    FullBlock presented = attacker.inventDisplacedBlock();
    BlockId id = presented.getHeader().computeId();
    Certificate certificate = attacker.signCommit(presented.getHeader());
    Host host = script.getHost(0);
    script.getHost(1).getDisk().putBlock(id, presented);
    Map<BlockId, BlockHeader> headers = new HashMap<>();
    BlockHeader tip = presented.getHeader();
    for (int count = 0; count < 140_000; count++) {
      tip = createChildHeader(tip);
      headers.put(tip.computeId(), tip);
    }
    int[] servedCount = {0};
    script.dropMessages(
        (sender, _, message) -> {
          if (message instanceof SyncMessage.HeaderRequest request
              && headers.containsKey(request.tip())) {
            List<BlockHeader> answer =
                Stream.iterate(
                        headers.get(request.tip()),
                        Objects::nonNull,
                        header -> headers.get(header.getParentId()))
                    .limit(request.count())
                    .toList();
            servedCount[0] += answer.size();
            script.injectMessage(
                SENDER,
                BankSet.of(sender.getBank()),
                new SyncMessage.HeaderResponse(request.tip(), answer));
            return true;
          }
          return false;
        });
    script.injectMessage(
        SENDER,
        BankSet.of(0),
        ScriptedCluster.createStatus(0, List.of(attacker.signCommit(tip)), List.of()));
    script.runUntil(() -> servedCount[0] >= 131_072);
    simulation.runFor(1_000);
    script.injectMessage(
        SENDER, BankSet.of(0), ScriptedCluster.createStatus(0, List.of(certificate), List.of()));
    simulation.runFor(10_000);
    assertThat(host.getDisk().hasBlock(id)).isFalse();

    host.getBranches().presentCertificate(script.getHead(0), certificate, 2);

    script.runUntil(() -> host.getDisk().hasWholeBlock(id));
  }

  @Test
  void storesAPresentedCheckpointCertificateWithoutNamingItInAStatus() {
    FullBlock block = attacker.inventDisplacedBlock();
    BlockId id = block.getHeader().computeId();
    Certificate confirmed =
        simulation.signCertificate(
            HONEST, Statement.forAttestation(0, id, Digest.ZERO).withKind(StatementKind.CONFIRM));
    List<Message> namingMessages = new ArrayList<>();
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasCertificate(message, confirmed.statement()::equals)
                && namingMessages.add(message));
    Host host = script.getHost(0);
    host.getDisk().putBlock(id, block);

    host.getBranches().presentCertificate(script.getHead(0), confirmed, 2);
    simulation.runFor(5_000);

    assertThat(namingMessages).isEmpty();
    assertThat(host.getBranches().listBranches(script.getHead(0)).missingLateCertificates())
        .containsExactly(confirmed);

    Certificate committed = attacker.signCommit(block.getHeader());
    assertThat(host.getBranches().isEvidence(script.getHead(0), committed)).isTrue();
    host.getBranches().presentCertificate(script.getHead(0), committed, 2);
    simulation.runFor(1_000);

    var listing = host.getBranches().listBranches(script.getHead(0));
    assertThat(listing.missingLateCertificates()).isEmpty();
    assertThat(listing.findBranch(id).certificate()).isEqualTo(committed);
  }

  @Test
  void marksTheListsOfAnotherReplicaAfterACheckpointCertificateIsPresented() {
    BlockId id = attacker.inventDisplacedBlock().getHeader().computeId();
    Certificate confirmed =
        simulation.signCertificate(
            HONEST, Statement.forAttestation(0, id, Digest.ZERO).withKind(StatementKind.CONFIRM));

    script.getHost(0).getBranches().presentCertificate(script.getHead(0), confirmed, 2);
    simulation.runFor(30_000);

    for (int bank : List.of(0, 1)) {
      var listing = script.getHost(bank).getBranches().listBranches(script.getHead(bank));
      assertThat(listing.missingLateCertificates())
          .as("missing certificates of replica %d", bank)
          .containsExactly(confirmed);
    }
  }

  @Test
  void gossipsAHigherCheckpointCertificateAfterALowerOne() {
    for (long height : List.of(1L, 2L)) {
      Certificate confirmed = signConfirmation(HONEST, new BlockId(height, Digest.ZERO));

      script.getHost(0).getBranches().presentCertificate(script.getHead(0), confirmed, 2);
      simulation.runFor(10_000);

      assertThat(listMissingCertificates(1)).contains(confirmed);
    }
  }

  @Test
  void marksTheListsOfAReplacedDiskAfterACheckpointCertificateIsPresented() {
    Certificate confirmed = signConfirmation(HONEST, new BlockId(1, Digest.ZERO));
    script.getHost(1).crashReplica();
    script.getHost(0).getBranches().presentCertificate(script.getHead(0), confirmed, 2);
    simulation.runFor(5_000);
    script.getHost(0).crashReplica();

    script.restartWithDisk(1, new MemoryDisk(script.getHost(1).getDisk().getSignerState()));
    simulation.runFor(30_000);

    assertThat(listMissingCertificates(1)).containsExactly(confirmed);
  }

  @Test
  void ignoresAGossipedConfirmationOfACommittedBlockOrWithTooFewSigners() {
    BlockId committedId = script.getDecision(0).winner().computeId();
    for (Certificate certificate :
        List.of(
            signConfirmation(HONEST, committedId),
            signConfirmation(BankSet.of(SENDER), new BlockId(1, Digest.ZERO)))) {
      script.injectMessage(SENDER, HONEST, new GossipMessage.DisplacedConfirmation(certificate));
      simulation.runFor(2_000);

      assertThat(LateCertificates.load(script.getHost(0).getDisk()::getDocument))
          .doesNotContain(certificate);
    }
  }

  @Test
  void storesOneGossipedConfirmationOfAnEpochUntilABranchCoversIt() {
    FullBlock block = attacker.inventDisplacedBlock();
    BlockId id = block.getHeader().computeId();
    Certificate first = signConfirmation(HONEST, id);
    Certificate second = signConfirmation(HONEST, new BlockId(1, Digest.ZERO));
    Host host = script.getHost(0);
    for (Certificate certificate : List.of(first, second)) {
      host.getBranches().presentCertificate(script.getHead(0), certificate, 2);
      simulation.runFor(5_000);
    }
    assertThat(listMissingCertificates(1)).containsExactly(first);

    host.getDisk().putBlock(id, block);
    host.getBranches()
        .presentCertificate(script.getHead(0), attacker.signCommit(block.getHeader()), 2);
    simulation.runFor(30_000);

    assertThat(listMissingCertificates(1)).containsExactly(second);
  }

  private Certificate signConfirmation(BankSet signers, BlockId id) {
    return simulation.signCertificate(
        signers, Statement.forAttestation(0, id, Digest.ZERO).withKind(StatementKind.CONFIRM));
  }

  private List<Certificate> listMissingCertificates(int bank) {
    return script
        .getHost(bank)
        .getBranches()
        .listBranches(script.getHead(bank))
        .missingLateCertificates();
  }

  @Test
  void keepsSpaceForEachPresenterAmongTheStoredCertificates() {
    Host host = script.getHost(0);
    Certificate presented = attacker.signCommit(attacker.inventDisplacedBlock().getHeader());
    List<Certificate> invented = new ArrayList<>();
    for (int index = 0; index < LateCertificates.MAXIMUM_COUNT; index++) {
      FullBlock block = attacker.inventDisplacedBlock();
      BlockHeader header =
          Records.replaceComponent(block.getHeader(), "timestampMillis", index + 1L);
      host.getDisk()
          .putBlock(
              header.computeId(),
              new FullBlock(
                  Records.replaceComponent(block.block(), "header", header), block.batches()));
      invented.add(attacker.signCommit(header));
      host.getBranches().presentCertificate(script.getHead(0), invented.getLast(), SENDER);
      simulation.runFor(1);
    }

    host.getBranches().presentCertificate(script.getHead(0), presented, 2);
    simulation.runFor(10);

    assertThat(LateCertificates.load(host.getDisk()::getDocument))
        .contains(invented.get(100), presented)
        .doesNotContain(invented.getLast());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesNoBlockOfALaterEpochUnderAClosedEpochsCertificate(boolean isChildProposed) {
    FullBlock invented = attacker.proposeStoredAncestor(isChildProposed);

    assertThat(invented).isNotNull();
    assertThat(script.getStatus(0).epoch()).isOne();
    BlockId id = invented.getHeader().computeId();
    assertThat(script.cluster.getHonestHosts()).noneMatch(host -> host.getDisk().hasBlock(id));
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void validatesAStoredBlockThatNoCertificateCovers(boolean isChildProposed) {
    List<BlockId> storedIds = new ArrayList<>();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.isMalicious() && message instanceof SyncMessage.BlockResponse response) {
            FullBlock block = response.blocks().getLast();
            storedIds.add(block.getHeader().computeId());
            receiver.getDisk().putBlock(storedIds.getLast(), block);
          }
          return false;
        });

    BlockHeader invented = attacker.proposeStoredAncestor(isChildProposed).getHeader();

    assertThat(storedIds).contains(invented.computeId());
    assertThat(script.getRejections())
        .anyMatch(line -> line.contains("differs from the recomputed"));
    assertThat(
            script.listHonestVotes(
                vote ->
                    vote.epoch() == 1
                        && vote.kind().isBlockVote()
                        && vote.getView() == invented.view()
                        && vote.getHeight() >= invented.height()))
        .isEmpty();
    script.assertNothingIsDisplaced();
  }

  @Test
  void storesABlockUnderAClosedEpochsCertificateOnlyWhole() {
    FullBlock invented = attacker.inventDisplacedBlock();
    BlockId id = invented.getHeader().computeId();
    script.getHost(SENDER).getDisk().putBlock(id, invented.retainResults());

    attacker.offerDisplacedBlock(
        invented.getHeader(),
        new SyncMessage.ContentResponse(
            id, List.of(CompactBlock.encodeContent(invented)), List.of()));
    simulation.runFor(10_000);

    assertThat(script.cluster.getHonestHosts())
        .noneMatch(host -> host.getDisk().hasBlock(id))
        .allMatch(host -> host.getReplica().getStatus().signatureGapHeight() == null);

    script.getHost(1).getDisk().putBlock(id, invented);
    script.runUntil(() -> script.getHost(0).getDisk().hasWholeBlock(id));
  }

  @Test
  void backfillsALateBranchWhoseCertificateTheHostHasNotStored() {
    FullBlock invented = attacker.inventDisplacedBlock();
    BlockId id = invented.getHeader().computeId();
    MemoryDisk disk = script.getHost(0).getDisk();
    disk.putBlock(id, invented.retainResults());
    script.getHost(1).getDisk().putBlock(id, invented);
    script
        .getHost(0)
        .callReplica(
            replica -> replica.submitCertificate(attacker.signCommit(invented.getHeader())));

    script.runUntil(
        () -> {
          disk.putDocument(
              LateCertificates.DOCUMENT_NAME, LateCertificates.encodeDocument(List.of()));
          return disk.hasWholeBlock(id);
        });

    script.runUntilAll(HONEST, status -> status.signatureGapHeight() == null);
  }

  @Test
  void closesTheSignatureGapAlthoughALateCertificateHasNoBlock() {
    Host host = script.getHost(0);
    host.getDisk()
        .putDocument(
            LateCertificates.DOCUMENT_NAME,
            LateCertificates.encodeDocument(
                List.of(attacker.signCommit(attacker.inventDisplacedBlock().getHeader()))));
    new SignatureGap(host.getDisk()).addHeight(1);
    simulation.runFor(1_000);
    script.restartBanks(BankSet.of(0));
    assertThat(script.getStatus(0).signatureGapHeight()).isOne();

    script.runUntilAll(HONEST, status -> status.signatureGapHeight() == null);
  }

  @Test
  void certifiesCheckpointsAfterForgedOnes() {
    attacker.sendDistantCheckpoint();
    assertThat(attacker.sendWrongStateRoot()).isTrue();
    long height = script.getHeight(0);

    script.runUntilAll(HONEST, status -> status.checkpointHeight() > height + 10);
    script.assertNothingIsDisplaced();
  }

  @Test
  void keepsSigningAfterVotesUnderItsRetiredKey() {
    attacker.sendVotesOfCurrentEpoch();
    simulation.runFor(1_000);

    assertThat(script.getStatus(0).isSigning()).isTrue();
  }

  @Test
  void doesNotRecordACurrentBlockAsDisplaced() {
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.COMMIT));
    assertThat(attacker.sendCommitOfCurrentBlock()).isTrue();
    simulation.runFor(1_000);

    long startHeight = script.getHead(0).history().getStartHeader(1).height();
    assertThat(LateCertificates.load(script.getHost(0).getDisk()::getDocument))
        .noneMatch(late -> late.statement().epoch() == 0 && late.getRank().height() > startHeight);
  }

  @Test
  void keepsTheNewestEpochAfterALossOfTheDataDirectory() {
    Host host = script.getHost(0);
    script.isolateBanks(BankSet.of(0));
    // The crash decides whether a running sync has replaced the signer state.
    host.crashReplica();

    script.restartWithDisk(0, new MemoryDisk(host.getDisk().getSignerState()));

    assertThat(script.getStatus(0).epoch()).isOne();
    script.assertNothingIsDisplaced();
  }

  @Test
  void stopsEveryReplicaOnASecondSuccessorUntilAnAnchorChooses() {
    assertThat(script.getStatus(0).nextAction()).contains("zinnia trust export");

    attacker.sendSecondSuccessor(BankSet.of(0));
    script.runUntilAll(HONEST, status -> status.state() == ReplicaState.CONFLICT);
    simulation.runFor(100);
    script.isolateBanks(BankSet.of(0));
    script.restartWithDisk(0, new MemoryDisk(script.getHost(0).getDisk().getSignerState()));

    assertThat(script.getStatus(0).reason()).contains("Epoch 0 has two successors");
    assertThat(script.getStatus(1).isStale()).isTrue();
    assertThat(script.getStatus(1).isSigning()).isFalse();
    attacker.supplyAnchors();
    script.assertNothingIsDisplaced();
    assertThat(script.getStatus(1).reason()).contains("two successors", "stolen");
    assertThat(script.getStatus(1).nextAction()).doesNotContain("zinnia trust export");
  }

  @Test
  void refusesADataDirectoryOfAnotherSuccessorThanItsAnchor() {
    Host host = script.getHost(0);
    host.crashReplica();
    script.cluster.setAnchor(
        script.cluster.getGenesisHistory().appendRecord(attacker.createSecondSuccessor()));

    assertThatThrownBy(host::startReplica).hasMessageContaining("another successor of epoch 0");
  }

  private static BlockHeader createChildHeader(BlockHeader parent) {
    return new BlockHeader(
        parent.chainId(),
        parent.epoch(),
        parent.instance(),
        parent.view(),
        parent.height() + 1,
        parent.computeId().hash(),
        parent.justifyRank(),
        parent.justifyHash(),
        parent.payloadDigest(),
        parent.resultsRoot(),
        0,
        parent.historyRoot(),
        parent.entryCount(),
        0,
        parent.flags(),
        0,
        parent.horizon());
  }

  private RetiredKeyAttacker retireKeys() {
    script.runUnderLoad(5);
    GovernanceDriver governanceDriver = simulation.getGovernanceDriver();
    governanceDriver.submitChange(
        0,
        script.cluster.getHonestHosts().stream()
            .map(host -> governanceDriver.rekeyReplica(host, 0))
            .toList());
    script.runUntilWritable(script.getBanks(), 1);
    simulation.runUntilCommitted(5);
    return new RetiredKeyAttacker(simulation, SENDER);
  }
}
