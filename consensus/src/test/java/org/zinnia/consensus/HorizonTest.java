package org.zinnia.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.LockstepCluster.Host;
import org.zinnia.consensus.api.PaymentWindow;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;

/** A chain whose horizon passes each entry after a second and one later entry. */
class HorizonTest {
  private final LockstepCluster cluster = new LockstepCluster(4, new Retention(1_000, 1));
  private final List<Host> allHosts = cluster.getHosts(0, 1, 2, 3);
  private final Host origin = allHosts.getFirst();

  @Test
  void forgetsAnIdOnlyOnceItsSignatureIsVoidAndThatIsFinal() {
    cluster.connectOnly(allHosts);
    Group group = cluster.signGroup(origin, List.of(cluster.createTransfer(5)));
    cluster.commitGroup(origin, group);

    cluster.setMessageMapper(
        message ->
            message instanceof OrderingMessage.VoteMessage(Vote vote)
                    && vote.statement().kind() == StatementKind.ATTEST
                ? null
                : message);

    long forgottenHeight = forgetEarlierBlocks();

    PaymentWindow window = origin.getReplica().getHead().payments();
    assertThat(window.horizon())
        .isEqualTo(origin.listCommittedBlocks().getLast().getHeader().horizon());
    assertThat(window.horizon().height()).isGreaterThan(forgottenHeight);
    assertThat(origin.getStatus().paymentIndex().lowestHeight()).isZero();
    cluster.setMessageMapper(UnaryOperator.identity());
    cluster.waitUntil(
        allHosts, host -> host.getStatus().paymentIndex().lowestHeight() == forgottenHeight + 1);
    assertThat(allHosts).allMatch(host -> host.getStatus().isSigning());
    assertThat(cluster.commitGroup(allHosts.getLast(), group))
        .isEqualTo(Outcome.SKIPPED_WRONG_HORIZON);
  }

  @Test
  void givesNoVoteToAHeaderWithAnotherHorizon() {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    int leader = origin.getStatus().leader();
    Set<BlockId> forgedIds = new HashSet<>();
    Set<BlockId> votedIds = new HashSet<>();
    cluster.setMessageMapper(
        message -> {
          if (message instanceof OrderingMessage.VoteMessage(Vote vote)) {
            votedIds.add(vote.statement().getBlockId());
          }
          if (!(message instanceof OrderingMessage.Proposal(Block block, Vote vote))
              || vote.bank() != leader) {
            return message;
          }
          // The expiry time is the header's last field.
          byte[] bytes = block.header().encode();
          bytes[bytes.length - 1]++;
          BlockHeader forged = ByteReader.decode(bytes, BlockHeader::read);
          forgedIds.add(forged.computeId());
          return new OrderingMessage.Proposal(
              new Block(forged, block.payload(), block.justify()),
              cluster.signVote(leader, Statement.forBlock(StatementKind.PREPARE, forged)));
        });

    cluster.waitUntil(allHosts, host -> host.getStatus().leader() != leader);

    assertThat(forgedIds).isNotEmpty().doesNotContainAnyElementsOf(votedIds);
  }

  /** The entry of the block is of version 3, so the log never gets it. */
  @Test
  void stopsCitingAnAbandonedBlockBelowTheFinalForgottenHeight() {
    cluster.connectOnly(allHosts);
    cluster.settleTransfer(allHosts, 5, 105);
    cluster.waitUntil(allHosts, host -> host.getStatus().view() > 2);
    cluster.runFor(1_000);
    BlockHeader parent =
        origin.listCommittedBlocks().stream()
            .map(FullBlock::getHeader)
            .filter(header -> header.view() == 1)
            .toList()
            .getLast();
    FullBlock block = LegacyChain.createBlock(cluster, parent, 7);
    origin.store.putBlock(block.getHeader().computeId(), block);
    Certificate prepared =
        LegacyChain.certifyBlock(
            cluster, StatementKind.PREPARE, block.getHeader(), BankSet.of(0, 1, 2));
    origin.replaceVotes(origin.loadSignerState().main(), List.of(prepared));
    origin.restartReplica();
    cluster.connectOnly(allHosts);
    cluster.runFor(20_000);
    assertThat(origin.loadSignerState().abandoned()).containsExactly(prepared);

    while (origin.getStatus().payments().forgottenHeight() <= parent.height()) {
      forgetEarlierBlocks();
    }

    cluster.waitUntil(List.of(origin), host -> host.loadSignerState().abandoned().isEmpty());
  }

  /** Commits entries until the forgotten height rises, and returns that height. */
  private long forgetEarlierBlocks() {
    long height = origin.getStatus().payments().forgottenHeight();
    while (origin.getStatus().payments().forgottenHeight() == height) {
      cluster.runFor(2_000);
      var cancel = new Group.Item(cluster.createTransfer(1).id(), new Operation.Cancel());
      cluster.commitGroup(origin, cluster.signGroup(origin, List.of(cancel)));
    }
    return origin.getStatus().payments().forgottenHeight();
  }
}
