package org.zinnia.node;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.history.receipt.EntryLocator;
import org.zinnia.io.PortRanges;
import org.zinnia.ledger.api.StoreRead;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;
import tools.jackson.databind.JsonNode;

/** In-process nodes on loopback. Node {@code i} has {@code i % 2} worker threads. */
public final class TestCluster implements AutoCloseable {
  public final TestNetwork network;

  private final Path directory;
  private final List<Path> configFiles = new ArrayList<>();
  private final Map<Integer, Node> nodes = new TreeMap<>();
  private final HttpClient httpClient =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** Initializes the nodes without starting them. */
  public TestCluster(Path directory, int bankCount) throws IOException {
    this(directory, TestNetwork.generate(bankCount));
  }

  public TestCluster(Path directory, TestNetwork network) throws IOException {
    this.directory = directory;
    this.network = network;
    Documents.writeGenesis(directory.resolve("genesis.json"), network.genesis());
    for (TestNetwork.Bank bank : network.banks()) {
      initializeNode(bank.transportKey(), bank.replicaKey(), Map.of());
    }
  }

  /** Returns the index of a new observer of bank 0. */
  public int addObserver() throws IOException {
    return addObserver(TestNetwork.Bank.generate(), null);
  }

  /** The same for a node that can also load its {@code replicaKey}, to await a seat. */
  public int addObserver(TestNetwork.Bank observer, SoftwareSigningKey replicaKey)
      throws IOException {
    Path memberFile = directory.resolve("observer.json");
    Documents.write(memberFile, network.signObserver(0, observer));
    initializeNode(
        observer.transportKey(), replicaKey, Map.of("member_file", memberFile.toString()));
    return configFiles.size() - 1;
  }

  public NodeConfig readConfig(int index) throws IOException {
    return NodeConfig.read(configFiles.get(index));
  }

  /** A node is active with a quorum, but lags until it is connected to the leader. */
  public void startAllNodes() throws IOException {
    startAllNodes(Map.of());
  }

  /** {@code hooksByIndex} has the nodes that need hooks. */
  public void startAllNodes(Map<Integer, NodeHooks> hooksByIndex) throws IOException {
    for (int index = 0; index < configFiles.size(); index++) {
      startNode(index, Map.of(), hooksByIndex.getOrDefault(index, NodeHooks.NONE));
    }
    for (int index : nodes.keySet()) {
      TestNetwork.waitUntil(
          "the connections of node " + index,
          () -> getHost(index).getStatus().unreachable().isEmpty());
    }
    nodes.keySet().forEach(this::waitUntilActive);
  }

  public void startNode(int index, Map<String, ?> overrides, NodeHooks hooks) throws IOException {
    nodes.put(index, Node.start(NodeConfig.read(configFiles.get(index), overrides), hooks));
  }

  public void stopNode(int index) {
    nodes.remove(index).close();
  }

  public ReplicaHost getHost(int index) {
    return nodes.get(index).getHost();
  }

  public void waitUntilActive(int index) {
    TestNetwork.waitUntil(
        "node " + index + " to be active", () -> getHost(index).getStatus().isWritable());
  }

  /**
   * Pays 1 unit from account 0 of {@code bank} to its account 1, and waits for the commit there.
   */
  public void commitTransfer(int bank, long number) {
    var transfer =
        new Operation.Transfer(
            Ids.createAccountId(bank, 0), Ids.createAccountId(bank, 1), 1, new UUID(0, number));
    submitEntry(bank, TestNetwork.createPayment(Ids.createGatewayId(bank, 1), number, transfer));
    waitForBalance(bank, Ids.createAccountId(bank, 1), TestNetwork.OPENING_BALANCE + number + 1);
  }

  /** Like {@link #submitEntry}, and waits for the commit at node {@code index}. */
  public void commitEntry(int index, EntryContent content) {
    submitEntry(index, content);
    TestNetwork.waitUntil(
        "the commit of " + content, () -> findReceipt(index, content.getKey()) != null);
  }

  /** Waits until every running node has committed the entry with {@code key}. */
  public void waitForEntry(EntryKey key) {
    for (int index : nodes.keySet()) {
      TestNetwork.waitUntil(
          "the commit of " + key + " on node " + index, () -> findReceipt(index, key) != null);
    }
  }

  /** Returns the receipt that node {@code index} has for {@code key}, or null. */
  public Receipt findReceipt(int index, EntryKey key) {
    return new ChainReader(getHost(index).getStore(), getHost(index).getHead()).findReceipt(key);
  }

  /** Returns the height at which node {@code index} has committed {@code key}, or -1. */
  public long findEntryHeight(int index, EntryKey key) {
    return new EntryLocator(getHost(index).getStore()).readEntryHeight(key, 0)
            instanceof StoreRead.Present<Long>(Long height)
        ? height
        : -1;
  }

  /**
   * Signs with the key of the entry's gateway or admin identity, and submits to node {@code bank}.
   */
  public void submitEntry(int bank, EntryContent content) {
    var sender = network.banks().get(Ids.getGatewayBank(content.gatewayId()));
    var key =
        Ids.getGatewayIndex(content.gatewayId()) == 0 ? sender.adminKey() : sender.gatewayKey();
    ReplicaHost host = getHost(bank);
    int epoch = host.getStatus().epoch();
    Horizon horizon =
        content.id().isSequence() ? Horizon.ZERO : host.getHead().payments().horizon();
    var group = Group.sign(network.genesis().computeChainId(), epoch, horizon, content, key);
    var batch = Batch.of(epoch, bank, List.of(group));
    TestNetwork.waitUntil(
        "the batch to be accepted",
        () -> host.callReplica(replica -> replica.submitBatch(batch)).join());
  }

  public void waitForBalance(int index, long accountId, long expectedBalance) {
    TestNetwork.waitUntil(
        "balance " + expectedBalance + " on node " + index,
        () ->
            getHost(index)
                    .callReplica(replica -> replica.readAccount(accountId).account().balance())
                    .join()
                == expectedBalance);
  }

  /** Sends a POST request, or a GET request if {@code body} is null. */
  public HttpResponse<String> sendRequest(int index, String path, byte[] body) {
    return sendRequest(getHost(index).getConfig().operatorListenAddress(), path, body);
  }

  public HttpResponse<String> sendRequest(String address, String path, byte[] body) {
    var request = HttpRequest.newBuilder(URI.create("http://" + address + path));
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    }
    return httpClient.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
  }

  public JsonNode getJson(int index, String path) {
    return Documents.parseJson(
        sendRequest(index, path, null).body().getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public void close() {
    nodes.values().forEach(Node::close);
    httpClient.close();
  }

  private void initializeNode(
      SoftwareSigningKey transportKey, SoftwareSigningKey replicaKey, Map<String, ?> extraOptions)
      throws IOException {
    int index = configFiles.size();
    Map<String, Object> options = new HashMap<>(extraOptions);
    options.putAll(
        Map.of(
            "operator_listen_address",
            PortRanges.reserveAddress(),
            "worker_threads",
            index % 2,
            "minimum_free_bytes",
            0,
            "idle_block_interval_ms",
            50,
            "view_duration_ms",
            500,
            "checkpoint_interval_ms",
            500,
            "gossip_interval_ms",
            100));
    options.put("reserve_bytes", 0);
    configFiles.add(
        NodeLayout.initialize(
            directory.resolve("node" + index),
            directory.resolve("genesis.json"),
            transportKey,
            replicaKey,
            options));
  }
}
