package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.simulator.faultcases.Payments.FIRST_GATEWAY;
import static org.zinnia.simulator.faultcases.Payments.assertPaidAmount;
import static org.zinnia.simulator.faultcases.Payments.createPayment;
import static org.zinnia.simulator.faultcases.Payments.executeEntry;
import static org.zinnia.simulator.faultcases.Payments.executeGroup;
import static org.zinnia.simulator.faultcases.Payments.listReplayOutcomes;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.OrderTooOldException;
import org.zinnia.client.Submission;
import org.zinnia.client.grpc.Wire;
import org.zinnia.consensus.api.PaymentWindow;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LibraryClients;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.GroupSigner;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** The horizon under a retention of one hour and ten entries. */
class RetentionTest {
  private static final Retention RETENTION = new Retention(Duration.ofHours(1).toMillis(), 10);
  private static final EntryContent PAYMENT = createPayment(FIRST_GATEWAY, "a", 10, 7);

  private final ScriptedCluster script =
      new ScriptedCluster(
          new ClusterOptions(
              1,
              7,
              BankSet.of(4, 5, 6),
              ClusterOptions.DEFAULT_CONFIG,
              30,
              true,
              null,
              /* hasLibraryClients= */ true,
              RETENTION));
  private int cancelCount;

  @Test
  void keepsAnIdWhileTooFewEntriesFollowWhateverTheClocksSay() {
    Entries.saveEntry(script, 0, PAYMENT);

    for (int count = 1; count < RETENTION.minimumEntryCount(); count++) {
      advanceClocks(100 * RETENTION.minimumMillis());
      saveCancels(1);
    }

    assertThat(getWindow().horizon()).isEqualTo(Horizon.ZERO);
    assertThat(executeEntry(script, 0, PAYMENT)).isEqualTo(Outcome.SKIPPED_ID_USED);
    assertPaidAmount(script, 10);
  }

  @Test
  void keepsAnIdWhileItIsRecentHoweverManyEntriesFollow() {
    Entries.saveEntry(script, 0, PAYMENT);

    for (int count = 0; count < 5; count++) {
      saveCancels(200);
      advanceClocks(RETENTION.minimumMillis() / 6);
    }

    assertThat(getWindow().horizon()).isEqualTo(Horizon.ZERO);
    assertThat(executeEntry(script, 0, PAYMENT)).isEqualTo(Outcome.SKIPPED_ID_USED);
    assertPaidAmount(script, 10);
  }

  @Test
  void skipsAWithheldRepeatBeforeAndAfterItsIdIsForgotten() {
    long height = getHeight(Entries.saveEntry(script, 0, PAYMENT));
    Group withheld = Entries.signEntry(script.getHost(0), 0, PAYMENT);

    moveHorizon();
    assertThat(getWindow().horizon().height()).isGreaterThanOrEqualTo(height);
    assertThat(executeGroup(script, 0, withheld)).isEqualTo(Outcome.SKIPPED_ID_USED);
    moveHorizon();

    assertThat(getWindow().forgottenHeight()).isGreaterThanOrEqualTo(height);
    assertThat(executeGroup(script, 0, withheld)).isEqualTo(Outcome.SKIPPED_WRONG_HORIZON);
    assertPaidAmount(script, 10);
  }

  @Test
  void skipsAGroupThatNamesAFutureHorizon() {
    Group early =
        Group.sign(
            script.cluster.getGenesisHistory().getChainId(),
            0,
            new Horizon(1, 0),
            PAYMENT,
            SimulatedConsortium.getGatewayKey(FIRST_GATEWAY));

    assertThat(executeGroup(script, 0, early)).isEqualTo(Outcome.SKIPPED_WRONG_HORIZON);

    assertPaidAmount(script, 0);
  }

  @Test
  void leavesOutABranchThatForksBelowTheForgottenHeight() {
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(script, TwinFork.DISPLACED, PAYMENT);
    long height = getHeight(Entries.saveEntry(script, TwinFork.WINNER, PAYMENT));
    forgetHeight(height);

    fork.recoverCluster();

    assertThat(listReplayOutcomes(script, PAYMENT)).isEmpty();
    assertPaidAmount(script, 10);
  }

  @Test
  void givesALaterUseOfAnIdNoDispositionOfTheFirst() {
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(script, TwinFork.DISPLACED, PAYMENT);
    fork.recoverCluster();
    Host host = script.getHost(0);
    script.runUntil(
        () ->
            LibraryClients.getTransfer(host, PAYMENT).getDisposition()
                == Wire.Disposition.DISPOSITION_REPLAYED);
    forgetHeight(script.getHeight(0));

    EntryContent later = createPayment(FIRST_GATEWAY, "a", 5, 8);
    assertThat(executeEntry(script, 0, later)).isEqualTo(Outcome.APPLIED);

    Wire.GetTransferResponse response = LibraryClients.getTransfer(host, later);
    assertThat(response.getOutcome()).isEqualTo(Wire.Outcome.OUTCOME_APPLIED);
    assertThat(response.getDisposition()).isEqualTo(Wire.Disposition.DISPOSITION_UNSPECIFIED);
  }

  @Test
  void movesTheHorizonPastBlocksThatFalseClocksDatedInTheFutureOnlyAfterADecision() {
    setClockErrors(1_000 * RETENTION.minimumMillis());
    long height = getHeight(Entries.saveEntry(script, 0, PAYMENT));
    setClockErrors(0);
    script.freezeEpoch();
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);
    script.simulation.runUntilCommitted(2);
    advanceClocks(Duration.ofDays(2).toMillis());
    saveCancels(2 * (int) RETENTION.minimumEntryCount());
    assertThat(getWindow().horizon().height()).isLessThan(height);

    var approval = new Operation.ApproveRetention(RETENTION, 1);
    for (int bank = 0; bank < 5; bank++) {
      Entries.saveEntry(script, 0, new EntryContent(Ids.createAdminId(bank), 0, approval));
    }
    // The decision leaves their marks up to a day ahead.
    advanceClocks(Duration.ofDays(1).toMillis());

    moveHorizon();

    assertThat(getWindow().horizon().height()).isGreaterThanOrEqualTo(height);
    assertPaidAmount(script, 10);
  }

  /** A replay block has the winner's time, which can be before the creation of its orders. */
  @Test
  void takesNoHorizonFromAReplayBlock() {
    TwinFork fork = TwinFork.startFork(script);
    Entries.saveEntry(script, TwinFork.DISPLACED, PAYMENT);
    advanceClocks(RETENTION.minimumMillis() / 2);
    fork.healFork();
    advanceClocks(RETENTION.minimumMillis() / 4);
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);
    BlockHeader replayed = Entries.findReceipt(script.getHost(0), PAYMENT).blockProof().header();
    assertThat(replayed.hasFlag(BlockHeader.REPLAY)).isTrue();
    advanceClocks(RETENTION.minimumMillis() / 2);
    saveCancels((int) RETENTION.minimumEntryCount());

    advanceClocks(RETENTION.minimumMillis() / 2);

    assertThat(
            script
                .getHost(0)
                .getDisk()
                .getHeader(script.getStatus(0).committedTip())
                .timestampMillis())
        .isGreaterThan(replayed.timestampMillis() + RETENTION.minimumMillis());
    assertThat(getWindow().horizon().height()).isPositive().isNotEqualTo(replayed.height());
    assertPaidAmount(script, 10);
  }

  @Test
  void neitherSendsNorCancelsAForgottenOrder() {
    script.simulation.runUntilCommitted(2);
    Instant createdAt = Instant.ofEpochMilli(script.cluster.getOrderTimeMillis());
    forgetHeight(getHeight(Entries.saveEntry(script, 0, PAYMENT)));
    script.simulation.runFor(3 * ClusterOptions.DEFAULT_CONFIG.checkpointIntervalMillis());
    GatewayNetwork network = new GatewayNetwork(script.cluster);
    network.endFaults();

    List<Function<GatewayClient, Submission>> calls =
        List.of(
            client -> client.submit("a", PAYMENT.operation(), createdAt),
            client -> client.cancel("a", createdAt));
    for (var call : calls) {
      var result = call.apply(LibraryClients.openClient(network, 0)).getFinal();
      script.runUntil(result::isDone);
      assertThat(result.exceptionNow()).isInstanceOf(OrderTooOldException.class);
    }

    assertPaidAmount(script, 10);
  }

  private void forgetHeight(long height) {
    moveHorizon();
    moveHorizon();
    assertThat(getWindow().forgottenHeight()).isGreaterThanOrEqualTo(height);
  }

  /** Makes every committed block of the side of replica 0 eligible. */
  private void moveHorizon() {
    long height = getWindow().horizon().height();
    for (int count = 0; count < 2; count++) {
      advanceClocks(RETENTION.minimumMillis() / 100);
      saveCancels((int) RETENTION.minimumEntryCount());
    }
    advanceClocks(RETENTION.minimumMillis());
    script.runUntil(() -> getWindow().horizon().height() > height);
  }

  private void saveCancels(int count) {
    Host host = script.getHost(0);
    List<Group.Item> items =
        Stream.generate(
                () -> new Group.Item(new EntryId(-1, cancelCount++), new Operation.Cancel()))
            .limit(count)
            .toList();
    Group group = GroupSigner.signGroup(host, TwinFork.PADDING_GATEWAY, items);
    assertThat(Entries.saveEntry(script, 0, group).outcome()).isEqualTo(Outcome.CANCELLED);
  }

  private void advanceClocks(long durationMillis) {
    script.cluster.advanceWallClocks(durationMillis);
    script.simulation.runFor(3_000);
  }

  private void setClockErrors(long errorMillis) {
    script.cluster.getHosts().forEach(host -> host.setWallClockOffsetMillis(errorMillis));
    script.simulation.runFor(3_000);
  }

  private PaymentWindow getWindow() {
    return script.getHead(0).payments();
  }

  private static long getHeight(Receipt receipt) {
    return receipt.blockProof().header().height();
  }
}
