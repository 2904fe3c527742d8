package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.epoch.Decision;
import org.zinnia.protocol.epoch.Report;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.adversary.AdversaryCommand;
import org.zinnia.simulator.adversary.ForkMode;

class InvalidDecisionTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);

  enum DecisionDefect {
    REPORTS_OF_CULPRITS_WITHOUT_PROOFS,
    TOO_FEW_REPORTS,
    REPEATED_REPORT,
    REDUNDANT_PROOFS,
    WRONG_WINNER,
    MISSING_DISPLACED_SEGMENT,
    WRONG_ADMIN_KEYS,
    WRONG_VERSION
  }

  enum ReportDefect {
    FORGED_RANK,
    UNAVAILABLE_BLOCK,
    UNPROVEN_CULPRIT
  }

  @Test
  void excludesElevenCulpritsAlthoughAnUnprovenLeaderOmitsTheProofs() {
    runForgedRecovery(31, 11, 3, DecisionDefect.REPORTS_OF_CULPRITS_WITHOUT_PROOFS);
  }

  @ParameterizedTest
  @EnumSource
  void rejectsADefectiveDecision(DecisionDefect defect) {
    runForgedRecovery(10, 4, 1, defect);
  }

  @ParameterizedTest
  @EnumSource
  void decidesWithoutADefectiveReport(ReportDefect defect) {
    int reporter = LEADERS[1];
    var script = new ScriptedCluster(7, BankSet.of(reporter));
    var forgedCount = new AtomicInteger();
    script.rewriteMessages(
        BankSet.of(reporter),
        message -> {
          if (message instanceof GossipMessage.ReportMessage(Report report)) {
            forgedCount.incrementAndGet();
            return new GossipMessage.ReportMessage(
                signReport(script, reporter, alterReport(script, report.body(), defect)));
          }
          return message;
        });
    script.startInstance(Instance.EPOCH_CHANGE);
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);

    assertThat(forgedCount).hasPositiveValue();
    assertThat(script.getDecision(0).reports())
        .extracting(Report::bank)
        .hasSize(6)
        .doesNotContain(reporter);
    script.assertNothingIsDisplaced();
  }

  @Test
  void doesNotDecodeAReportWithTooManyBranches() {
    var script = new ScriptedCluster(4, BankSet.of(0));
    script.runUnderLoad(2);
    var cited =
        Collections.nCopies(
            Report.Body.MAXIMUM_BRANCH_COUNT + 1,
            Objects.requireNonNull(script.loadSignerState(0).main().lock()));
    var report = signReport(script, 0, new Report.Body(0, BankSet.EMPTY, null, null, null, cited));

    assertThatThrownBy(
            () -> script.injectMessage(0, BankSet.of(1), new GossipMessage.ReportMessage(report)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("commitVoted=65");
  }

  @Test
  void decidesAlthoughAPeerServesTheRootBlockBelowTheDecision() {
    int target = LEADERS[1];
    int server = LEADERS[2];
    var script = new ScriptedCluster(7, BankSet.of(server));
    var root =
        BlockHeader.createRoot(
            script.cluster.getGenesisHistory().getChainId(), 0, Instance.EPOCH_CHANGE);
    List<FullBlock> blocks = new ArrayList<>();
    var responseCount = new AtomicInteger();
    script.dropMessages(
        (sender, receiver, message) -> {
          if (message instanceof OrderingMessage.Proposal(Block block, Vote _)
              && block.payload() instanceof Decision
              && receiver.getBank() == target) {
            blocks.add(new FullBlock(block, List.of()));
            blocks.add(new FullBlock(new Block(root, EntryPayload.EMPTY, null), List.of()));
            return true;
          }
          if (message instanceof SyncMessage.BlockRequest request
              && request.instance() == Instance.EPOCH_CHANGE
              && responseCount.getAndIncrement() == 0) {
            script.injectMessage(
                server,
                BankSet.of(target),
                new SyncMessage.BlockResponse(request.ids().getFirst(), blocks));
            return true;
          }
          // After its first prepare vote the server is silent, so the decision needs the target.
          return sender.isMalicious()
              && ScriptedCluster.hasVote(
                  message,
                  vote ->
                      vote.instance() == Instance.EPOCH_CHANGE
                          && (vote.kind() != StatementKind.PREPARE || vote.getView() > 1));
        });
    script.dropMessages(
        (sender, _, message) ->
            sender.isMalicious() && message instanceof GossipMessage.EpochRecordMessage);
    script.startInstance(Instance.EPOCH_CHANGE);
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);

    assertThat(responseCount).hasPositiveValue();
    script.assertNothingIsDisplaced();
  }

  @Test
  void decidesOnABlockWhoseCertificateAppearsFortyViewsLater() {
    int sender = LEADERS[6];
    var script = new ScriptedCluster(7, BankSet.of(sender));
    Predicate<Statement> isPrepare =
        vote -> vote.instance() == Instance.EPOCH_CHANGE && vote.kind() == StatementKind.PREPARE;
    script.dropMessages(
        (_, _, message) ->
            message instanceof OrderingMessage.VoteMessage(Vote vote)
                && isPrepare.test(vote.statement()));
    script.startInstance(Instance.EPOCH_CHANGE);
    script.cluster.setTransferRate(0);
    script.simulation.runUntil(() -> script.getStatus(sender).view() > 40, 600_000);
    Statement first = script.listHonestVotes(isPrepare).getFirst().statement();
    assertThat(script.listHonestVotes(first::equals)).hasSize(6);

    Certificate withheld = script.simulation.signCertificate(script.getBanks(), first);
    script.injectMessage(
        sender, script.getBanks(), ScriptedCluster.createStatus(0, List.of(withheld), List.of()));
    script.simulation.runFor(100);
    script.removeFilters();
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);

    assertThat(
            script
                .cluster
                .getNewestHistory()
                .getRecords()
                .getFirst()
                .blockProof()
                .header()
                .computeId())
        .isEqualTo(first.getBlockId());
    script.assertNothingIsDisplaced();
  }

  /** The first leaders of the epoch change are the malicious replicas that signed one side only. */
  private static void runForgedRecovery(
      int replicaCount, int culpritCount, int unprovenCount, DecisionDefect defect) {
    int[] leaders = ScriptedCluster.listLeaders(replicaCount, 0);
    int honestStart = unprovenCount + culpritCount;
    int secondStart = replicaCount - Thresholds.getQuorum(replicaCount) + culpritCount;
    BankSet unproven = BankSet.of(Arrays.copyOfRange(leaders, 0, unprovenCount));
    BankSet malicious = BankSet.of(Arrays.copyOfRange(leaders, 0, honestStart));
    var script = new ScriptedCluster(replicaCount, malicious);
    script.runUnderLoad(3);
    script.simulation.startFork(
        new AdversaryCommand.Fork(
            ForkMode.CROSS_VIEW,
            malicious,
            BankSet.of(Arrays.copyOfRange(leaders, honestStart, secondStart)),
            BankSet.of(Arrays.copyOfRange(leaders, secondStart, replicaCount)),
            unproven));
    script.runUntil(script.simulation.getMonitor()::hasForked);
    script.healNetwork();
    Set<Digest> forgedHashes =
        InvalidProposalTest.forgeProposals(
            script,
            header -> header.instance() == Instance.EPOCH_CHANGE && header.height() == 1,
            block -> {
              Decision forged = alterDecision(script, (Decision) block.payload(), defect);
              BlockHeader header =
                  Records.replaceComponent(block.header(), "payloadDigest", forged.computeDigest());
              return new Block(
                  defect == DecisionDefect.WRONG_VERSION ? convertToVersion3(header) : header,
                  forged,
                  null);
            });
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);

    assertThat(forgedHashes).isNotEmpty();
    assertThat(script.listHonestVotes(vote -> forgedHashes.contains(vote.blockHash()))).isEmpty();
    assertThat(script.cluster.getNewestHistory().getCommittee().getBanks())
        .isEqualTo(script.cluster.getHonestBanks().union(unproven));
    assertThat(script.simulation.finishRun()).isNotNull();
  }

  private static Decision alterDecision(
      ScriptedCluster script, Decision decision, DecisionDefect defect) {
    List<Report> reports = decision.reports();
    return switch (defect) {
      case REPORTS_OF_CULPRITS_WITHOUT_PROOFS -> {
        // The culprits claim that nothing happened in the epoch.
        var emptyBody = new Report.Body(0, BankSet.EMPTY, null, null, null, List.of());
        NavigableMap<Integer, Report> reportsByBank = new TreeMap<>();
        for (int bank : script.cluster.getOptions().malicious().toArray()) {
          reportsByBank.put(bank, signReport(script, bank, emptyBody));
        }
        reports.forEach(report -> reportsByBank.putIfAbsent(report.bank(), report));
        yield Records.replaceComponent(
            Records.replaceComponent(decision, "proofs", List.of()),
            "reports",
            List.copyOf(reportsByBank.values()));
      }
      case TOO_FEW_REPORTS -> Records.replaceComponent(decision, "reports", reports.subList(0, 4));
      case REPEATED_REPORT ->
          Records.replaceComponent(
              decision,
              "reports",
              Stream.concat(reports.stream(), Stream.of(reports.getLast())).toList());
      case REDUNDANT_PROOFS ->
          Records.replaceComponent(
              decision,
              "proofs",
              Collections.nCopies(50, decision.proofs()).stream().flatMap(List::stream).toList());
      case WRONG_WINNER ->
          Records.replaceComponent(
              decision, "winner", script.cluster.getGenesisHistory().getStartHeader(0));
      case MISSING_DISPLACED_SEGMENT -> Records.replaceComponent(decision, "displaced", List.of());
      case WRONG_ADMIN_KEYS ->
          Records.replaceComponent(decision, "adminKeys", decision.adminKeys().reversed());
      case WRONG_VERSION -> decision;
    };
  }

  /** A replay of version 3 would leave out every displaced payment. */
  private static BlockHeader convertToVersion3(BlockHeader header) {
    return new BlockHeader(
        header.chainId(),
        header.epoch(),
        header.instance(),
        header.view(),
        header.height(),
        header.parentHash(),
        header.justifyRank(),
        header.justifyHash(),
        header.payloadDigest(),
        header.resultsRoot(),
        header.resultCount(),
        header.historyRoot(),
        header.entryCount(),
        header.checkpointHeight(),
        header.flags() & ~(BlockHeader.RULES_V4 | BlockHeader.RULES_V5),
        header.timestampMillis(),
        null);
  }

  private static Report.Body alterReport(
      ScriptedCluster script, Report.Body body, ReportDefect defect) {
    Certificate lock = body.commitVoted().getLast();
    return switch (defect) {
      case FORGED_RANK ->
          Records.replaceComponent(
              body,
              "commitVoted",
              List.of(
                  Records.replaceComponent(
                      lock, "statement", Records.alterComponent(lock.statement(), "rank"))));
      case UNAVAILABLE_BLOCK ->
          Records.replaceComponent(
              body,
              "commitVoted",
              List.of(
                  script.simulation.signCertificate(
                      lock.signers(), Records.alterComponent(lock.statement(), "blockHash"))));
      case UNPROVEN_CULPRIT -> Records.replaceComponent(body, "culprits", BankSet.of(LEADERS[0]));
    };
  }

  private static Report signReport(ScriptedCluster script, int bank, Report.Body body) {
    return new Report(
        body, bank, script.simulation.signVote(bank, body.createStatement()).signature());
  }
}
