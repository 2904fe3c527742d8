package org.zinnia.node.upgrade;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.zinnia.client.ClientRuntime;
import org.zinnia.client.Credentials;
import org.zinnia.client.GatewayClient;
import org.zinnia.io.PortRanges;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.committee.ReplicaIdentity;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;

/**
 * Runs four nodes of a temporary chain in this process, on the loopback interface and with new
 * keys, pays through them, and restarts them. That shows that the release works on this machine,
 * and compiles the code that the real node needs in its first seconds.
 */
final class Rehearsal implements AutoCloseable {
  private static final int BANK_COUNT = 4;
  private static final int ACCOUNT_COUNT = 10_000;
  private static final int WARM_UP_ROUND_COUNT = 300;
  private static final int PAYMENTS_PER_BANK_AND_ROUND = 32;
  private static final long MAXIMUM_WARM_UP_SECONDS = 15;
  private static final long TIMEOUT_SECONDS = 120;

  private record Bank(
      SoftwareSigningKey replicaKey,
      SoftwareSigningKey transportKey,
      SoftwareSigningKey gatewayKey) {}

  private final Path directory = Files.createTempDirectory("zinnia-rehearsal-");
  private final List<Bank> banks =
      Stream.generate(
              () ->
                  new Bank(
                      SoftwareSigningKey.generate(),
                      SoftwareSigningKey.generate(),
                      SoftwareSigningKey.generate()))
          .limit(BANK_COUNT)
          .toList();
  private final Genesis genesis = createGenesis(banks);
  private final List<Node> nodes = new ArrayList<>();
  private boolean isClosed;

  private Rehearsal() throws IOException {}

  /** Pays one round, and enough to compile the hot code as long as {@code isWarmUp} holds. */
  static void runRehearsal(BooleanSupplier isWarmUp) throws IOException, InterruptedException {
    Rehearsal rehearsal = new Rehearsal();
    Thread cleanup = new Thread(rehearsal::close);
    Runtime.getRuntime().addShutdownHook(cleanup);
    try (rehearsal) {
      List<NodeConfig> configs = rehearsal.initializeNodes();
      rehearsal.startNodes(configs);
      rehearsal.payRounds(isWarmUp);
      if (isWarmUp.getAsBoolean()) {
        rehearsal.stopNodes();
        rehearsal.startNodes(configs);
        rehearsal.payRounds(() -> false);
      }
    }
    Runtime.getRuntime().removeShutdownHook(cleanup);
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      stopNodes();
      try {
        MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
      } catch (IOException exception) {
        throw new UncheckedIOException(exception);
      }
    }
  }

  private static Genesis createGenesis(List<Bank> banks) {
    List<Member> members = new ArrayList<>();
    List<Genesis.Gateway> gateways = new ArrayList<>();
    List<Genesis.AccountRange> accounts = new ArrayList<>();
    for (Bank bank : banks) {
      int index = members.size();
      members.add(
          new Member(
              "Rehearsal",
              "TESTUS0" + index,
              SoftwareSigningKey.generate().getPublicKey(),
              new ReplicaIdentity(
                  bank.replicaKey.getPublicKey(),
                  bank.transportKey.getPublicKey(),
                  PortRanges.reserveAddress(),
                  PortRanges.reserveAddress())));
      gateways.add(
          new Genesis.Gateway(Ids.createGatewayId(index, 1), bank.gatewayKey.getPublicKey()));
      accounts.add(
          new Genesis.AccountRange(
              Ids.createAccountId(index, 0),
              ACCOUNT_COUNT,
              Currency.parseCode("EUR"),
              1_000_000,
              0));
    }
    return new Genesis("rehearsal", members, gateways, accounts);
  }

  private synchronized List<NodeConfig> initializeNodes() throws IOException {
    Path genesisFile = directory.resolve("genesis.json");
    Documents.writeGenesis(genesisFile, genesis);
    List<NodeConfig> configs = new ArrayList<>();
    for (Bank bank : banks) {
      Map<String, Object> options =
          Map.of(
              "operator_listen_address", PortRanges.reserveAddress(),
              "worker_threads", 1,
              "minimum_free_bytes", 0,
              "reserve_bytes", 0,
              "batch_interval_ms", 2,
              "block_interval_ms", 5,
              "checkpoint_interval_ms", 1_000);
      Path nodeDirectory = directory.resolve("node" + configs.size());
      configs.add(
          NodeConfig.read(
              NodeLayout.initialize(
                  nodeDirectory, genesisFile, bank.transportKey, bank.replicaKey, options)));
    }
    return configs;
  }

  private synchronized void startNodes(List<NodeConfig> configs) throws IOException {
    if (isClosed) {
      throw new IOException("the process is stopping");
    }
    for (NodeConfig config : configs) {
      nodes.add(Node.start(config, NodeHooks.NONE));
    }
  }

  private synchronized void stopNodes() {
    nodes.forEach(Node::closeAtOnce);
    nodes.clear();
  }

  private void payRounds(BooleanSupplier isWarmUp) throws IOException, InterruptedException {
    List<GatewayClient> clients = new ArrayList<>();
    try (ClientRuntime runtime = new ClientRuntime(genesis)) {
      for (Bank bank : banks) {
        Credentials credentials =
            new Credentials(Ids.createGatewayId(clients.size(), 1), bank.gatewayKey);
        clients.add(GatewayClient.builder(runtime, credentials).open());
      }
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(MAXIMUM_WARM_UP_SECONDS);
      int roundCount = 0;
      do {
        payRound(clients);
      } while (++roundCount < WARM_UP_ROUND_COUNT
          && System.nanoTime() - deadlineNanos < 0
          && isWarmUp.getAsBoolean());
      clients.forEach(GatewayClient::close);
    }
  }

  private static void payRound(List<GatewayClient> clients)
      throws IOException, InterruptedException {
    List<CompletableFuture<?>> results = new ArrayList<>();
    ThreadLocalRandom random = ThreadLocalRandom.current();
    for (int index = 0; index < BANK_COUNT * PAYMENTS_PER_BANK_AND_ROUND; index++) {
      int bank = index % BANK_COUNT;
      Operation transfer =
          new Operation.Transfer(
              Ids.createAccountId(bank, random.nextInt(ACCOUNT_COUNT)),
              Ids.createAccountId((bank + 1) % BANK_COUNT, random.nextInt(ACCOUNT_COUNT)),
              1,
              UUID.randomUUID());
      results.add(
          clients
              .get(bank)
              .submit(UUID.randomUUID().toString(), transfer, Instant.now())
              .getSaved());
    }
    try {
      CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
          .get(TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException exception) {
      throw new IOException(
          "the nodes of a temporary chain saved no payment: " + exception, exception);
    }
  }
}
