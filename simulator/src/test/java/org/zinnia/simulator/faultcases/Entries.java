package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.Entry;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Chosen ledger entries, submitted without a simulated gateway. */
final class Entries {
  private Entries() {}

  /** Debits account 0 of the gateway's bank, and credits account 1 of {@code payeeBank}. */
  static EntryContent createTransfer(int gatewayId, long sequence, int payeeBank, long amount) {
    return new EntryContent(
        gatewayId,
        sequence,
        new Operation.Transfer(
            Ids.createAccountId(Ids.getGatewayBank(gatewayId), 0),
            Ids.createAccountId(payeeBank, 1),
            amount,
            new UUID(gatewayId, amount)));
  }

  static Entry signEntry(Host host, int epoch, EntryContent content) {
    return signEntry(host, epoch, content, SimulatedConsortium.getGatewayKey(content.gatewayId()));
  }

  static Entry signEntry(Host host, int epoch, EntryContent content, SigningKey key) {
    return Entry.sign(host.getReplica().getHead().history().getChainId(), epoch, content, key);
  }

  /** Submits one batch to a writable replica, and returns it. */
  static Batch submitEntries(Host host, List<Entry> entries) {
    Batch batch =
        Batch.ofLegacyEntries(host.getReplica().getStatus().epoch(), host.getBank(), entries);
    host.callReplica(replica -> assertThat(replica.submitBatch(batch)).isTrue());
    return batch;
  }

  /** Submits {@code entry} as a gateway does, again and again until its number has a receipt. */
  static Receipt saveEntry(ScriptedCluster script, int bank, Entry entry) {
    Host host = script.getHost(bank);
    long deadlineMillis = script.simulation.getTimeMillis() + ScriptedCluster.TIMEOUT_MILLIS;
    do {
      assertThat(script.simulation.getTimeMillis()).isLessThan(deadlineMillis);
      script.runUntilAll(BankSet.of(bank), ReplicaStatus::isWritable);
      submitEntries(host, List.of(entry));
    } while (!script.simulation.tryRunUntil(
        () -> findReceipt(host, entry.content()) != null, 10_000));
    return Objects.requireNonNull(findReceipt(host, entry.content()));
  }

  static Receipt saveEntry(ScriptedCluster script, int bank, EntryContent content) {
    return saveEntry(
        script, bank, signEntry(script.getHost(bank), script.getStatus(bank).epoch(), content));
  }

  /** Adds {@code entryCount} cancellations of one gateway, from sequence number 0, to the log. */
  static void saveCancellations(ScriptedCluster script, int bank, int gatewayId, int entryCount) {
    Host host = script.getHost(bank);
    for (int start = 0; start < entryCount; start += 1_000) {
      List<Entry> entries =
          IntStream.range(start, Math.min(entryCount, start + 1_000))
              .mapToObj(sequence -> new EntryContent(gatewayId, sequence, new Operation.Cancel()))
              .map(content -> signEntry(host, 0, content))
              .toList();
      script.runUntilAll(BankSet.of(bank), ReplicaStatus::isWritable);
      submitEntries(host, entries);
      long lastSequence = entries.getLast().content().sequence();
      script.runUntil(() -> host.getDisk().findEntryHeight(gatewayId, lastSequence) >= 0);
    }
  }

  static @Nullable Receipt findReceipt(Host host, EntryContent content) {
    return host.createReader().findReceipt(content.gatewayId(), content.sequence());
  }

  /** Runs until {@code bank} answers {@code receipt} with a reversal proof, and verifies it. */
  static ReversalProof awaitReversalProof(ScriptedCluster script, int bank, Receipt receipt) {
    Host host = script.getHost(bank);
    script.runUntil(() -> host.createReader().findReversalProof(receipt) != null);
    ReversalProof proof = Objects.requireNonNull(host.createReader().findReversalProof(receipt));
    BankSet culprits = proof.verify(script.getHead(bank).history());
    assertThat(culprits.subtract(script.cluster.getOptions().malicious())).isEqualTo(BankSet.EMPTY);
    return proof;
  }

  /** Returns what account 1 of {@code bank} has received. */
  static long getCreditedAmount(Host host, int bank) {
    var account = host.getReplica().readAccount(Ids.createAccountId(bank, 1)).account();
    return Objects.requireNonNull(account).balance() - SimulatedConsortium.OPENING_BALANCE;
  }
}
