package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.protocol.block.FullBlock;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.simulator.adversary.Forgery;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Entries of bank 0 with chosen ids and references, which credit account 1 of bank 1. */
final class Payments {
  static final int FIRST_GATEWAY = Ids.createGatewayId(0, 1);
  static final int SECOND_GATEWAY = Ids.createGatewayId(0, 2);
  static final int PAYEE_BANK = 1;
  static final long NO_REFERENCE = 0;

  private Payments() {}

  static Operation.Transfer createTransfer(long amount, long reference) {
    return new Operation.Transfer(
        Ids.createAccountId(0, 0),
        Ids.createAccountId(PAYEE_BANK, 1),
        amount,
        new UUID(reference == NO_REFERENCE ? 0 : -1, reference));
  }

  static EntryContent createPayment(int gatewayId, String key, long amount, long reference) {
    return new EntryContent(gatewayId, EntryId.fromKey(key), createTransfer(amount, reference));
  }

  static EntryContent createCancel(int gatewayId, String key) {
    return new EntryContent(gatewayId, EntryId.fromKey(key), new Operation.Cancel());
  }

  /** Moves the opening balance of an account of bank 2 to the account that the payments debit. */
  static EntryContent createFunding(int accountIndex) {
    return Entries.createContent(
        Ids.createGatewayId(2, 1),
        accountIndex,
        new Operation.Transfer(
            Ids.createAccountId(2, accountIndex),
            Ids.createAccountId(0, 0),
            SimulatedConsortium.OPENING_BALANCE,
            new UUID(0, 0)));
  }

  /** Returns the outcome that the side of {@code bank} gives {@code content}, even a skip. */
  static Outcome executeEntry(ScriptedCluster script, int bank, EntryContent content) {
    Host host = script.getHost(bank);
    return executeGroup(
        script, bank, Entries.signEntry(host, script.getStatus(bank).epoch(), content));
  }

  /** Submits a group of one, past the admission checks of a node. */
  static Outcome executeGroup(ScriptedCluster script, int bank, Group group) {
    Host host = script.getHost(bank);
    script.runUntilAll(BankSet.of(bank), ReplicaStatus::isWritable);
    long startHeight = script.getHeight(bank);
    // The junk makes the digest new, so that an earlier batch of the group does not suppress it.
    Group junk = Forgery.createJunkBatch(group.epoch(), bank, 1, startHeight).getGroup(0);
    Entries.submitEntries(host, List.of(group, junk));
    script.runUntil(() -> !listOutcomes(host, group.getContent(0), startHeight).isEmpty());
    return listOutcomes(host, group.getContent(0), startHeight).getFirst();
  }

  /** Returns the outcomes of {@code content}, skips too, above {@code startHeight}. */
  static List<Outcome> listOutcomes(Host host, EntryContent content, long startHeight) {
    List<Outcome> outcomes = new ArrayList<>();
    FullBlock block;
    for (long height = startHeight + 1;
        (block = host.getDisk().getCommittedBlock(height)) != null;
        height++) {
      int position = 0;
      for (Batch batch : block.batches()) {
        for (int index = 0; index < batch.getEntryCount(); index++, position++) {
          if (batch.getContent(index).equals(content)) {
            outcomes.add(Outcome.fromCode(block.getOutcomes()[position]));
          }
        }
      }
    }
    return outcomes;
  }

  /** Returns the outcomes of {@code content} after the first recovery. */
  static List<Outcome> listReplayOutcomes(ScriptedCluster script, EntryContent content) {
    return listOutcomes(script.getHost(0), content, script.getDecision(0).winner().height());
  }

  /** Asserts what the payee has received, and then runs the final audit. */
  static void assertPaidAmount(ScriptedCluster script, long expectedAmount) {
    script.simulation.runUntilCommitted(2);
    for (Host host : script.cluster.getHonestHosts()) {
      assertThat(Entries.getCreditedAmount(host, PAYEE_BANK)).isEqualTo(expectedAmount);
    }
    assertThat(script.simulation.finishRun()).isNotNull();
  }
}
