package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.io.PortRanges;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaHost;
import tools.jackson.databind.JsonNode;

/**
 * Banks that use only the commands. Each has its own directory, and the others get only public
 * files.
 */
final class TestConsortium implements AutoCloseable {
  static final int BANK_COUNT = 4;

  /** Precedes every block. A chain with the default retention forgets nothing within a test. */
  static final String CREATION_TIME = "2020-01-01T00:00:00Z";

  static final String CREATED_AT = " --created-at " + CREATION_TIME;
  static final String GENESIS = " --genesis @genesis.json";
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Path directory;
  private final @Nullable String keyScheme;
  private final Map<String, Node> nodes = new HashMap<>();
  private final Map<String, List<String>> addresses = new HashMap<>();
  private volatile Duration clockOffset = Duration.ZERO;

  TestConsortium(Path directory) {
    this(directory, null);
  }

  /** With {@code keyScheme}, each key file holds a URI of that scheme in place of a private key. */
  TestConsortium(Path directory, @Nullable String keyScheme) {
    this.directory = directory;
    this.keyScheme = keyScheme;
  }

  static String getBic(int bank) {
    return "BANKDEF" + bank;
  }

  /** Returns one argument for each of {@code banks}, from a format with one number. */
  static String formatEach(String format, int... banks) {
    return Arrays.stream(banks)
        .mapToObj(bank -> " " + format.replace("%d", Integer.toString(bank)))
        .collect(Collectors.joining());
  }

  JsonNode runJson(int expectedExitCode, String arguments) {
    var run = CommandRun.execute(directory, arguments + " --json");
    assertThat(run.exitCode())
        .as("%s%n%s%s", arguments, run.output(), run.errorOutput())
        .isEqualTo(expectedExitCode);
    return run.parseOutput();
  }

  void assertError(int expectedExitCode, String arguments, String expectedMessage) {
    assertThat(runJson(expectedExitCode, arguments).get("error").asString())
        .contains(expectedMessage);
  }

  /**
   * Creates the keys and member files, and draft.json with two accounts and one gateway for each
   * bank.
   */
  void createDraft() throws IOException {
    createDraft("");
  }

  void createDraft(String extraArguments) throws IOException {
    var accounts = new StringBuilder("bic,index,count,currency,balance_minor_units\n");
    var gateways = new StringBuilder("bic,index,public_key\n");
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      Files.createDirectory(directory.resolve("bank" + bank));
      generateKey("bank" + bank + "/admin.key");
      createMachine(bank, "bank" + bank, "admin.key");
      accounts.append(getBic(bank)).append(",0,2,EUR,1000\n");
      gateways
          .append(getBic(bank))
          .append(",1,")
          .append(generateKey("bank" + bank + "/gateway.key"))
          .append('\n');
    }
    Files.writeString(directory.resolve("accounts.csv"), accounts);
    Files.writeString(directory.resolve("gateways.csv"), gateways);
    runJson(
        0,
        "genesis create --name test --accounts @accounts.csv --gateways @gateways.csv --output @draft.json"
            + extraArguments
            + formatEach("@bank%d/member.json", 0, 1, 2, 3));
  }

  void startChain() throws IOException {
    createDraft();
    startChainFromDraft();
  }

  void startChainFromDraft() throws IOException {
    approveDraft();
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      initializeNode("bank" + bank, "");
      startNode("bank" + bank);
    }
    waitUntilSigning(0, BANK_COUNT);
  }

  void approveDraft() {
    for (int bank = 0; bank < BANK_COUNT; bank++) {
      runJson(
          0,
          "genesis sign @draft.json"
              + formatEach(
                  "--member @bank%d/member.json --admin-key @bank%d/admin.key --output @signed%d.json",
                  bank));
    }
    runJson(0, "genesis merge --output @genesis.json" + formatEach("@signed%d.json", 0, 1, 2, 3));
  }

  String generateKey(String file) throws IOException {
    if (keyScheme != null) {
      Files.writeString(directory.resolve(file), keyScheme + ":" + file);
    }
    return runJson(0, (keyScheme == null ? "key generate @" : "key show @") + file)
        .get("public_key")
        .asString();
  }

  /** Creates the keys and the member file of a machine in the directory {@code machine}. */
  void createMachine(int bank, String machine, String adminKey) throws IOException {
    Files.createDirectories(directory.resolve(machine));
    addresses.put(machine, Stream.generate(PortRanges::reserveAddress).limit(3).toList());
    generateKey(machine + "/transport.key");
    createMember(bank, machine, adminKey, generateKey(machine + "/replica.key"), "member.json");
  }

  /** Changes the port in the next member file of {@code machine}, but not in its node.toml. */
  void moveGatewayPort(String machine) {
    addresses.put(
        machine,
        List.of(getAddress(machine, 0), PortRanges.reserveAddress(), getAddress(machine, 2)));
  }

  void createMember(int bank, String machine, String adminKey, String replicaKey, String file) {
    runJson(
        0,
        "member create --name Bank%d --bic %s --admin-key @bank%d/%s --replica-key %s"
                .formatted(bank, getBic(bank), bank, adminKey, replicaKey)
            + " --transport-key @%s/transport.key --output @%s/%s".formatted(machine, machine, file)
            + (Files.exists(directory.resolve("genesis.json")) ? GENESIS : "")
            + " --peer-address %s --gateway-address %s"
                .formatted(getAddress(machine, 0), getAddress(machine, 1)));
  }

  void initializeNode(String machine, String extraArguments) {
    runJson(
        0,
        "node init --dir @M --replica-key @M/replica.key --transport-key @M/transport.key"
                .replace("@M", "@" + machine)
            + GENESIS
            + " --operator-listen "
            + getAddress(machine, 2)
            + (extraArguments.isEmpty()
                ? " --member @" + machine + "/member.json"
                : extraArguments));
  }

  /** Does what 'node start' does, with short intervals and without blocking. */
  void startNode(String machine) throws IOException {
    startNode(machine, Map.of());
  }

  /** Restarts the node of {@code machine} with a proxy at its gateway address. */
  GatewayProxy restartBehindProxy(String machine) throws IOException {
    stopNode(machine);
    String nodeAddress = PortRanges.reserveAddress();
    startNode(machine, Map.of("gateway_listen_address", nodeAddress));
    return new GatewayProxy(
        directory.resolve(machine + "/transport.key"), getAddress(machine, 1), nodeAddress);
  }

  private void startNode(String machine, Map<String, Object> options) throws IOException {
    Map<String, Object> overrides = new HashMap<>(options);
    overrides.putAll(
        Map.of(
            "worker_threads",
            0,
            "checkpoint_interval_ms",
            300,
            "idle_block_interval_ms",
            100,
            "minimum_free_bytes",
            0,
            "reserve_bytes",
            0));
    nodes.put(
        machine,
        Node.start(
            NodeConfig.read(directory.resolve(machine + "/node.toml"), overrides),
            new NodeHooks(
                NodeHooks.NONE.socketHook(),
                NodeHooks.NONE.interceptor(),
                false,
                () -> {},
                () -> Instant.now().plus(clockOffset))));
  }

  /** Sets the wall clock of every replica. It keeps running. */
  void setClocks(Instant time) {
    clockOffset = Duration.between(Instant.now(), time);
  }

  void stopNode(String machine) {
    Objects.requireNonNull(nodes.remove(machine)).close();
  }

  ReplicaHost getHost(String machine) {
    return Objects.requireNonNull(nodes.get(machine)).getHost();
  }

  /** Adds the signatures of {@code banks} to {@code file}, one after another. */
  void signProposal(String file, int... banks) {
    for (int bank : banks) {
      runJson(
          0,
          "proposal sign @" + file + formatEach("--admin-key @bank%d/admin.key", bank) + GENESIS);
    }
  }

  void waitUntilSigning(int epoch, int nodeCount) {
    waitUntil(
        () ->
            streamSigningNodes(epoch).filter(status -> status.unreachable().isEmpty()).count()
                == nodeCount);
  }

  Stream<ReplicaStatus> streamSigningNodes(int epoch) {
    return nodes.values().stream()
        .map(node -> node.getHost().getStatus())
        .filter(status -> status.epoch() == epoch && status.isWritable() && status.isSigning());
  }

  static void waitUntil(BooleanSupplier condition) {
    await()
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(20))
        .atMost(TIMEOUT)
        .until(condition::getAsBoolean);
  }

  @Override
  public void close() throws IOException {
    nodes.values().forEach(Node::close);
  }

  String getAddress(String machine, int index) {
    return Objects.requireNonNull(addresses.get(machine)).get(index);
  }
}
