package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.simulator.faultcases.Payments.FIRST_GATEWAY;
import static org.zinnia.simulator.faultcases.Payments.NO_REFERENCE;
import static org.zinnia.simulator.faultcases.Payments.SECOND_GATEWAY;
import static org.zinnia.simulator.faultcases.Payments.assertPaidAmount;
import static org.zinnia.simulator.faultcases.Payments.createCancel;
import static org.zinnia.simulator.faultcases.Payments.createPayment;
import static org.zinnia.simulator.faultcases.Payments.executeEntry;
import static org.zinnia.simulator.faultcases.Payments.listReplayOutcomes;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.consensus.message.DisseminationMessage;
import org.zinnia.protocol.block.Block;
import org.zinnia.protocol.chain.EntryPayload;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.simulator.gateway.GatewayNetwork;
import org.zinnia.simulator.gateway.LibraryClients;
import org.zinnia.simulator.world.ClusterOptions;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;
import org.zinnia.simulator.world.Trace;

/** A chain of version 3 continues as version 4. Five of seven seats commit, and six finalize. */
class UpgradeTest {
  private static final long OLD_REFERENCE = 7;
  private static final EntryContent OLD_PAYMENT =
      new EntryContent(FIRST_GATEWAY, 0, Payments.createTransfer(10, OLD_REFERENCE));
  private static final EntryContent FORKED_PAYMENT =
      new EntryContent(FIRST_GATEWAY, 1, Payments.createTransfer(20, NO_REFERENCE));

  @Test
  void ordersNoEntryUntilTheUpgradeBlockIsFinal() {
    ScriptedCluster script = upgradeCluster();
    script.cluster.getHosts(BankSet.of(5, 6)).forEach(host -> host.pauseReplica(30_000));

    script.simulation.runFor(25_000);

    assertThat(script.getHeight(0)).isGreaterThan(2);
    assertThat(script.getStatus(0).isWritable()).isFalse();
    completeImports(script);
    assertPaidAmount(script, 10);
  }

  /** The block records its entry as deferred, which is what its execution gives. */
  @Test
  void votesForNoUpgradeBlockWithABatch() {
    int[] leaders = ScriptedCluster.listLeaders(7, 0);
    var script =
        new ScriptedCluster(
            ScriptedCluster.createOptions(7, BankSet.of(leaders[0], leaders[1])),
            Trace.Level.MESSAGES);
    LegacyDisks.commitFirstBlock(script, script.cluster.getHosts(), OLD_PAYMENT);
    Batch batch =
        Batch.of(
            0,
            leaders[0],
            List.of(Entries.signEntry(script.getHost(0), 0, createImport("paid", 0))));
    var payload =
        new EntryPayload(
            List.of(batch.getDigest()), new byte[] {Outcome.SKIPPED_DEFERRED.getCode()});
    Set<Digest> forgedHashes =
        InvalidProposalTest.forgeProposals(
            script,
            header -> header.height() == 2,
            block -> {
              script.injectMessage(
                  leaders[0],
                  script.cluster.getHonestBanks(),
                  new DisseminationMessage.BatchMessage(batch));
              return new Block(
                  Records.replaceComponent(
                      block.header(), "payloadDigest", payload.computeDigest()),
                  payload,
                  block.justify());
            });

    script.runUntilAll(script.cluster.getHonestBanks(), ReplicaStatus::isWritable);

    assertThat(forgedHashes).isNotEmpty();
    assertThat(script.listHonestVotes(vote -> forgedHashes.contains(vote.blockHash()))).isEmpty();
    assertThat(script.getRejections())
        .anyMatch(line -> line.contains("the upgrade block at height 2 has batches"));
  }

  @Test
  void admitsImportsBeforeAndPaymentsAfterTheImportIsComplete() {
    ScriptedCluster script = upgradeCluster();
    EntryContent repeat = createPayment(SECOND_GATEWAY, "paid", 10, NO_REFERENCE);
    assertThat(
            List.of(
                executeEntry(script, 0, repeat),
                executeEntry(script, 0, createCancel(SECOND_GATEWAY, "paid"))))
        .containsOnly(Outcome.SKIPPED_WRONG_IMPORT_PHASE);
    assertThat(executeEntry(script, 0, createImport("paid", 0))).isEqualTo(Outcome.APPLIED);
    assertThat(executeEntry(script, 0, createImport("unsent", 1))).isEqualTo(Outcome.CANCELLED);

    completeImports(script);

    assertThat(executeEntry(script, 0, repeat)).isEqualTo(Outcome.SKIPPED_ID_USED);
    assertThat(executeEntry(script, 0, createPayment(FIRST_GATEWAY, "new", 10, OLD_REFERENCE)))
        .isEqualTo(Outcome.REJECTED_DUPLICATE_REPAYMENT);
    assertThat(executeEntry(script, 0, createImport("late", 0)))
        .isEqualTo(Outcome.SKIPPED_WRONG_IMPORT_PHASE);
    assertPaidAmount(script, 10);
  }

  @Test
  void answersAnImportedKeyWithTheOldReceipt() {
    ScriptedCluster script = upgradeCluster();
    executeEntry(script, 0, createImport("paid", 0));
    completeImports(script);
    GatewayNetwork network = new GatewayNetwork(script.cluster);

    var result =
        LibraryClients.openClient(network, 0)
            .submit("paid", OLD_PAYMENT.operation(), Instant.EPOCH)
            .getFinal();
    script.runUntil(result::isDone);

    assertThat(result.join().receipt().content()).isEqualTo(OLD_PAYMENT);
    assertPaidAmount(script, 10);
  }

  @Test
  void replaysByVersion3WhileNoUpgradeBlockIsAttested() {
    ScriptedCluster script = upgradeForkedCluster(BankSet.of(4, 5, 6), BankSet.of(2, 3));
    script.runUntilAll(
        script.cluster.getHonestBanks(), status -> status.committedTip().height() > 3);

    recoverCluster(script);

    assertThat(
            script
                .cluster
                .getNewestHistory()
                .getRecords()
                .getFirst()
                .blockProof()
                .header()
                .isLegacy())
        .isTrue();
    completeImports(script);
    assertPaidAmount(script, 30);
  }

  /** The import has reported the key as unpaid, so the old entry must not come back. */
  @Test
  void leavesOutOldEntriesOnceTheUpgradeBlockIsAttested() {
    ScriptedCluster script = upgradeForkedCluster(BankSet.of(3, 4, 5, 6), BankSet.of(2));
    assertThat(executeEntry(script, 0, createImport("forked", 1))).isEqualTo(Outcome.CANCELLED);
    script.simulation.runFor(3_000);

    recoverCluster(script);

    assertThat(script.getDecision(0).displaced()).isNotEmpty();
    assertThat(listReplayOutcomes(script, FORKED_PAYMENT)).isEmpty();
    completeImports(script);
    assertPaidAmount(script, 10);
  }

  private static ScriptedCluster upgradeCluster() {
    var script =
        new ScriptedCluster(
            new ClusterOptions(
                1,
                7,
                BankSet.EMPTY,
                ClusterOptions.DEFAULT_CONFIG,
                30,
                true,
                null,
                /* hasLibraryClients= */ true,
                null));
    LegacyDisks.commitFirstBlock(script, script.cluster.getHosts(), OLD_PAYMENT);
    return script;
  }

  private static ScriptedCluster upgradeForkedCluster(BankSet malicious, BankSet secondSide) {
    var script = new ScriptedCluster(7, malicious);
    BankSet firstSide = script.cluster.getHonestBanks().subtract(secondSide);
    List<Host> twins = script.simulation.startTwins(firstSide, secondSide);
    LegacyDisks.commitFirstBlock(
        script, script.cluster.getHosts(firstSide.union(malicious)), OLD_PAYMENT);
    LegacyDisks.commitFirstBlock(
        script,
        Stream.concat(script.cluster.getHosts(secondSide).stream(), twins.stream()).toList(),
        FORKED_PAYMENT);
    return script;
  }

  private static void recoverCluster(ScriptedCluster script) {
    script.cluster.getHosts().stream().filter(Host::isMalicious).forEach(Host::crashReplica);
    script.healNetwork();
    script.runUntilWritable(script.cluster.getHonestBanks(), 1);
  }

  private static void completeImports(ScriptedCluster script) {
    for (int bank = 0; bank < SimulatedConsortium.TRADING_BANK_COUNT; bank++) {
      var content = new EntryContent(Ids.createAdminId(bank), 0, new Operation.CompleteImport());
      assertThat(Entries.saveEntry(script, 0, content).outcome()).isEqualTo(Outcome.APPLIED);
    }
  }

  private static EntryContent createImport(String key, long oldSequence) {
    return new EntryContent(
        SECOND_GATEWAY, EntryId.fromKey(key), new Operation.Import(FIRST_GATEWAY, oldSequence));
  }
}
