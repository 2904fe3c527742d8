package org.zinnia.node.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.zinnia.client.Credentials;
import org.zinnia.client.EventFeed;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/** The callers and transfers of a {@link TestNetwork}. */
record Gateways(TestNetwork network) {
  /** It has no reference, so it can be paid under several ids. */
  static Operation.Transfer createTransfer(int debitBank, int creditBank, long amount) {
    return new Operation.Transfer(
        Ids.createAccountId(debitBank, 0),
        Ids.createAccountId(creditBank, 1),
        amount,
        new UUID(0, 0));
  }

  /** Reads batches until {@code isComplete} accepts the list of all that were read. */
  static List<EventFeed.Batch> readBatches(
      EventFeed feed, Predicate<List<EventFeed.Batch>> isComplete) throws InterruptedException {
    var batches = new ArrayList<EventFeed.Batch>();
    try (feed) {
      while (!isComplete.test(batches)) {
        batches.add(feed.readBatch());
      }
    }
    return batches;
  }

  static List<Long> listAmounts(List<EventFeed.Batch> batches) {
    return batches.stream()
        .flatMap(batch -> batch.transfers().stream())
        .map(Gateways::getAmount)
        .toList();
  }

  static long getAmount(Receipt receipt) {
    return ((Operation.Transfer) receipt.content().operation()).amount();
  }

  /** Signs one group for epoch 0 and horizon 0, with ids from {@code firstNumber} on. */
  Group signGroup(Credentials sender, long firstNumber, Operation... operations) {
    return signItems(
        sender,
        0,
        Horizon.ZERO,
        IntStream.range(0, operations.length)
            .mapToObj(
                index ->
                    new Group.Item(
                        TestNetwork.createPaymentId(firstNumber + index), operations[index]))
            .toList());
  }

  Group signItems(Credentials sender, int epoch, Horizon horizon, List<Group.Item> items) {
    return Group.sign(
        network.genesis().computeChainId(),
        epoch,
        sender.gatewayId(),
        horizon,
        items,
        sender.key());
  }

  Group signSequence(Credentials sender, long sequence, Operation operation) {
    return signItems(
        sender, 0, Horizon.ZERO, List.of(new Group.Item(EntryId.ofSequence(sequence), operation)));
  }

  /** Registers a gateway with the admin's {@code sequence}, and waits until all nodes know it. */
  Credentials registerGateway(TestCluster cluster, int bank, int index, long sequence) {
    var credentials =
        new Credentials(Ids.createGatewayId(bank, index), SoftwareSigningKey.generate());
    var registration =
        new Operation.RegisterGateway(credentials.gatewayId(), credentials.key().getPublicKey());
    var content = new EntryContent(Ids.createAdminId(bank), sequence, registration);
    cluster.submitEntry(0, content);
    cluster.waitForEntry(content.getKey());
    return credentials;
  }

  Credentials getGateway(int bank) {
    return new Credentials(Ids.createGatewayId(bank, 1), network.banks().get(bank).gatewayKey());
  }

  Credentials getAdmin(int bank) {
    return new Credentials(Ids.createAdminId(bank), network.banks().get(bank).adminKey());
  }
}
