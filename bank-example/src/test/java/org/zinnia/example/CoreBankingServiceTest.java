package org.zinnia.example;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.example.TestBank.waitUntil;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.base.CommandRunner;
import org.zinnia.cli.base.FileTrees;
import org.zinnia.client.LinkShaper;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation.Transfer;
import org.zinnia.testbed.TestbedCommand;
import org.zinnia.testbed.layout.ClusterDirectory;

/** Two instances of bank 0 and four replicas, in one process. {@link BankFaultTest} is longer. */
@Timeout(400)
class CoreBankingServiceTest {
  private static final long ACCOUNT = Ids.createAccountId(0, 0);
  private static final Map<String, Integer> NODE_OPTIONS =
      Map.of(
          "checkpoint_interval_ms",
          300,
          "idle_block_interval_ms",
          100,
          "minimum_free_bytes",
          0,
          "reserve_bytes",
          0);

  @TempDir Path directory;
  private final Map<Integer, Node> nodes = new HashMap<>();
  private final List<TestBank> instances = new ArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private ClusterDirectory cluster;

  @AfterEach
  void stopAll() {
    instances.forEach(instance -> instance.service.close());
    threads.close();
    instances.forEach(TestBank::close);
    stopNodes();
  }

  @Test
  void keepsBooksEqualToTheLedgerThroughAForkBetweenTwoInstances() throws Exception {
    startCluster();
    TestBank first = createInstance();
    first.createBooks();
    // An account that is opened later has no row. Its opening balance is added below.
    first.queryColumn("DELETE FROM accounts WHERE id = " + Ids.createAccountId(0, 1));
    Connection paused = first.lockGateway();
    Future<?> firstRun = startRelays(first);
    TestBank second = createInstance();
    Future<?> secondRun = startRelays(second);
    addPayments(first, 1, 5);
    addPayments(second, 3, 8);
    assertThat(paused.isClosed()).isTrue();
    waitUntil(() -> first.queryColumn("SELECT id FROM accounts").size() == 2);
    first.queryColumn("UPDATE accounts SET balance = balance + 1000 WHERE id <> " + ACCOUNT);
    first.assertBooksEqualLedger();

    // Replicas 2 and 3 commit with replica 1, and from copies of their disks with replica 0.
    first.service.close();
    firstRun.get();
    stopNodes();
    copyFaultyDisks(true);
    startNodes(1, 2, 3);
    addPayments(second, 9, 12);
    waitUntil(() -> second.hasSavedOrders(1, 12));
    second.service.close();
    secondRun.get();
    stopNodes();
    copyFaultyDisks(false);
    startNodes(0, 2, 3);
    TestBank restarted = createInstance();
    startRelays(restarted);
    addPayments(restarted, 9, 15);
    restarted.service.addPayment("overdraft", createTransfer(1_000), Instant.EPOCH);
    waitUntil(() -> restarted.hasSavedOrders(0, 16));
    assertThat(restarted.countOrders("OPEN")).isEqualTo(8);
    stopNodes();
    startNodes(0, 1);
    startRelays(createInstance());
    restarted.service.addPayment(
        "late", createTransfer(16).withDeadline(Instant.ofEpochSecond(1)), Instant.EPOCH);

    assertThat(restarted.assertBooksEqualLedger()).isOne();
    assertThat(restarted.countOrders("CANCELLED")).isOne();
    assertThat(restarted.countOrders("APPLIED")).isEqualTo(15);
    assertThat(restarted.countOrders("REJECTED")).isOne();
    assertThat(restarted.queryColumn("SELECT balance FROM accounts ORDER BY id"))
        .containsExactly("880", "1056");
    restarted.queryColumn("UPDATE accounts SET balance = balance + 7 WHERE id = " + ACCOUNT);
    assertThat(restarted.service.reconcileBooks()).isEqualTo(Map.of(ACCOUNT, 7L));
  }

  @Test
  void addsAnOrderOnceThroughThePayCommand() throws Exception {
    startCluster();
    TestBank instance = createInstance();
    instance.createBooks();
    String[] arguments = {
      cluster.getGenesisFile().toString(),
      "0:1",
      cluster.getKeyDirectory().resolve("gateway-0-1.key").toString(),
      directory.resolve("command").toString(),
      "jdbc:h2:" + directory.resolve("books"),
      "pay",
      "invoice-17",
      "0:0",
      "1:1",
      "5",
      "2025-03-03T09:30:00Z"
    };

    CoreBankingService.main(arguments);
    CoreBankingService.main(arguments);

    assertThat(instance.countOrders("OPEN")).isOne();
    // The command leaves its connection pool to the end of its process.
    instance.queryColumn("SHUTDOWN");
  }

  private void startCluster() throws IOException {
    cluster = new ClusterDirectory(directory.resolve("cluster"));
    assertThat(
            CommandRunner.createCommandLine(new TestbedCommand())
                .execute(
                    "cluster",
                    "init",
                    "--dir=" + cluster.directory(),
                    "--accounts=8",
                    "--opening-balance=1000"))
        .isZero();
    startNodes(0, 1, 2, 3);
  }

  private TestBank createInstance() throws IOException {
    instances.add(
        new TestBank(
            cluster,
            0,
            directory.resolve("host" + instances.size() % 2),
            "jdbc:h2:" + directory.resolve("books") + ";LOCK_TIMEOUT=60000",
            LinkShaper.NONE));
    return instances.getLast();
  }

  private Future<?> startRelays(TestBank instance) {
    return threads.submit(
        () -> {
          instance.service.runRelays();
          return null;
        });
  }

  /** Adds one payment for each amount. */
  private static void addPayments(TestBank instance, int firstAmount, int lastAmount)
      throws Exception {
    for (int amount = firstAmount; amount <= lastAmount; amount++) {
      instance.service.addPayment("order-" + amount, createTransfer(amount), Instant.EPOCH);
    }
  }

  /** An even amount stays within the bank, and an odd one goes to bank 1. */
  private static Transfer createTransfer(int amount) {
    return new Transfer(ACCOUNT, Ids.createAccountId(amount % 2, 1), amount, new UUID(0, amount));
  }

  private void copyFaultyDisks(boolean isBackup) throws IOException {
    for (int replica : List.of(2, 3)) {
      Path disk = cluster.getReplicaDirectory(replica);
      Path backup = directory.resolve("backup" + replica);
      FileTrees.copyTree(isBackup ? disk : backup, isBackup ? backup : disk);
    }
  }

  private void startNodes(int... replicas) throws IOException {
    for (int replica : replicas) {
      nodes.put(
          replica,
          Node.start(
              NodeConfig.read(cluster.getConfigFile(replica), NODE_OPTIONS), NodeHooks.NONE));
    }
  }

  private void stopNodes() {
    nodes.values().forEach(Node::close);
    nodes.clear();
  }
}
