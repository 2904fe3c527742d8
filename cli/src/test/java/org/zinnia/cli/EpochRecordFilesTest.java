package org.zinnia.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.cli.TestConsortium.GENESIS;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.document.ProposalDocument;
import org.zinnia.protocol.document.ReceiptDocument;
import org.zinnia.protocol.epoch.TrustState;

/** The epoch records in a command's cache and in its receipt files, after an epoch change. */
@Timeout(300)
class EpochRecordFilesTest {
  @TempDir Path directory;
  private final String homeDirectory = System.getProperty("user.home");
  private final List<byte[]> postedBodies = new CopyOnWriteArrayList<>();
  private TestConsortium banks;

  @BeforeEach
  void changeEpoch() throws IOException {
    banks = new TestConsortium(directory);
    banks.startChain();
    banks.runJson(0, "proposal create committee-change --keep-seats --output @next.json" + GENESIS);
    banks.signProposal("next.json", 0, 1, 2);
    banks.runJson(0, "proposal submit @next.json --timeout 120" + GENESIS);
    banks.waitUntilSigning(1, 4);
  }

  @AfterEach
  void stopChain() throws IOException {
    System.setProperty("user.home", homeDirectory);
    banks.close();
  }

  /** Files of the wrong type deny access to root too, which permissions do not. */
  @Test
  void usesTheStoredEpochsWithoutWriteAccess() throws IOException {
    banks.runJson(0, "status --all" + GENESIS);
    banks.runJson(0, "trust export @anchor.json" + GENESIS);
    System.setProperty("user.home", Files.createFile(directory.resolve("home")).toString());

    for (String name : List.of("genesis.json", "anchor.json")) {
      Path lockFile = directory.resolve(name + ".epochs.lock");
      Files.deleteIfExists(lockFile);
      Files.createDirectory(lockFile);
      try (var runtime = GenesisOption.createRuntime(directory.resolve(name))) {
        assertThat(runtime.getHistory().getEpoch()).isOne();
      }
    }
  }

  @Test
  void keepsTheEpochsOfAnotherChainWhoseGenesisHadTheSameName() throws IOException {
    banks.runJson(0, "status --all" + GENESIS);
    System.setProperty("user.home", directory.resolve("home").toString());
    Path genesisFile = directory.resolve("genesis.json");
    byte[] oldGenesis = Files.readAllBytes(genesisFile);
    try (var newBanks = new TestConsortium(Files.createDirectory(directory.resolve("new")))) {
      newBanks.startChain();
    }

    Files.write(genesisFile, Files.readAllBytes(directory.resolve("new/genesis.json")));
    try (var runtime = GenesisOption.createRuntime(genesisFile)) {
      assertThat(runtime.getHistory().getEpoch()).isZero();
    }
    Files.write(genesisFile, oldGenesis);
    try (var runtime = GenesisOption.createRuntime(genesisFile)) {
      assertThat(runtime.getHistory().getEpoch()).isOne();
    }
  }

  @Test
  void readsTheUsersEpochsAfterTheSharedFileBecomesWritable() throws IOException {
    System.setProperty("user.home", directory.resolve("home").toString());
    Path genesisFile = directory.resolve("genesis.json");
    byte[] otherChainState = TrustState.of(Documents.readAnchor(genesisFile)).encode();
    // The chain id follows the version byte.
    otherChainState[1] ^= 1;
    Path sharedFile = Files.write(directory.resolve("genesis.json.epochs"), otherChainState);
    banks.runJson(0, "status --all" + GENESIS);
    Files.delete(sharedFile);

    try (var runtime = GenesisOption.createRuntime(genesisFile)) {
      assertThat(runtime.getHistory().getEpoch()).isOne();
    }
  }

  @Test
  void createsASignatureLockThatEveryUserCanAcquire() throws IOException {
    assertThat(Files.getPosixFilePermissions(directory.resolve("next.json.lock")))
        .contains(PosixFilePermission.GROUP_WRITE, PosixFilePermission.OTHERS_WRITE);
  }

  @Test
  void keepsEverySignatureOfConcurrentCommands() throws Exception {
    banks.runJson(0, "proposal create committee-change --keep-seats --output @both.json" + GENESIS);
    List<Callable<Object>> commands =
        IntStream.range(0, TestConsortium.BANK_COUNT)
            .mapToObj(bank -> Executors.callable(() -> banks.signProposal("both.json", bank)))
            .toList();
    try (var executor = Executors.newCachedThreadPool()) {
      for (var result : executor.invokeAll(commands)) {
        result.get();
      }
    }

    assertThat(Documents.read(directory.resolve("both.json"), ProposalDocument.class).approvals())
        .hasSize(TestConsortium.BANK_COUNT);
  }

  @Test
  void submitsAReceiptWithoutTheRecordsThatTheNodeHas() throws IOException {
    banks.runJson(
        0,
        "transfer submit --from 0:0 --to 1:0 --amount 1 --idempotency-key order --timeout 120"
            + " --receipt @receipt.json --gateway 0:1 --key @bank0/gateway.key"
            + GENESIS);
    var file = (ReceiptDocument) Documents.read(directory.resolve("receipt.json"));
    HttpServer proxy =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            this::forwardRequest);
    proxy.start();
    try {
      banks.runJson(
          0, "evidence submit @receipt.json --operator 127.0.0.1:" + proxy.getAddress().getPort());
    } finally {
      proxy.stop(0);
    }

    assertThat(file.epochRecords()).hasSize(1);
    assertThat(
            Documents.parse(postedBodies.getFirst(), ReceiptDocument.class).epochRecords().size())
        .isZero();
    var withoutProofs = new EvidenceDocument(file.chainId(), List.of(), List.of(), List.of());
    assertThat(sendRequest("POST", "/v1/evidence", Documents.format(withoutProofs)).statusCode())
        .isEqualTo(400);
  }

  private void forwardRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      byte[] body = exchange.getRequestBody().readAllBytes();
      if (body.length > 0) {
        postedBodies.add(body);
      }
      var response =
          sendRequest(exchange.getRequestMethod(), exchange.getRequestURI().getPath(), body);
      exchange.sendResponseHeaders(response.statusCode(), 0);
      exchange.getResponseBody().write(response.body());
    }
  }

  private HttpResponse<byte[]> sendRequest(String method, String path, byte[] body)
      throws IOException {
    String address = NodeConfig.read(directory.resolve("bank0/node.toml")).operatorListenAddress();
    var request =
        HttpRequest.newBuilder(URI.create("http://" + address + path))
            .version(HttpClient.Version.HTTP_1_1)
            .header("Content-Type", "application/json")
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    try (var client = HttpClient.newHttpClient()) {
      return client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
    }
  }
}
