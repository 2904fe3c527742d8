package org.zinnia.example;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.h2.tools.Server;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.LinkShaper;
import org.zinnia.testbed.TestbedCommand;
import org.zinnia.testbed.layout.ClusterDirectory;

/**
 * Two banks run two instances each, which share only a database server. They are killed and paused
 * at random, and are on different sides of each fork. It takes four minutes. The system property
 * {@code bank.seed} selects other faults.
 */
@Timeout(900)
class BankFaultTest {
  private static final String SCENARIO =
      """
      {"replicas": 7, "gateways": 7, "accounts": 70, "opening_balance": 3000, "drain_s": 600,
       "load": {"rate": 1, "duration_s": 1, "warmup_s": 0},
       "events": [
        {"at_s": 15, "action": "wipe", "replicas": [0], "keep_signer_state": true},
        {"at_s": 35, "action": "start", "replicas": [0]},
        {"at_s": 55, "action": "fork", "mode": "same-view", "malicious": [1, 3, 5], "sides": [[0, 2], [4, 6]]},
        {"at_s": 70, "action": "heal"},
        {"at_s": 90, "action": "readmit", "replicas": [1, 3, 5]},
        {"at_s": 150, "action": "fork", "mode": "cross-view", "malicious": [2, 4, 6], "sides": [[0, 1], [3, 5]]},
        {"at_s": 165, "action": "heal"}]}
      """;

  /** For each fork, the replicas that the first and the second instance cannot reach. */
  private static final List<List<String>> UNREACHABLE_REPLICAS =
      List.of(List.of("46", "01235"), List.of("35", "01246"));

  private static final int FAULT_COUNT_AFTER_LAST_HEAL = 6;
  private static final long PAUSE_MILLIS = 6_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final Random random = new Random(Long.getLong("bank.seed", 1));
  private final List<Process> processes = new ArrayList<>();
  private final List<Instance> instances = new ArrayList<>();
  private final List<TestBank> banks = new ArrayList<>();
  private ClusterDirectory cluster;
  private Server databaseServer;
  private final AtomicInteger healCount = new AtomicInteger();
  private int killCount;
  private int pauseCount;
  private int takeoverCount;

  private final class Instance {
    final int bankIndex;
    final int side;
    final Path home;
    Process process;

    Instance(int bankIndex, int side) throws IOException {
      this.bankIndex = bankIndex;
      this.side = side;
      home = Files.createDirectory(directory.resolve("host-" + bankIndex + "-" + side));
      setUnreachableReplicas("");
      startProcess();
    }

    void startProcess() throws IOException {
      process =
          startJava(
              Redirect.appendTo(getLogFile().toFile()),
              BankInstance.class,
              cluster.directory(),
              BankInstance.BANKS.get(bankIndex),
              home,
              getUrl(bankIndex));
    }

    Path getLogFile() {
      return home.resolve("log");
    }

    void setUnreachableReplicas(String digits) throws IOException {
      Files.move(
          Files.writeString(home.resolve("unreachable.new"), digits),
          home.resolve("unreachable"),
          StandardCopyOption.ATOMIC_MOVE);
    }

    void sendSignal(String name) throws Exception {
      assertThat(
              new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                  .start()
                  .waitFor())
          .isZero();
    }
  }

  @AfterEach
  void stopAll() throws InterruptedException {
    // For a process that has ended, onExit would wait for whichever process has its id now.
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    banks.forEach(TestBank::close);
    databaseServer.stop();
  }

  @Test
  void keepsBooksEqualToTheLedger() throws Exception {
    databaseServer =
        Server.createTcpServer("-tcpPort", "0", "-ifNotExists", "-baseDir", directory.toString())
            .start();
    Process player = startCluster();
    for (int bank : BankInstance.BANKS) {
      banks.add(
          new TestBank(
              cluster,
              bank,
              directory.resolve("audit" + bank),
              getUrl(banks.size()),
              LinkShaper.NONE));
      banks.getLast().createBooks();
      instances.add(new Instance(banks.size() - 1, 0));
      instances.add(new Instance(banks.size() - 1, 1));
    }
    Thread.ofPlatform().daemon().start(() -> followEvents(player));

    for (int remainingCount = FAULT_COUNT_AFTER_LAST_HEAL; remainingCount > 0; ) {
      assertThat(player.isAlive()).as("the scenario is playing").isTrue();
      Thread.sleep(random.nextLong(1_000, 4_000));
      injectFault(instances.get(random.nextInt(instances.size())));
      remainingCount -= healCount.get() == UNREACHABLE_REPLICAS.size() ? 1 : 0;
    }
    for (Instance instance : instances) {
      Files.createFile(instance.home.resolve("idle"));
    }
    for (Instance instance : instances) {
      restartInstance(instance);
    }

    for (TestBank bank : banks) {
      assertThat(bank.assertBooksEqualLedger()).as("epoch").isGreaterThanOrEqualTo(3);
      assertThat(bank.countOrders("CANCELLED")).as("late orders").isPositive();
      System.out.printf(
          "%d applied, %d rejected, %d cancelled%n",
          bank.countOrders("APPLIED"), bank.countOrders("REJECTED"), bank.countOrders("CANCELLED"));
    }
    System.out.printf("%d kills, %d pauses, %d takeovers%n", killCount, pauseCount, takeoverCount);
    assertThat(takeoverCount).isPositive();
  }

  private Process startCluster() throws Exception {
    cluster = new ClusterDirectory(directory.resolve("cluster"));
    String directoryOption = "--dir=" + cluster.directory();
    Process initialization =
        startJava(
            Redirect.DISCARD,
            TestbedCommand.class,
            "cluster",
            "init",
            directoryOption,
            "--replicas=7",
            "--gateways=7",
            "--accounts=70",
            "--opening-balance=3000");
    assertThat(initialization.waitFor()).isZero();
    return startJava(
        Redirect.PIPE,
        TestbedCommand.class,
        "cluster",
        "play",
        directoryOption,
        "--scenario=" + Files.writeString(directory.resolve("scenario.json"), SCENARIO),
        "--start-time=" + Instant.now().plusSeconds(25).getEpochSecond());
  }

  private void followEvents(Process player) {
    try (var lines = player.inputReader()) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        System.out.println(line);
        boolean isHeal = line.startsWith("Event: heal");
        if (isHeal || line.contains(" fork by ")) {
          for (Instance instance : instances) {
            instance.setUnreachableReplicas(
                isHeal ? "" : UNREACHABLE_REPLICAS.get(healCount.get()).get(instance.side));
          }
        }
        healCount.addAndGet(isHeal ? 1 : 0);
      }
    } catch (IOException exception) {
      System.out.println("the scenario's output has ended: " + exception);
    }
  }

  private void injectFault(Instance instance) throws Exception {
    if (random.nextInt(4) > 0) {
      restartInstance(instance);
      killCount++;
      return;
    }
    TestBank bank = banks.get(instance.bankIndex);
    instance.sendSignal("STOP");
    Thread.sleep(PAUSE_MILLIS / 6);
    long appliedCount = bank.countOrders("APPLIED");
    Thread.sleep(PAUSE_MILLIS);
    takeoverCount += bank.countOrders("APPLIED") > appliedCount ? 1 : 0;
    instance.sendSignal("CONT");
    pauseCount++;
  }

  private static void restartInstance(Instance instance) throws Exception {
    assertThat(instance.process.isAlive())
        .as("%s is running. Its log:%n%s", instance.home, Files.readString(instance.getLogFile()))
        .isTrue();
    instance.process.destroyForcibly().waitFor();
    instance.startProcess();
  }

  private String getUrl(int bankIndex) {
    return "jdbc:h2:tcp://localhost:%d/books%d".formatted(databaseServer.getPort(), bankIndex);
  }

  private Process startJava(Redirect output, Class<?> mainClass, Object... arguments)
      throws IOException {
    Stream<String> prefix =
        Stream.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-Xmx256m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            System.getProperty("java.class.path"),
            mainClass.getName());
    processes.add(
        new ProcessBuilder(
                Stream.concat(prefix, Stream.of(arguments).map(Object::toString)).toList())
            .redirectErrorStream(true)
            .redirectOutput(output)
            .start());
    return processes.getLast();
  }
}
