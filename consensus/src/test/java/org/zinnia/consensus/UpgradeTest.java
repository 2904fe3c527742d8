package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.ledger.api.RuleVersion;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;

/** Replicas continue a chain of version 3. Five of the seven commit, and six make a block final. */
class UpgradeTest {
  private static final BankSet FIRST_QUORUM = BankSet.of(0, 1, 4, 5, 6);

  private final LockstepCluster cluster = new LockstepCluster(7);
  private final List<Host> allHosts = cluster.getHosts(0, 1, 2, 3, 4, 5, 6);
  private final Host origin = allHosts.getFirst();

  /** The last origin ignores its own refusal, and all others acknowledge its batch. */
  @Test
  void ordersNoEntryUntilTheUpgradeBlockIsFinal() {
    LegacyChain.commitFirstBlock(cluster, allHosts, FIRST_QUORUM, 5);
    List<Host> quorum = allHosts.subList(0, 5);
    cluster.connectOnly(quorum);
    cluster.waitUntil(quorum, host -> host.getStatus().committedTip().height() > 3);
    int leader = origin.getStatus().leader();
    Batch batch = Batch.of(0, 0, List.of(signCompleteImport(0)));

    assertThat(origin.getReplica().submitBatch(batch)).isFalse();
    origin.sendToAll(new DisseminationMessage.BatchMessage(batch));
    cluster.runFor(5_000);

    assertThat(quorum).allMatch(host -> host.getReplica().isBatchPending(batch.getDigest()));
    assertThat(origin.listOutcomes()).containsExactly(Outcome.APPLIED);
    assertThat(origin.getStatus().leader()).isEqualTo(leader);
    assertThat(origin.getStatus().isWritable()).isFalse();
    assertThat(origin.getStatus().reason()).contains("until 6 replicas have made the upgrade");
    cluster.connectOnly(allHosts);
    cluster.waitUntil(allHosts, host -> host.listOutcomes().size() == 2);
    cluster.settleTransfer(allHosts, 7, 112);
  }

  /** Only the leader gets the CONFIRM votes, so the voters do not know of the finality. */
  @Test
  void preparesNoEntryBeforeItKnowsThatTheUpgradeBlockIsFinal() {
    LegacyChain.commitFirstBlock(cluster, allHosts, FIRST_QUORUM, 5);
    Set<Statement> confirmations = new LinkedHashSet<>();
    cluster.setMessageMapper(
        message -> {
          if (message instanceof OrderingMessage.VoteMessage(Vote vote)
              && vote.statement().kind() == StatementKind.CONFIRM) {
            confirmations.add(vote.statement());
            return null;
          }
          return message instanceof GossipMessage.Status status && status.nonce() == 0
              ? null
              : message;
        });
    cluster.connectOnly(allHosts);
    cluster.waitUntil(allHosts, _ -> !confirmations.isEmpty());
    Host leader = allHosts.get(origin.getStatus().leader());
    Statement confirmation = confirmations.iterator().next();
    allHosts.stream()
        .filter(host -> host != leader)
        .forEach(
            host ->
                leader
                    .getReplica()
                    .onMessage(
                        LockstepCluster.createKey("transport", host.bank).getPublicKey(),
                        new OrderingMessage.VoteMessage(
                            cluster.signVote(host.bank, confirmation))));
    cluster.waitUntil(List.of(leader), host -> host.getStatus().isWritable());

    cluster.submitGroups(leader, List.of(signCompleteImport(0)));
    cluster.runFor(1_000);
    Rank leaderPrepare = leader.loadSignerState().main().highestPrepare();
    cluster.runFor(200);

    assertThat(allHosts)
        .filteredOn(host -> host != leader)
        .allMatch(host -> host.loadSignerState().main().highestPrepare().isBelow(leaderPrepare));
    assertThat(origin.listOutcomes()).hasSize(1);
    cluster.setMessageMapper(UnaryOperator.identity());
    cluster.waitUntil(allHosts, host -> host.listOutcomes().size() == 2);
  }

  /** Each side has added an upgrade block that is not final to its branch. */
  @Test
  void replaysAForkOfVersion3ByVersion3() {
    List.of(4, 5, 6).forEach(cluster::addHost);
    List<Host> firstSide = cluster.getHosts(0, 1, 4, 5, 6);
    List<Host> secondSide = cluster.getHosts(2, 3, 7, 8, 9);
    LegacyChain.commitFirstBlock(cluster, firstSide, FIRST_QUORUM, 5);
    LegacyChain.commitFirstBlock(cluster, secondSide, BankSet.of(2, 3, 4, 5, 6), 7);
    for (List<Host> side : List.of(firstSide, secondSide)) {
      cluster.connectOnly(side);
      cluster.waitUntil(side, host -> host.getStatus().committedTip().height() > 3);
    }
    List<Host> honestHosts = allHosts.subList(0, 4);

    cluster.connectOnly(honestHosts);

    cluster.waitUntil(
        honestHosts, host -> host.getStatus().epoch() == 1 && host.getStatus().isWritable());
    assertThat(findDecisionRules(0)).isEqualTo(RuleVersion.VERSION_3);
    assertThat(origin.listCommittedBlocks())
        .filteredOn(block -> block.getHeader().hasFlag(BlockHeader.REPLAY))
        .isNotEmpty()
        .allMatch(block -> block.getHeader().isLegacy());
    cluster.commitGroup(origin, signCompleteImport(1));
    cluster.settleTransfer(honestHosts, 1, 113);
  }

  /** The second decision has no attested block, and its epoch's start has the upgrade block. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesTheVersionOfADecisionFromItsAttestedBlockOrItsStart(boolean isAttested) {
    LegacyChain.commitFirstBlock(cluster, allHosts, FIRST_QUORUM, 5);
    if (!isAttested) {
      cluster.setMessageMapper(
          message ->
              message instanceof OrderingMessage.VoteMessage(Vote vote)
                      && vote.statement().kind() == StatementKind.ATTEST
                  ? null
                  : message);
    }
    cluster.connectOnly(allHosts);
    cluster.waitUntil(allHosts, host -> host.getStatus().committedTip().height() > 3);

    for (int epoch : new int[] {1, 2}) {
      cluster.freezeEpoch(origin);
      cluster.waitUntil(
          allHosts, host -> host.getStatus().epoch() == epoch && host.getStatus().isWritable());
    }

    assertThat(findDecisionRules(0))
        .isEqualTo(isAttested ? RuleVersion.CURRENT : RuleVersion.VERSION_3);
    assertThat(findDecisionRules(1)).isEqualTo(RuleVersion.CURRENT);
  }

  private RuleVersion findDecisionRules(int closedEpoch) {
    return RuleVersion.of(
        origin
            .getReplica()
            .getHead()
            .history()
            .getRecords()
            .get(closedEpoch)
            .blockProof()
            .header());
  }

  private Group signCompleteImport(int epoch) {
    var content = new EntryContent(Ids.createGatewayId(0, 0), 0, new Operation.CompleteImport());
    return Group.of(
        Entry.sign(
            cluster.getHistory().getChainId(),
            epoch,
            content,
            LockstepCluster.createKey("admin", 0)));
  }
}
