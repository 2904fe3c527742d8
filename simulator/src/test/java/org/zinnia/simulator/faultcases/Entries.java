package org.zinnia.simulator.faultcases;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.ledger.api.LogPosition;
import org.zinnia.ledger.api.PaymentKey;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Chosen ledger entries, submitted without a simulated gateway. */
public final class Entries {
  private Entries() {}

  /**
   * An admin identity gets {@code number} as its sequence number, and a gateway an id of its own.
   */
  public static EntryContent createContent(int gatewayId, long number, Operation operation) {
    EntryId id =
        Ids.getGatewayIndex(gatewayId) == 0
            ? EntryId.ofSequence(number)
            : new EntryId(~(long) gatewayId << 8, number);
    return new EntryContent(gatewayId, id, operation);
  }

  /** Debits account 0 of the gateway's bank, and credits account 1 of {@code payeeBank}. */
  static EntryContent createTransfer(int gatewayId, long number, int payeeBank, long amount) {
    return createContent(
        gatewayId,
        number,
        new Operation.Transfer(
            Ids.createAccountId(Ids.getGatewayBank(gatewayId), 0),
            Ids.createAccountId(payeeBank, 1),
            amount,
            new UUID(~(long) gatewayId << 8, number)));
  }

  public static Group signEntry(Host host, int epoch, EntryContent content) {
    return signEntry(host, epoch, content, SimulatedConsortium.getGatewayKey(content.gatewayId()));
  }

  static Group signEntry(Host host, int epoch, EntryContent content, SigningKey key) {
    ChainHead head = host.getReplica().getHead();
    Horizon horizon = content.id().isSequence() ? Horizon.ZERO : head.payments().horizon();
    return Group.sign(head.history().getChainId(), epoch, horizon, content, key);
  }

  /** Submits one batch to a writable replica, and returns it. */
  public static Batch submitEntries(Host host, List<Group> entries) {
    Batch batch = Batch.of(host.getReplica().getStatus().epoch(), host.getBank(), entries);
    host.callReplica(replica -> assertThat(replica.submitBatch(batch)).isTrue());
    return batch;
  }

  /** Submits {@code entry} as a gateway does, again and again until its id has a receipt. */
  static Receipt saveEntry(ScriptedCluster script, int bank, Group entry) {
    Host host = script.getHost(bank);
    long deadlineMillis = script.simulation.getTimeMillis() + ScriptedCluster.TIMEOUT_MILLIS;
    do {
      assertThat(script.simulation.getTimeMillis()).isLessThan(deadlineMillis);
      script.runUntilAll(BankSet.of(bank), ReplicaStatus::isWritable);
      submitEntries(host, List.of(entry));
    } while (!script.simulation.tryRunUntil(
        () -> findReceipt(host, entry.getContent(0)) != null, 10_000));
    return Objects.requireNonNull(findReceipt(host, entry.getContent(0)));
  }

  static Receipt saveEntry(ScriptedCluster script, int bank, EntryContent content) {
    return saveEntry(
        script, bank, signEntry(script.getHost(bank), script.getStatus(bank).epoch(), content));
  }

  /** Adds {@code entryCount} cancellations of one gateway to the log. */
  static void saveCancellations(ScriptedCluster script, int bank, int gatewayId, int entryCount) {
    Host host = script.getHost(bank);
    for (int start = 0; start < entryCount; start += 1_000) {
      List<Group> entries =
          IntStream.range(start, Math.min(entryCount, start + 1_000))
              .mapToObj(number -> createContent(gatewayId, number, new Operation.Cancel()))
              .map(content -> signEntry(host, 0, content))
              .toList();
      script.runUntilAll(BankSet.of(bank), ReplicaStatus::isWritable);
      submitEntries(host, entries);
      EntryContent last = entries.getLast().getContent(0);
      script.runUntil(() -> findHeight(host, last) >= 0);
    }
  }

  static @Nullable Receipt findReceipt(Host host, EntryContent content) {
    return host.createReader().findReceipt(content.getKey());
  }

  /** Returns the height of the committed block that has used the id of {@code content}, or -1. */
  public static long findHeight(Host host, EntryContent content) {
    EntryKey key = content.getKey();
    if (key.id().isSequence()) {
      return host.getDisk().findEntryHeight(content.gatewayId(), content.sequence());
    }
    return host.getDisk()
                .getPaymentIndex()
                .findPayment(PaymentKey.ofId(key.getBank(), key.id()), 1, Long.MAX_VALUE)
            instanceof StoreRead.Present<LogPosition>(LogPosition position)
        ? position.height()
        : -1;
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
