package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.api.Branch;
import org.zinnia.consensus.api.LateCertificates;
import org.zinnia.consensus.api.ReplicaConfig;
import org.zinnia.consensus.message.CitationNotice;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.consensus.signer.SignerState;
import org.zinnia.history.branch.DisplacedBranch;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.evidence.Offense;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.adversary.Messages;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;
import org.zinnia.simulator.world.Network;
import org.zinnia.simulator.world.SimulatedConsortium;

class AbandonedBlockTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final int VOTER = LEADERS[6];

  /** Three times the interval at which replicas drop abandoned blocks from their reports. */
  private static final long PRUNING_MILLIS =
      3 * ClusterOptions.DEFAULT_CONFIG.checkpointIntervalMillis();

  @ParameterizedTest
  @CsvSource({"5,0", "300,0.02"})
  void rejectsEveryPairOfAnHonestReplicasSignatures(int jitterMillis, double lossProbability) {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    HiddenLock.createLock(script, BankSet.of(VOTER), false).commitOtherBranch();
    script.healNetwork();
    script
        .simulation
        .getNetwork()
        .setConditions(new Network.Conditions(jitterMillis, lossProbability, 0));
    script.getHost(LEADERS[2]).pauseReplica(8_000);
    script.runUnderLoad(40);
    // A change of leader makes every seat sign a timeout.
    script.simulation.moveLeadTo((script.getStatus(VOTER).leader() + 1) % 7);
    script.runUntil(
        () ->
            !script
                .listVotes(BankSet.of(VOTER), vote -> vote.kind() == StatementKind.CONFIRM)
                .isEmpty());
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.runUnderLoad(5);

    List<Vote> votes = new ArrayList<>(script.listVotes(BankSet.of(VOTER), _ -> true));
    assertThat(votes).extracting(vote -> vote.statement().kind()).contains(StatementKind.values());
    assertThat(votes).extracting(vote -> vote.statement().instance()).contains(Instance.values());
    assertThat(votes).extracting(vote -> vote.statement().epoch()).contains(0, 1);
    votes.addAll(listVotesOfAnotherCluster(script.cluster.getOptions().seed() + 1));
    for (Vote first : votes) {
      for (Vote second : votes) {
        var culprit =
            new Proof.Culprit(
                SimulatedConsortium.getReplicaKey(VOTER).getPublicKey(),
                first.signature(),
                second.signature());
        var proof =
            new Proof(
                first.statement(),
                second.statement(),
                findDivergence(
                    script.getHost(VOTER).getDisk(), first.statement(), second.statement()),
                List.of(culprit));
        assertThatThrownBy(() -> script.getHost(LEADERS[0]).getReplica().submitProof(proof))
            .isInstanceOf(InvalidDataException.class);
      }
    }
    script.assertNothingIsDisplaced();
    script.assertProvenBanks(BankSet.EMPTY);
  }

  @Test
  void reportsALockOnAnEmptyAbandonedBlock() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(VOTER), false);
    lock.commitOtherBranch();
    script.healNetwork();
    Predicate<Statement> isPrepare =
        statement ->
            statement.kind() == StatementKind.PREPARE && statement.instance() == Instance.MAIN;
    script.dropMessages(
        (_, receiver, message) ->
            receiver.getBank() == VOTER
                && (ScriptedCluster.hasVote(message, isPrepare)
                    || ScriptedCluster.hasCertificate(message, isPrepare)));
    script.simulation.runFor(PRUNING_MILLIS);
    assertThat(script.getHeight(VOTER)).isGreaterThan(lock.block().height());
    script.freezeEpoch();
    script.runUntilAll(script.getBanks(), status -> status.epoch() == 1);

    assertThat(script.listVotes(BankSet.of(VOTER), vote -> vote.kind() == StatementKind.REPORT))
        .extracting(vote -> vote.statement().justifyRank())
        .containsExactly(lock.getRank());
    script.assertNothingIsDisplaced();
  }

  @Test
  void replaysATransferInTheParentOfTheOnlyCommitVotedBlock() {
    int[] leaders = ScriptedCluster.listLeaders(31, 0);
    var script = new ScriptedCluster(31, BankSet.of(Arrays.copyOfRange(leaders, 0, 14)));
    BankSet voters = BankSet.of(Arrays.copyOfRange(leaders, 24, 31));
    HiddenLock lock = HiddenLock.createLock(script, voters, true);
    Receipt receipt = lock.createReceipt();
    lock.commitOtherBranch();
    script.healNetwork();
    script.simulation.runFor(PRUNING_MILLIS);
    Host auditor = script.getHost(leaders[14]);
    assertThat(script.loadSignerState(leaders[24]).main().getLockRank())
        .isGreaterThan(lock.getRank());
    assertThat(Entries.findReceipt(auditor, HiddenLock.TRANSFER)).isNull();

    script.cluster.presentReceipt(auditor, receipt);
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);

    assertThat(Entries.awaitReversalProof(script, auditor.getBank(), receipt).getDisposition())
        .isEqualTo(Disposition.REPLAYED);
    assertThat(Entries.getCreditedAmount(auditor, 1)).isEqualTo(10);
  }

  @Test
  void replaysTheTransferOfAFullListAndResumesCommitVotesInTheNextEpoch() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    blockCommitVotes(script);

    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.runUnderLoad(3);

    assertThat(Entries.findReceipt(script.getHost(VOTER), HiddenLock.TRANSFER).outcome())
        .isEqualTo(Outcome.APPLIED);
    assertThat(script.loadSignerState(VOTER).main().lock().statement().epoch()).isEqualTo(1);
  }

  @Test
  void resumesCommitVotesOnceTheLogHasUsedTheNumbersOfAFullList() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    HiddenLock lock = blockCommitVotes(script);

    Entries.saveCancellations(script, LEADERS[1], HiddenLock.TRANSFER.gatewayId(), 1);
    script.simulation.runFor(PRUNING_MILLIS);

    assertThat(script.loadSignerState(VOTER).main().getLockRank()).isGreaterThan(lock.getRank());
    assertThat(script.getStatus(VOTER).reason()).doesNotContain("abandoned");
  }

  @Test
  void dropsTheBlocksOfAFullListWhoseEntriesTheLockHas() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(VOTER), true);
    lock.commitOtherBranch();
    Certificate prepared = script.loadSignerState(VOTER).main().lock();

    fillAbandonedBlocks(script, prepared);

    assertThat(script.loadSignerState(VOTER).abandoned()).containsExactly(prepared);
  }

  /** Only {@link #VOTER} cites the block, and its disk is replaced first or last. */
  @ParameterizedTest
  @ValueSource(ints = {6, 0})
  void changesTheCommitteeAfterEachDataDiskIsReplacedInTurn(int firstLeaderIndex) {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    abandonTransfer(script);
    for (int index = 0; index < LEADERS.length; index++) {
      replaceDataDisk(script, LEADERS[(firstLeaderIndex + index) % LEADERS.length]);
    }

    assertReplaysTransfer(script);
  }

  /** Only the stored citations of the other seats name the block, also across their restart. */
  @Test
  void changesTheCommitteeAfterTheOtherDisksAreReplacedWhileTheCitingSeatIsDown() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    abandonTransfer(script);
    script.getHost(VOTER).crashReplica();
    BankSet others = script.getBanks().subtract(BankSet.of(VOTER));
    for (int round = 0; round < 2; round++) {
      script.restartBanks(others);
      for (int bank : others.toArray()) {
        replaceDataDisk(script, bank);
        script.simulation.runFor(2_000);
      }
    }
    restartVoterWithEmptyDisk(script);

    assertReplaysTransfer(script);
  }

  @Test
  void changesTheCommitteeAfterAllDisksAreReplacedBeforeALockIsCited() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    crashWithUncitedLock(script);
    replaceOtherDataDisks(script);
    restartVoterWithEmptyDisk(script);

    assertReplaysTransfer(script);
  }

  /** The signer state of a voter has the lock's block only until that voter leaves the view. */
  @Test
  void keepsAnUncitedLockIfItsVotersRestartBeforeTheNextCommit() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(VOTER), true);
    BankSet others = script.getBanks().subtract(lock.voters());
    script.getHost(VOTER).crashReplica();
    dropCommitVotes(script);
    script.runUntilAll(others, status -> status.view() > lock.getRank().view());
    script.simulation.runFor(100);
    script.restartBanks(others);
    script.healNetwork();
    lock.commitOtherBranch();

    assertKeepsLockThroughDiskReplacements(script, lock);
  }

  /** The new disks must learn which of the lower blocks the stopped seat had passed. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsAnUncitedLockBehindAFullListOfAbandonedProposals(boolean hasEarlierBlocks) {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    int count = GossipMessage.AbandonedProposalList.WINDOW_BLOCK_COUNT;
    if (hasEarlierBlocks) {
      script.runUntilAll(script.getBanks(), status -> status.committedTip().height() > count);
      nameCommittedBlocks(script, 1, count);
      script.simulation.moveLeadTo(LEADERS[0]);
    }
    HiddenLock lock = crashWithUncitedLock(script);
    long lockHeight = lock.block().height();
    script.runUntil(() -> script.getHeight(LEADERS[2]) > lockHeight + count);
    nameCommittedBlocks(script, lockHeight + 1, count);
    script.restartBanks(script.getBanks().subtract(BankSet.of(VOTER)));
    script.simulation.runFor(10_000);

    assertKeepsLockThroughDiskReplacements(script, lock);
  }

  @Test
  void namesTheAbandonedProposalsThatRelease040HasStored() {
    var script = new ScriptedCluster(4, BankSet.EMPTY);
    script.runUntilAll(script.getBanks(), status -> status.committedTip().height() > 2);
    Host host = script.getHost(0);
    BlockId id = host.getDisk().getCommittedId(1);
    // The format version, the epoch and the ids.
    Encodable stored = writer -> writer.writeByte(1).writeInt(0).writeList(List.of(id));
    List<BlockId> namedIds = new ArrayList<>();
    script.dropMessages(
        (_, _, message) -> {
          if (message instanceof GossipMessage.AbandonedProposalList list) {
            namedIds.addAll(list.ids());
          }
          return false;
        });

    host.crashReplica();
    host.getDisk().putDocument("abandoned-proposals", stored.encode());
    host.startReplica();
    script.simulation.runFor(10_000);

    assertThat(namedIds).containsOnly(id);
  }

  /** The runbook's order: no other disk is replaced while {@link #VOTER} is unreachable. */
  @Test
  void changesTheCommitteeIfTheSeatWithAnUncitedLockRejoinsFirst() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    crashWithUncitedLock(script);
    restartVoterWithEmptyDisk(script);
    awaitCitedBlocks(script, VOTER);
    replaceOtherDataDisks(script);

    assertReplaysTransfer(script);
  }

  /** The runbook's remedy: a seat restarts with its old data and its current signer state. */
  @Test
  void fetchesALostLockFromARetainedDataDisk() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    crashWithUncitedLock(script);
    Host host = script.getHost(LEADERS[2]);
    MemoryDisk retainedDisk = host.getDisk();
    replaceOtherDataDisks(script);
    restartVoterWithEmptyDisk(script);
    script.simulation.runFor(10_000);

    host.crashReplica();
    script.restartWithDisk(
        host.getBank(), retainedDisk.copyWithSignerState(host.getDisk().getSignerState()));
    awaitCitedBlocks(script, VOTER);

    assertReplaysTransfer(script);
  }

  /** No peer names the block after the restart, so only the stored citation does. */
  @Test
  void countsAndFetchesTheBlockOfAStoredCitationAfterARestart() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    BlockId id = abandonTransfer(script).getBlockId();
    int bank = LEADERS[2];
    String expected = " 1 blocks that a report can cite remain to be fetched.";
    script.getHost(VOTER).crashReplica();
    dropBlockRequests(script, id);
    replaceDataDisk(script, bank);
    script.runUntil(() -> script.getStatus(bank).reason().endsWith(expected));
    script.simulation.runFor(2_000);

    dropCitationRequests(script, bank);
    script.restartBanks(BankSet.of(bank));
    script.simulation.runFor(10_000);

    assertThat(script.getHost(bank).getDisk().hasBlock(id)).isFalse();
    assertThat(script.getStatus(bank).reason()).endsWith(expected);
    script.removeFilters();
    dropCitationRequests(script, bank);
    awaitCitedBlocks(script, bank);
    assertThat(script.getHost(bank).getDisk().hasBlock(id)).isTrue();
  }

  /** The run covers the failed first download and a retry, with or without a finality delay. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsACitedBlockInTheStatusUntilItIsStored(boolean isFinalityDelayed) {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    BlockId id = abandonTransfer(script).getBlockId();
    int bank = LEADERS[2];
    String expected = " 1 blocks that a report can cite remain to be fetched.";
    dropBlockRequests(script, id);
    replaceDataDisk(script, bank);
    script.runUntil(() -> script.getStatus(bank).reason().endsWith(expected));
    if (isFinalityDelayed) {
      script.dropMessages(
          (_, _, message) ->
              ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.CONFIRM));
      script.runUntil(() -> script.getStatus(bank).finality().isDelayed());
    }

    for (int second = 0; second < 45; second++) {
      assertThat(script.getStatus(bank).reason()).as("second %d", second).endsWith(expected);
      script.simulation.runFor(1_000);
    }

    assertThat(script.getHost(bank).getDisk().hasBlock(id)).isFalse();
    script.healNetwork();
    script.runUntil(() -> !script.getStatus(bank).reason().endsWith(expected));
    assertThat(script.getHost(bank).getDisk().hasBlock(id)).isTrue();
  }

  /** The faulty seat answers first, with certificates of blocks that are not backfilled yet. */
  @Test
  void storesARelayedCitationAfterAFaultySeatHasRelayedAFullList() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    Certificate cited = abandonTransfer(script);
    int faultyBank = LEADERS[0];
    int bank = LEADERS[2];
    List<Certificate> committed =
        collectPrepareCertificates(script, VOTER, () -> script.runUnderLoad(10));
    script.runUnderLoad(300);
    script.getHost(VOTER).crashReplica();
    script.getHost(bank).crashReplica();
    long listedHeight = committed.getLast().statement().getHeight();
    var isRequested = new AtomicBoolean();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (sender.getBank() != bank) {
            return false;
          }
          boolean isCitationRequest = message instanceof GossipMessage.CitationRequest;
          if (isCitationRequest && receiver.getBank() == faultyBank) {
            isRequested.set(true);
          }
          return isCitationRequest
              || (message instanceof SyncMessage.BlockRequest request
                  && request.ids().stream().anyMatch(id -> id.height() <= listedHeight));
        });
    script.restartWithDisk(bank, new MemoryDisk(script.getHost(bank).getDisk().getSignerState()));
    script.runUntil(isRequested::get);
    assertThat(script.getHost(bank).getDisk().getLowestHeight()).isGreaterThan(listedHeight);
    script.injectMessage(
        faultyBank,
        BankSet.of(bank),
        new GossipMessage.CitationResponse(0, VOTER, committed, null));
    script.simulation.runFor(1_000);
    script.healNetwork();
    script.runUntil(() -> script.getHost(bank).getDisk().getLowestHeight() == 0);
    script.simulation.runFor(10_000);

    List<Statement> relayed = requestCitations(script, faultyBank, bank);

    assertThat(script.getHost(bank).getDisk().hasBlock(cited.getBlockId())).isTrue();
    assertThat(relayed).as("relayed citations").contains(cited.statement());
  }

  @Test
  void storesARelayedCitationAfterAFaultySeatHasRelayedAFullListOfUncommittedBlocks() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    Certificate cited = abandonTransfer(script);
    script.getHost(VOTER).crashReplica();

    assertRelaysCitationAfterFullList(script, cited, _ -> null);
  }

  /** The other seats have only a relayed copy of the current notice, loaded from their disks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesARelayedCitationAfterAnOutdatedOrForgedNotice(boolean isForged) {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    Certificate cited = abandonTransfer(script);
    Digest chainId = script.cluster.getGenesisHistory().getChainId();
    script.getHost(VOTER).crashReplica();
    replaceOtherDataDisks(script);
    script.restartBanks(script.getBanks().subtract(BankSet.of(VOTER)));
    Rank rank = isForged ? new Rank(1 << 30, 1) : Rank.ZERO;
    var key = SimulatedConsortium.getReplicaKey(isForged ? LEADERS[0] : VOTER);

    assertRelaysCitationAfterFullList(
        script,
        cited,
        blockIds -> {
          var body = new CitationNotice.Body(0, VOTER, rank, blockIds);
          return new CitationNotice(body, key.sign(body.createSignedBytes(chainId, Digest.ZERO)));
        });
  }

  /** The faulty seat answers first, and no block commits until the other seats have answered. */
  private static void assertRelaysCitationAfterFullList(
      ScriptedCluster script,
      Certificate cited,
      Function<List<BlockId>, @Nullable CitationNotice> createNotice) {
    int faultyBank = LEADERS[0];
    int bank = LEADERS[2];
    dropCitationRequests(script, bank);
    replaceDataDisk(script, bank);
    dropCommitVotes(script);
    script.simulation.runFor(2_000);
    List<Certificate> uncommitted =
        collectPrepareCertificates(script, bank, () -> script.simulation.runFor(1_000));
    dropCommitVotes(script);
    dropCitationRequests(script, bank);
    CitationNotice notice =
        createNotice.apply(uncommitted.stream().map(Certificate::getBlockId).toList());
    script.injectMessage(
        faultyBank,
        BankSet.of(bank),
        new GossipMessage.CitationResponse(0, VOTER, uncommitted, notice));
    script.simulation.runFor(1_000);
    script.removeFilters();
    dropCommitVotes(script);
    script.simulation.runFor(10_000);
    assertThat(uncommitted)
        .allMatch(certificate -> certificate.statement().getHeight() > script.getHeight(bank));
    script.removeFilters();
    script.runUntil(() -> script.getHeight(bank) > uncommitted.getLast().statement().getHeight());
    script.simulation.runFor(10_000);

    List<Statement> relayed = requestCitations(script, faultyBank, bank);

    assertThat(script.getHost(bank).getDisk().hasBlock(cited.getBlockId())).isTrue();
    assertThat(relayed).as("relayed citations").contains(cited.statement());
  }

  /** Abandoning that many blocks takes minutes, so the lists name committed blocks instead. */
  private static void nameCommittedBlocks(ScriptedCluster script, long firstHeight, int count) {
    List<BlockId> ids =
        LongStream.range(firstHeight, firstHeight + count)
            .mapToObj(script.getHost(LEADERS[2]).getDisk()::getCommittedId)
            .toList();
    for (int bank : script.getBanks().toArray()) {
      if (script.getHost(bank).isRunning()) {
        script.injectMessage(
            bank, script.getBanks(), new GossipMessage.AbandonedProposalList(0, ids, List.of()));
      }
    }
    script.simulation.runFor(10_000);
  }

  /** {@link #VOTER} stops before it learns that the chain has left its lock. */
  private static HiddenLock crashWithUncitedLock(ScriptedCluster script) {
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(VOTER), true);
    lock.commitOtherBranch();
    script.getHost(VOTER).crashReplica();
    script.healNetwork();
    return lock;
  }

  private static void assertKeepsLockThroughDiskReplacements(
      ScriptedCluster script, HiddenLock lock) {
    replaceOtherDataDisks(script);
    restartVoterWithEmptyDisk(script);

    BlockId id = lock.block().computeId();
    assertThat(script.getBanks().filter(bank -> script.getHost(bank).getDisk().hasBlock(id)).size())
        .as("replicas that hold the locked block")
        .isPositive();
    assertReplaysTransfer(script);
  }

  private static void restartVoterWithEmptyDisk(ScriptedCluster script) {
    script.restartWithDisk(VOTER, new MemoryDisk(script.getHost(VOTER).getDisk().getSignerState()));
    script.runUntilWritable(script.getBanks(), 0);
  }

  private static void replaceOtherDataDisks(ScriptedCluster script) {
    for (int bank : script.getBanks().subtract(BankSet.of(VOTER)).toArray()) {
      replaceDataDisk(script, bank);
      awaitCitedBlocks(script, bank);
    }
  }

  private static void awaitCitedBlocks(ScriptedCluster script, int bank) {
    script.simulation.runFor(10_000);
    script.runUntil(() -> !script.getStatus(bank).reason().contains("remain to be fetched"));
  }

  private static void dropBlockRequests(ScriptedCluster script, BlockId id) {
    script.dropMessages(
        (_, _, message) ->
            (message instanceof SyncMessage.ContentRequest content && content.ids().contains(id))
                || (message instanceof SyncMessage.BlockRequest block && block.ids().contains(id)));
  }

  private static void dropCitationRequests(ScriptedCluster script, int senderBank) {
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == senderBank && message instanceof GossipMessage.CitationRequest);
  }

  private static void dropCommitVotes(ScriptedCluster script) {
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.COMMIT));
  }

  /** Returns the citations of {@link #VOTER} that {@code bank} relays to {@code faultyBank}. */
  private static List<Statement> requestCitations(
      ScriptedCluster script, int faultyBank, int bank) {
    List<Statement> relayed = new ArrayList<>();
    script.dropMessages(
        (sender, _, message) -> {
          if (sender.getBank() == bank && message instanceof GossipMessage.CitationResponse list) {
            list.certificates().forEach(certificate -> relayed.add(certificate.statement()));
          }
          return false;
        });
    script.injectMessage(faultyBank, BankSet.of(bank), new GossipMessage.CitationRequest(0, VOTER));
    script.simulation.runFor(1_000);
    return relayed;
  }

  /** Collects certificates above the committed height of {@code bank}, and removes all filters. */
  private static List<Certificate> collectPrepareCertificates(
      ScriptedCluster script, int bank, Runnable simulationStep) {
    Map<Statement, Certificate> certificates = new LinkedHashMap<>();
    long height = script.getHeight(bank);
    script.dropMessages(
        (_, _, message) -> {
          Messages.listCertificates(message).stream()
              .filter(certificate -> certificate.statement().kind() == StatementKind.PREPARE)
              .filter(certificate -> certificate.statement().getHeight() > height)
              .forEach(certificate -> certificates.put(certificate.statement(), certificate));
          return false;
        });
    while (certificates.size() < Report.Body.MAXIMUM_BRANCH_COUNT) {
      simulationStep.run();
    }
    script.removeFilters();
    return certificates.values().stream().limit(Report.Body.MAXIMUM_BRANCH_COUNT).toList();
  }

  private static void replaceDataDisk(ScriptedCluster script, int bank) {
    long height = script.getHeight(bank);
    script.getHost(bank).crashReplica();
    var disk = new MemoryDisk(script.getHost(bank).getDisk().getSignerState());
    script.restartWithDisk(bank, disk);
    script.runUntil(() -> script.getHeight(bank) > height + 2 && disk.getLowestHeight() == 0);
  }

  private static void assertReplaysTransfer(ScriptedCluster script) {
    // The decision then needs the report of VOTER.
    script.getHost(LEADERS[3]).crashReplica();
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks().subtract(BankSet.of(LEADERS[3])), 1);

    assertThat(Entries.findReceipt(script.getHost(VOTER), HiddenLock.TRANSFER).outcome())
        .isEqualTo(Outcome.APPLIED);
  }

  /**
   * Only {@link #VOTER} receives a prepare certificate, and the others abandon that block. Then two
   * replicas stop, so that each commit needs the vote of {@link #VOTER}.
   */
  @Test
  void commitsWithAFullListAfterAnotherBlockIsAbandoned() {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    fillAbandonedBlocks(script, abandonTransfer(script));
    script.simulation.moveLeadTo(LEADERS[0]);
    HiddenLock.createPreparedBlock(script, BankSet.of(VOTER)).commitOtherBranch();
    script.healNetwork();

    script.getHost(LEADERS[3]).crashReplica();
    script.getHost(LEADERS[4]).crashReplica();

    assertCommitsWithFullList(script);
  }

  /** Leaders stop proposing at 256 uncommitted blocks, except for those that a commit needs. */
  @ParameterizedTest
  @ValueSource(longs = {10_000, 0})
  void commitsWithAFullListAtTheLimitOnUncommittedBlocks(long viewDurationMillis) {
    var script = new ScriptedCluster(7, BankSet.EMPTY);
    fillAbandonedBlocks(script, abandonTransfer(script));
    ReplicaConfig config =
        Records.replaceComponent(
            ClusterOptions.DEFAULT_CONFIG, "viewDurationMillis", viewDurationMillis);
    script.cluster.getHosts().forEach(host -> host.setConfig(config));
    script.restartBanks(script.getBanks());
    script.getHost(LEADERS[3]).crashReplica();
    script.getHost(LEADERS[4]).crashReplica();
    script.dropMessages(
        (_, _, message) ->
            ScriptedCluster.hasVote(message, vote -> vote.kind() == StatementKind.COMMIT));
    script.simulation.runUntil(
        () ->
            script.loadSignerState(VOTER).main().highestPrepare().height()
                > script.getHeight(VOTER) + 258,
        10 * ScriptedCluster.TIMEOUT_MILLIS);
    script.simulation.runFor(5_000);

    script.removeFilters();

    assertCommitsWithFullList(script);
  }

  private static void assertCommitsWithFullList(ScriptedCluster script) {
    long height = script.loadSignerState(VOTER).main().highestPrepare().height();
    script.runUntil(() -> script.getHeight(VOTER) > height + 100);
    var transfer = Entries.createTransfer(HiddenLock.TRANSFER.gatewayId(), 1, 1, 10);
    assertThat(Entries.saveEntry(script, VOTER, transfer).outcome()).isEqualTo(Outcome.APPLIED);
    assertThat(script.loadSignerState(VOTER).abandoned())
        .hasSize(SignerState.MAXIMUM_ABANDONED_COUNT);
    assertThat(script.getStatus(VOTER).epoch()).isZero();
    assertThat(script.getStatus(VOTER).reason()).doesNotContain("abandoned");
  }

  /** Returns the certificate with which {@link #VOTER} cites {@link HiddenLock#TRANSFER}. */
  private static Certificate abandonTransfer(ScriptedCluster script) {
    HiddenLock.createLock(script, BankSet.of(VOTER), true).commitOtherBranch();
    script.healNetwork();
    script.simulation.runFor(PRUNING_MILLIS);
    return script.loadSignerState(VOTER).abandoned().getFirst();
  }

  /**
   * Returns the abandoned lock of {@link #VOTER}, whose full list cites {@link
   * HiddenLock#TRANSFER}. A signer reaches this state only beyond the fault bound.
   */
  private static HiddenLock blockCommitVotes(ScriptedCluster script) {
    abandonTransfer(script);
    script.simulation.moveLeadTo(LEADERS[0]);
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(VOTER), false);
    lock.commitOtherBranch();
    fillAbandonedBlocks(script, script.loadSignerState(VOTER).abandoned().getFirst());
    assertThat(script.loadSignerState(VOTER).main().getLockRank()).isEqualTo(lock.getRank());
    assertThat(script.getStatus(VOTER).reason()).contains("63 abandoned blocks");
    return lock;
  }

  private static void fillAbandonedBlocks(ScriptedCluster script, Certificate prepared) {
    Host host = script.getHost(VOTER);
    host.crashReplica();
    var abandoned = Collections.nCopies(SignerState.MAXIMUM_ABANDONED_COUNT, prepared);
    byte[] state =
        Records.replaceComponent(script.loadSignerState(VOTER), "abandoned", abandoned).encode();
    script.restartWithDisk(VOTER, host.getDisk().copyWithSignerState(state));
    script.healNetwork();
    script.simulation.runFor(PRUNING_MILLIS);
  }

  /** Each voter's list of abandoned blocks has evicted this one, as version 0.2.0 could. */
  @Test
  void provesTheReversalOfATransferThatEveryReportHasEvicted() {
    int[] leaders = ScriptedCluster.listLeaders(7, 0);
    var script = new ScriptedCluster(7, BankSet.of(Arrays.copyOfRange(leaders, 0, 3)));
    BankSet voters = BankSet.of(Arrays.copyOfRange(leaders, 5, 7));
    HiddenLock lock = HiddenLock.createLock(script, voters, true);
    Receipt receipt = lock.createReceipt();
    lock.commitOtherBranch();
    script.healNetwork();
    script.simulation.runFor(PRUNING_MILLIS);
    for (Host host : script.cluster.getHosts(voters)) {
      host.crashReplica();
      SignerState state = script.loadSignerState(host.getBank());
      assertThat(state.abandoned()).isNotEmpty();
      byte[] evicted = Records.replaceComponent(state, "abandoned", List.of()).encode();
      script.restartWithDisk(host.getBank(), host.getDisk().copyWithSignerState(evicted));
    }
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    assertThat(script.getDecision(0).displaced()).isEmpty();

    script.cluster.presentReceipt(script.getHost(leaders[3]), receipt);
    script.runUntilWritable(script.cluster.getHonestBanks(), 2);

    ReversalProof proof = Entries.awaitReversalProof(script, leaders[3], receipt);
    proof.verify(script.cluster.getNewestHistory());
    assertThat(proof.getDisposition()).isEqualTo(Disposition.REVERTED);
    script.assertProvenBanks(script.cluster.getOptions().malicious());
  }

  @Test
  void excludesFourCulpritsWithoutAReversalForAnUncommittedBlock() {
    int[] leaders = ScriptedCluster.listLeaders(31, 0);
    var script = new ScriptedCluster(31, BankSet.of(Arrays.copyOfRange(leaders, 10, 20)));
    BankSet culprits = BankSet.of(Arrays.copyOfRange(leaders, 10, 14));
    HiddenLock.createLock(script, BankSet.of(leaders[30]), true).commitOtherBranch();
    script.healNetwork();
    script.runUnderLoad(3);
    script.proveEquivocation(culprits, leaders[0]);
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);

    assertThat(script.getDecision(0).displaced())
        .isNotEmpty()
        .noneMatch(DisplacedSegment::isCommitted);
    assertThat(script.getStatus(leaders[0]).committee().getBanks())
        .isEqualTo(script.getBanks().subtract(culprits));
    script.assertNothingIsDisplaced();
  }

  @Test
  void provesAReceiptThatTheEpochChangeMissed() {
    var script = new ScriptedCluster(7, BankSet.of(Arrays.copyOfRange(LEADERS, 0, 4)));
    Receipt receipt = hideReceiptFromEpochChange(script);
    assertThat(script.getDecision(0).displaced()).isEmpty();
    script.assertProvenBanks(BankSet.EMPTY);

    script.cluster.presentReceipt(script.getHost(LEADERS[4]), receipt);
    // A proof that is extracted after the decision causes one more epoch change.
    script.runUntilAll(
        script.cluster.getHonestBanks(), status -> status.epoch() >= 2 && status.isWritable());

    assertThat(Entries.awaitReversalProof(script, LEADERS[5], receipt).current()).isNull();
    assertThat(Entries.saveEntry(script, LEADERS[5], HiddenLock.TRANSFER).outcome())
        .isEqualTo(Outcome.APPLIED);
  }

  /** Only one replica is shown the receipt, while another, which lacks its blocks, is stopped. */
  @Test
  void spreadsALateCommitCertificateAndItsBlocksToAReplicaThatMissedIt() {
    var script = new ScriptedCluster(7, BankSet.of(Arrays.copyOfRange(LEADERS, 0, 4)));
    Receipt receipt = hideReceiptFromEpochChange(script);
    script.getHost(LEADERS[5]).crashReplica();
    script.cluster.presentReceipt(script.getHost(LEADERS[4]), receipt);
    script.simulation.runFor(5_000);

    var disk = new MemoryDisk(script.getHost(LEADERS[5]).getDisk().getSignerState());
    script.restartWithDisk(LEADERS[5], disk);
    script.runUntil(() -> disk.getDocument(LateCertificates.DOCUMENT_NAME) != null);
    script.runUntil(() -> disk.hasBlock(receipt.blockProof().certificate().getBlockId()));

    assertThat(
            DisplacedBranch.listBranches(
                script.getHead(LEADERS[5]).history(),
                LateCertificates.load(disk::getDocument),
                disk))
        .anyMatch(branch -> branch.containsBlock(receipt.blockProof().header().computeId()));
  }

  /** The winner is an ancestor of the replica's committed tip, because it did not report. */
  @Test
  void rollsBackToTheWinnerAfterACrashThatFollowsTheEpochRecord() {
    var script = new ScriptedCluster(7, BankSet.of(Arrays.copyOfRange(LEADERS, 0, 4)));
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(VOTER), false);
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.Proposal proposal
                && proposal.block().header().epoch() == 0
                && proposal.block().header().instance() == Instance.MAIN);
    Host voter = script.getHost(VOTER);
    voter.callReplica(replica -> replica.submitCertificate(lock.createCommitCertificate()));
    script.simulation.runFor(3_000);
    voter.crashReplica();
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks().subtract(lock.voters()), 1);
    assertThat(voter.getDisk().getCommittedTip()).isEqualTo(lock.block().computeId());
    assertThat(script.getDecision(0).winner().computeId()).isEqualTo(lock.block().getParentId());

    voter
        .getDisk()
        .putDocument("epoch-0", script.cluster.getNewestHistory().getRecords().getFirst().encode());
    voter.startReplica();

    assertThat(script.getHeight(VOTER)).isEqualTo(script.getDecision(0).winner().height());
    script.assertNothingIsDisplaced();
  }

  private static List<Vote> listVotesOfAnotherCluster(long seed) {
    var other = new ScriptedCluster(new ClusterOptions(seed, 7, BankSet.EMPTY));
    other.runUnderLoad(3);
    return other.listVotes(BankSet.of(VOTER), _ -> true);
  }

  /** Returns the true path of the lower height in the higher block, for two votes of one view. */
  private static Proof.@Nullable Divergence findDivergence(
      MemoryDisk disk, Statement lower, Statement higher) {
    Branch branch =
        Offense.isSameView(lower, higher) && lower.getHeight() < higher.getHeight()
            ? Branch.find(disk, higher.getBlockId())
            : null;
    return branch == null
        ? null
        : new Proof.Divergence(
            Objects.requireNonNull(branch.getHeader(higher.getHeight())),
            Objects.requireNonNull(branch.getId(lower.getHeight())).hash(),
            Objects.requireNonNull(
                branch.findHistoryPath(disk, lower.getHeight(), higher.getHeight())));
  }

  static Receipt hideReceiptFromEpochChange(ScriptedCluster script) {
    HiddenLock lock = HiddenLock.createLock(script, BankSet.of(VOTER), true);
    Receipt receipt = lock.createReceipt();
    lock.commitOtherBranch();
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks().subtract(lock.voters()), 1);
    script.healNetwork();
    script.runUntilWritable(script.getBanks(), 1);
    return receipt;
  }
}
