package org.zinnia.node.audit;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.zinnia.history.audit.BundleExporter;
import org.zinnia.history.audit.BundleVerifier;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.history.incident.Reversal;
import org.zinnia.node.DiskCopyFork;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/**
 * Four nodes after a fork whose displaced branch has one kept, two replayed and four reverted
 * entries. Every account opens with 1,000,000.
 */
final class RecoveredCluster {
  private RecoveredCluster() {}

  static TestCluster start(Path directory) throws IOException {
    TestCluster cluster = startWithoutBackfill(directory, NodeHooks.NONE);
    waitForBackfill(cluster);
    return cluster;
  }

  static void waitForBackfill(TestCluster cluster) {
    for (int index : List.of(0, 1)) {
      TestNetwork.waitUntil(
          "the backfill of signatures",
          () -> cluster.getHost(index).getStatus().signatureGapHeight() == null);
    }
  }

  /** Node 0, whose branch is displaced, recovers with {@code hooks}. */
  static TestCluster startWithoutBackfill(Path directory, NodeHooks hooks) throws IOException {

    var kept = createTransfer(2, "0:0", "1:1", 3);
    var fundedLater = createTransfer(4, "0:0", "1:0", 1_500_000);
    var opening = new Operation.OpenAccount(Ids.createAccountId(0, 7), Currency.parseCode("EUR"));

    var displaced =
        List.of(
            createTransfer(0, "0:0", "1:1", 1),
            createTransfer(1, "0:0", "1:1", 2),
            kept,
            createTransfer(3, "0:1", "3:0", 600_000),
            fundedLater,
            new EntryContent(Ids.createAdminId(0), 0, opening),
            createTransfer(5, "0:1", "0:7", 300_000));

    var entries =
        new ArrayList<>(
            List.of(
                createTransfer(1, "0:0", "2:0", 9),
                kept,
                createTransfer(0, "1:0", "0:0", 700_000),
                fundedLater,
                createTransfer(6, "0:1", "2:0", 900_000)));
    IntStream.range(0, 3).forEach(number -> entries.add(createTransfer(number, "2:0", "2:1", 1)));
    return recoverFromFork(directory, hooks, displaced, entries, (_, _) -> {});
  }

  /**
   * {@code surviving} must have more entries than {@code displaced}. {@code finishBranch} receives
   * the honest node of each branch.
   */
  static TestCluster recoverFromFork(
      Path directory,
      NodeHooks hooks,
      List<EntryContent> displaced,
      List<EntryContent> surviving,
      ObjIntConsumer<TestCluster> finishBranch)
      throws IOException {
    var cluster = new TestCluster(directory, 4);
    var fork = new DiskCopyFork(cluster, directory);
    fork.startFirstBranch();
    commitEntries(cluster, 0, displaced);
    finishBranch.accept(cluster, 0);
    fork.stopFirstBranch();
    fork.startSecondBranch();
    commitEntries(cluster, 1, surviving);
    finishBranch.accept(cluster, 1);

    cluster.startNode(0, Map.of(), hooks);
    for (int index : List.of(0, 1)) {
      var host = cluster.getHost(index);
      TestNetwork.waitUntil(
          "a checkpoint of epoch 1",
          () ->
              host.getHead().checkpoint() != null
                  && host.getHead().checkpoint().snapshot().getEpoch() == 1);
    }
    return cluster;
  }

  static byte[] exportBundle(TestCluster cluster, int index) throws IOException {
    try (StoredChain chain =
        StoredChain.open(
            cluster.readConfig(index).dataDirectory(), null, cluster.network.genesis())) {
      var output = new ByteArrayOutputStream();
      new BundleExporter(chain, 0).writeBundle(output, _ -> {});
      return output.toByteArray();
    }
  }

  static BundleVerifier.Result verifyBundle(
      TestCluster cluster, byte[] content, Path directory, Consumer<Reversal> reversals)
      throws IOException {
    return BundleVerifier.verifyBundle(
        new ByteArrayInputStream(content),
        cluster.network.genesis(),
        Files.createTempDirectory(directory, "scratch"),
        _ -> {},
        reversals);
  }

  static void commitEntries(TestCluster cluster, int index, List<EntryContent> entries) {
    for (EntryContent entry : entries) {
      cluster.commitEntry(index, entry);
    }
  }

  static EntryContent createTransfer(long number, String debit, String credit, long amount) {
    long debitAccount = IdParser.parseAccountId(debit);
    return TestNetwork.createPayment(
        Ids.createGatewayId(Ids.getAccountBank(debitAccount), 1),
        number,
        new Operation.Transfer(
            debitAccount, IdParser.parseAccountId(credit), amount, new UUID(number, amount)));
  }
}
