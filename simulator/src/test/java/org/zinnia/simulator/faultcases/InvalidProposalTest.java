package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.consensus.message.SyncMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.hash.Merkle;

class InvalidProposalTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);

  @ParameterizedTest
  @EnumSource
  void votesForNoHeaderWithAnAlteredFieldExceptTheTimestamp(Instance instance) {
    for (RecordComponent component : BlockHeader.class.getRecordComponents()) {
      String name = component.getName();
      var script = new ScriptedCluster(7, BankSet.of(LEADERS[0]));
      Set<Digest> forgedHashes =
          forgeProposals(
              script,
              header -> header.instance() == instance,
              block -> Records.replaceComponent(block, "header", alterHeader(block, name)));
      script.startInstance(instance);
      script.runUntil(() -> !forgedHashes.isEmpty());
      script.simulation.runFor(4_000);

      assertThat(script.listHonestVotes(vote -> forgedHashes.contains(vote.blockHash())).isEmpty())
          .as(name)
          .isEqualTo(!name.equals("timestampMillis"));
      script.assertNothingIsDisplaced();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "MAIN,8",
    "MAIN,16",
    "MAIN,24",
    "MAIN,64",
    "EPOCH_CHANGE,8",
    "EPOCH_CHANGE,16",
    "EPOCH_CHANGE,24",
    "EPOCH_CHANGE,64"
  })
  void votesForNoBlockUnderAnEarlierVersionOfTheRules(Instance instance, int omittedFlag) {
    var script = new ScriptedCluster(7, BankSet.of(LEADERS[0]));
    Set<Digest> forgedHashes =
        forgeProposals(
            script,
            header -> header.instance() == instance,
            block ->
                Records.replaceComponent(
                    block,
                    "header",
                    Records.replaceComponent(
                        block.header(), "flags", block.header().flags() & ~omittedFlag)));
    script.startInstance(instance);
    script.runUntil(() -> !forgedHashes.isEmpty());
    script.simulation.runFor(4_000);

    assertThat(script.listHonestVotes(vote -> forgedHashes.contains(vote.blockHash()))).isEmpty();
    script.assertNothingIsDisplaced();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rejectsAJustifyRankOfThePreviousEpoch(boolean hasCertificate) {
    var script = new ScriptedCluster(7, BankSet.of(ScriptedCluster.listLeaders(7, 1)[0]));
    Set<Digest> forgedHashes =
        forgeProposals(
            script,
            header -> header.epoch() == 1,
            block -> {
              BlockHeader winner = script.getDecision(0).winner();
              Certificate old =
                  script.simulation.signCertificate(
                      script.getBanks(), Statement.forBlock(StatementKind.PREPARE, winner));
              return new Block(
                  Records.replaceComponent(block.header(), "justifyRank", winner.getRank(0)),
                  block.payload(),
                  hasCertificate ? old : null);
            });
    script.runUnderLoad(30);
    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.simulation.runUntilCommitted(3);

    assertThat(forgedHashes).isNotEmpty();
    assertThat(script.listHonestVotes(vote -> forgedHashes.contains(vote.blockHash()))).isEmpty();
    script.assertNothingIsDisplaced();
  }

  /**
   * A vote for a wrong history root and a vote for the block's parent would be a valid proof of
   * equivocation, so a certificate from stolen keys must not replace the check.
   */
  @ParameterizedTest
  @CsvSource({"MAIN,true", "MAIN,false", "EPOCH_CHANGE,true", "EPOCH_CHANGE,false"})
  void commitVotesACertifiedBlockOnlyIfItsHistoryRootIsCorrect(
      Instance instance, boolean isCorrect) {
    int target = LEADERS[1];
    var script =
        new ScriptedCluster(7, ScriptedCluster.createRange(0, 7).subtract(BankSet.of(target)));
    List<Block> proposals = new ArrayList<>();
    script.dropMessages(
        (_, _, message) -> {
          if (!ScriptedCluster.hasVote(
              message, vote -> vote.instance() == instance && vote.getView() > 0)) {
            return false;
          }
          if (message instanceof OrderingMessage.Proposal proposal) {
            proposals.add(proposal.block());
            return proposal.block().header().height() > 1;
          }
          return true;
        });
    script.startInstance(instance);
    script.runUntil(() -> !script.listHonestVotes(vote -> vote.instance() == instance).isEmpty());

    BlockHeader header = createChild(proposals.getFirst().header(), isCorrect);
    var forged = new FullBlock(new Block(header, EntryPayload.EMPTY, null), List.of());
    BankSet malicious = script.cluster.getOptions().malicious();
    script
        .cluster
        .getHosts(malicious)
        .forEach(host -> host.getDisk().putBlock(header.computeId(), forged));
    var requestCount = new AtomicInteger();
    script.dropMessages(
        (_, receiver, message) -> {
          if (message instanceof SyncMessage.BlockRequest request) {
            requestCount.incrementAndGet();
            script.injectMessage(
                receiver.getBank(),
                BankSet.of(target),
                new SyncMessage.BlockResponse(request.ids().getFirst(), List.of(forged)));
          }
          return false;
        });
    Certificate prepared =
        script.simulation.signCertificate(
            malicious, Statement.forBlock(StatementKind.PREPARE, header));
    script.injectMessage(
        LEADERS[0],
        BankSet.of(target),
        ScriptedCluster.createStatus(0, List.of(prepared), List.of()));
    script.simulation.runFor(1_000);
    script.injectMessage(
        LEADERS[0], BankSet.of(target), script.simulation.signProposal(LEADERS[0], forged.block()));
    script.simulation.runFor(500);

    assertThat(requestCount).hasPositiveValue();
    assertThat(
            script.listHonestVotes(vote -> vote.getBlockId().equals(header.computeId())).isEmpty())
        .isEqualTo(!isCorrect);
  }

  /** {@code parent} is at height 1. A wrong root has another block in its position. */
  private static BlockHeader createChild(BlockHeader parent, boolean hasCorrectRoot) {
    BlockId parentId = parent.computeId();
    BlockId leaf = hasCorrectRoot ? parentId : Records.alterComponent(parentId, "hash");
    Digest root = Merkle.hashNode(parent.getParentId().hashHistoryLeaf(), leaf.hashHistoryLeaf());
    BlockHeader header = Records.replaceComponent(parent, "height", 2L);
    header = Records.replaceComponent(header, "parentHash", parentId.hash());
    header = Records.replaceComponent(header, "payloadDigest", EntryPayload.EMPTY.computeDigest());
    return Records.replaceComponent(header, "historyRoot", root);
  }

  private static BlockHeader alterHeader(Block block, String name) {
    return Records.alterComponent(block.header(), name);
  }

  /** Replaces the malicious leaders' matching proposals, and returns the set of the new hashes. */
  static Set<Digest> forgeProposals(
      ScriptedCluster script, Predicate<BlockHeader> condition, UnaryOperator<Block> forgery) {
    Set<Digest> forgedHashes = new HashSet<>();
    script.rewriteMessages(
        script.cluster.getOptions().malicious(),
        message -> {
          if (message instanceof OrderingMessage.Proposal(Block block, Vote vote)
              && condition.test(block.header())) {
            Block forged = forgery.apply(block);
            forgedHashes.add(forged.header().computeId().hash());
            return script.simulation.signProposal(vote.bank(), forged);
          }
          return message;
        });
    return forgedHashes;
  }
}
