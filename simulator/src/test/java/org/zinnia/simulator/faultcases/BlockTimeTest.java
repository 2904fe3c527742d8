package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.zinnia.consensus.message.DisseminationMessage.Heartbeat;
import org.zinnia.consensus.message.OrderingMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.simulator.BlockForger;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.MemoryDisk;

class BlockTimeTest {
  private static final int[] LEADERS = ScriptedCluster.listLeaders(7, 0);
  private static final long DAY_MILLIS = 86_400_000;
  private static final long TRUE_OFFSET_MILLIS = 1_000 * DAY_MILLIS;
  private static final int FAULTY_BANK = LEADERS[1];

  private final ScriptedCluster script =
      new ScriptedCluster(7, BankSet.of(FAULTY_BANK, LEADERS[2]));

  BlockTimeTest() {
    script.cluster.getHosts().forEach(host -> host.setWallClockOffsetMillis(TRUE_OFFSET_MILLIS));
    script.hideDistances();
  }

  @ParameterizedTest
  @ValueSource(longs = {-400, 400})
  void datesBlocksCorrectlyUnderALeaderWhoseClockIsWrong(long errorDays) {
    script
        .getHost(LEADERS[0])
        .setWallClockOffsetMillis(TRUE_OFFSET_MILLIS + errorDays * DAY_MILLIS);

    script.runUnderLoad(20);

    assertThat(script.getStatus(0).leader()).isEqualTo(LEADERS[0]);
    assertThat(listBlockTimes())
        .isSorted()
        .allMatch(time -> Math.abs(time - getTrueTimeMillis()) < 10_000);
  }

  /** The block follows a pause of two minutes, so that its parent's time permits a late one. */
  @ParameterizedTest
  @CsvSource({"-130000, false", "-45000, false", "0, true", "45000, false"})
  void votesOnlyForABlockNearTheTrueTime(long errorMillis, boolean isVoteExpected) {
    script.runUnderLoad(3);
    List<Block> withheld = new ArrayList<>();
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == FAULTY_BANK
                && message instanceof OrderingMessage.Proposal proposal
                && withheld.add(proposal.block()));
    script.simulation.moveLeadTo(FAULTY_BANK);
    script.runUntil(() -> !withheld.isEmpty());
    script
        .cluster
        .getHosts()
        .forEach(host -> host.setWallClockOffsetMillis(TRUE_OFFSET_MILLIS + 120_000));
    script.simulation.runFor(300);

    Block real = withheld.getFirst();
    BlockHeader header =
        Records.replaceComponent(
            real.header(), "timestampMillis", getTrueTimeMillis() + 120_000 + errorMillis);
    Block block = new Block(header, real.payload(), real.justify());
    script.injectMessage(
        FAULTY_BANK, script.getBanks(), script.simulation.signProposal(FAULTY_BANK, block));
    script.simulation.runFor(30_000);

    assertThat(script.listHonestVotes(Statement.forBlock(StatementKind.PREPARE, header)::equals))
        .hasSize(isVoteExpected ? 5 : 0);
  }

  @Test
  void refusesABlockWhoseTimeFalls() {
    script.runUnderLoad(3);
    script.dropMessages(
        (sender, _, message) ->
            sender.getBank() == FAULTY_BANK && message instanceof OrderingMessage.Proposal);
    script.simulation.moveLeadTo(FAULTY_BANK);
    script.simulation.runFor(300);
    Certificate lock = script.loadSignerState(LEADERS[0]).main().lock();
    long view = script.getStatus(LEADERS[0]).view();
    Block block =
        BlockForger.createEmptyBlock(script.getHost(LEADERS[0]).getDisk(), lock, view, false, -1);

    script.injectMessage(
        FAULTY_BANK, script.getBanks(), script.simulation.signProposal(FAULTY_BANK, block));
    script.simulation.runFor(300);

    assertThat(script.listHonestVotes(vote -> vote.getView() == view))
        .isNotEmpty()
        .allMatch(vote -> vote.statement().kind() == StatementKind.TIMEOUT);
  }

  /**
   * The faulty seats tell the leader the latest time and the voters the earliest, or vice versa.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsAlthoughEveryClockIsWrongAndFaultySeatsEquivocate(boolean isLeaderNotifiedLate) {
    scatterClocks(isLeaderNotifiedLate);
    script.cluster.setTransferRate(2);

    script.simulation.runFor(20_000);

    assertThat(listBlockTimes()).hasSizeGreaterThan(60).isSorted();
  }

  @Test
  void keepsALeaderThatLearnsLateOfClocksThatWereSetForward() {
    script.hideDistances();
    script.runUnderLoad(5);
    int leader = script.getStatus(0).leader();
    script.dropMessages(
        (_, receiver, message) -> receiver.getBank() == leader && message instanceof Heartbeat);
    // One clock stays behind, so the voters accept the late blocks.
    script
        .cluster
        .getHosts(script.getBanks().subtract(BankSet.of((leader + 1) % 7)))
        .forEach(host -> host.setWallClockOffsetMillis(TRUE_OFFSET_MILLIS + DAY_MILLIS));
    script.simulation.runFor(600);
    script.removeFilters();
    script.hideDistances();

    script.simulation.runFor(4_000);

    assertThat(script.listHonestVotes(vote -> vote.kind() == StatementKind.TIMEOUT)).isEmpty();
  }

  @Test
  void keepsCommittingAfterAllClocksAreSetBack() {
    script.runUnderLoad(5);
    script.cluster.getHosts().forEach(host -> host.setWallClockOffsetMillis(DAY_MILLIS));

    script.simulation.runUntilCommitted(20);

    assertThat(listBlockTimes()).isSorted().allMatch(time -> time >= TRUE_OFFSET_MILLIS);
  }

  /**
   * Five wrong clocks of seven stand for more faulty seats than the bound, which leave no proof.
   */
  @Test
  void correctsATimeInTheFutureInTheNextEpoch() {
    List<Host> hosts = script.cluster.getHosts(ScriptedCluster.createRange(0, 5));
    hosts.forEach(host -> host.setWallClockOffsetMillis(100 * TRUE_OFFSET_MILLIS));
    script.runUnderLoad(5);
    hosts.forEach(host -> host.setWallClockOffsetMillis(TRUE_OFFSET_MILLIS));
    script.simulation.runUntilCommitted(5);
    assertThat(listBlockTimes().getLast()).isGreaterThan(2 * TRUE_OFFSET_MILLIS);

    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.simulation.runUntilCommitted(2);

    assertThat(listBlockTimes().getLast())
        .isBetween(getTrueTimeMillis() - 10_000, getTrueTimeMillis());
  }

  /**
   * The first leader of epoch 1 backdates its first block, and another seat's clock supports it.
   */
  @Test
  void votesForNoBackdatedFirstBlockOfAnEpoch() {
    int[] leaders = ScriptedCluster.listLeaders(7, 1);
    var attack = new ScriptedCluster(7, BankSet.of(leaders[0], leaders[6]));
    attack
        .cluster
        .getHosts()
        .forEach(
            host -> host.setWallClockOffsetMillis(host.isMalicious() ? 0 : TRUE_OFFSET_MILLIS));
    attack.hideDistances();
    attack.runUnderLoad(3);

    BlockHeader header = proposeBackdatedFirstBlock(attack, leaders[0]);

    assertThat(attack.listHonestVotes(Statement.forBlock(StatementKind.PREPARE, header)::equals))
        .isEmpty();
  }

  /** Three slow clocks of seven exceed the fault bound. Their leader proposes their time. */
  @Test
  void votesForNoLargeFallThatOnlyTheClocksOfOthersPermit() {
    int[] leaders = ScriptedCluster.listLeaders(7, 1);
    var attack = new ScriptedCluster(7, BankSet.of(leaders[0]));
    attack.cluster.getHosts().forEach(host -> host.setWallClockOffsetMillis(TRUE_OFFSET_MILLIS));
    attack.hideDistances();
    attack.runUnderLoad(3);
    attack
        .cluster
        .getHosts(BankSet.of(leaders[0], leaders[5], leaders[6]))
        .forEach(host -> host.setWallClockOffsetMillis(DAY_MILLIS));

    BlockHeader header = proposeBackdatedFirstBlock(attack, leaders[0]);

    assertThat(attack.listHonestVotes(Statement.forBlock(StatementKind.PREPARE, header)::equals))
        .map(Vote::bank)
        .containsExactlyInAnyOrder(leaders[5], leaders[6]);
  }

  @Test
  void keepsTheTimeAtAnEpochStartWhileMoreClocksThanTheFaultBoundAreBehind() {
    script.runUnderLoad(5);
    script
        .cluster
        .getHosts(ScriptedCluster.createRange(0, 4))
        .forEach(host -> host.setWallClockOffsetMillis(DAY_MILLIS));

    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    script.simulation.runUntilCommitted(2);

    assertThat(listBlockTimes()).isSorted();
  }

  @Test
  void startsAnEpochAfterAFutureTimeAlthoughEveryClockIsWrongAndFaultySeatsEquivocate() {
    script.runUnderLoad(5);
    scatterClocks(/* isLeaderNotifiedLate= */ true);

    script.freezeEpoch();
    script.runUntilWritable(script.getBanks(), 1);
    long height = script.getHeight(LEADERS[0]);
    script.simulation.runFor(30_000);

    assertThat(script.getHeight(LEADERS[0])).isGreaterThan(height + 10);
  }

  /** Starts epoch 1, and returns the header that {@code leader} has dated by a clock of 1970. */
  private static BlockHeader proposeBackdatedFirstBlock(ScriptedCluster attack, int leader) {
    List<Block> withheld = new ArrayList<>();
    attack.dropMessages(
        (sender, _, message) ->
            sender.getBank() == leader
                && message instanceof OrderingMessage.Proposal proposal
                && proposal.block().header().epoch() == 1
                && withheld.add(proposal.block()));
    attack.freezeEpoch();
    attack.runUntil(() -> !withheld.isEmpty());
    Block real = withheld.getFirst();
    BlockHeader header =
        Records.replaceComponent(
            real.header(), "timestampMillis", DAY_MILLIS + attack.simulation.getTimeMillis());

    attack.injectMessage(
        leader,
        attack.getBanks(),
        attack.simulation.signProposal(leader, new Block(header, real.payload(), real.justify())));
    attack.runUntilWritable(attack.getBanks(), 1);
    attack.simulation.runUntilCommitted(2);
    return header;
  }

  private long getTrueTimeMillis() {
    return TRUE_OFFSET_MILLIS + script.simulation.getTimeMillis();
  }

  private List<Long> listBlockTimes() {
    MemoryDisk disk = script.getHost(LEADERS[0]).getDisk();
    return LongStream.rangeClosed(1, script.getHeight(LEADERS[0]))
        .mapToObj(height -> disk.getCommittedBlock(height).getHeader().timestampMillis())
        .toList();
  }

  private void scatterClocks(boolean isLeaderNotifiedLate) {
    for (int index = 0; index < LEADERS.length; index++) {
      script.getHost(LEADERS[index]).setWallClockOffsetMillis((index + 1) * DAY_MILLIS);
    }
    script.dropMessages(
        (sender, receiver, message) -> {
          if (!sender.isMalicious() || !(message instanceof Heartbeat heartbeat)) {
            return false;
          }
          boolean isLeader = script.getStatus(receiver.getBank()).leader() == receiver.getBank();
          long timeMillis = isLeader == isLeaderNotifiedLate ? 100 * DAY_MILLIS : 0;
          script.injectMessage(
              sender.getBank(),
              BankSet.of(receiver.getBank()),
              new Heartbeat(heartbeat.state(), timeMillis, heartbeat.acknowledgements()));
          return true;
        });
  }
}
