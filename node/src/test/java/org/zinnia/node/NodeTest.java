package org.zinnia.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;
import static org.zinnia.node.TestNetwork.OPENING_BALANCE;
import static org.zinnia.node.TestNetwork.waitUntil;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.ReplicaState;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.node.audit.HeadlessBrowser;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.hook.PeerAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.host.ReplicaUnavailableException;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.EvidenceDocument;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.transport.api.SocketHook;

class NodeTest {
  @TempDir Path directory;
  private TestCluster cluster;

  @BeforeEach
  void initializeCluster() throws IOException {
    cluster = new TestCluster(directory, 4);
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void commitsOnAllNodesAndAnObserverAcrossRestarts() throws IOException {
    int observer = cluster.addObserver();
    cluster.startAllNodes();
    cluster.commitTransfer(0, 0);

    cluster.stopNode(3);
    cluster.commitTransfer(0, 1);
    cluster.startNode(3, Map.of(), NodeHooks.NONE);
    // The next commit needs the vote of the restarted node.
    cluster.stopNode(2);
    cluster.commitTransfer(0, 2);

    for (int index : List.of(0, 1, 3, observer)) {
      cluster.waitForBalance(index, Ids.createAccountId(0, 1), OPENING_BALANCE + 3);
      assertThat(cluster.getHost(index).getHead().proofs()).isEmpty();
    }
    assertThat(cluster.getJson(observer, "/v1/status").get("writable").asBoolean()).isFalse();
  }

  @Test
  void isLiveButNotReadyWhileItLoadsItsReplica() throws IOException {
    String address = cluster.readConfig(0).operatorListenAddress();
    List<Integer> statusCodes = new ArrayList<>();
    var interceptor =
        new MessageInterceptor() {
          @Override
          public void onStart(PeerAccess access) {
            for (String path : List.of("/livez", "/readyz", "/v1/status")) {
              statusCodes.add(cluster.sendRequest(address, path, null).statusCode());
            }
          }
        };

    cluster.startNode(0, Map.of(), new NodeHooks(SocketHook.NONE, interceptor, false));

    assertThat(statusCodes).containsExactly(200, 503, 503);
    assertThat(cluster.sendRequest(0, "/v1/status", null).statusCode()).isEqualTo(200);
  }

  @Test
  void refusesASecondNodeOnTheSameDirectories() throws IOException {
    cluster.startNode(0, Map.of(), NodeHooks.NONE);
    NodeConfig config = cluster.readConfig(0);

    assertThatThrownBy(() -> Node.start(config, NodeHooks.NONE))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("lock");
    assertThatThrownBy(() -> NodeLayout.prepareRejoin(config, false))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("lock");
    assertThatThrownBy(
            () -> NodeLayout.initialize(directory.resolve("node0"), config.genesisFile(), Map.of()))
        .isInstanceOf(FileAlreadyExistsException.class);
    assertThat(cluster.sendRequest(0, "/livez", null).statusCode()).isEqualTo(200);
    assertThat(cluster.sendRequest(0, "/readyz", null).statusCode()).isEqualTo(503);
  }

  @Test
  void startsWithoutStateOnlyAfterARejoin() throws IOException {
    cluster.startAllNodes();
    cluster.commitTransfer(0, 0);
    cluster.stopNode(3);
    NodeConfig config = cluster.readConfig(3);

    for (Path lostPath :
        List.of(
            config.signerDirectory().resolve("signer.state"),
            config.signerDirectory(),
            config.dataDirectory())) {
      Files.move(lostPath, directory.resolve(lostPath.getFileName()));
      assertThatThrownBy(() -> Node.start(config, NodeHooks.NONE))
          .hasMessageContaining("zinnia node rejoin");
      assertThatThrownBy(() -> NodeLayout.prepareRejoin(config, true))
          .hasMessageContaining("Mount its volume");
      assertThat(lostPath).doesNotExist();
    }
    NodeLayout.prepareRejoin(config, false);
    cluster.startNode(3, Map.of(), NodeHooks.NONE);

    cluster.waitForBalance(3, Ids.createAccountId(0, 1), OPENING_BALANCE + 1);
    waitUntil("the rejoined node to sign", () -> cluster.getHost(3).getStatus().isSigning());
  }

  @Test
  void reopensItsStorageAfterAFailure() throws IOException {
    cluster.startAllNodes();
    cluster.commitTransfer(1, 0);
    ReplicaHost host = cluster.getHost(1);
    // The node cannot reload while its data directory is absent, so the outage can be observed.
    Path dataDirectory = host.getConfig().dataDirectory();
    Path movedDirectory = directory.resolve("unmounted");

    var call =
        host.callReplica(
            _ -> {
              throw new UncheckedIOException(moveDirectory(dataDirectory, movedDirectory));
            });
    assertThatThrownBy(call::join).hasCauseInstanceOf(ReplicaUnavailableException.class);
    var status = cluster.getJson(1, "/v1/status");
    assertThat(status.get("reason").asString()).startsWith("storage failed");
    assertThat(status.get("signing").asBoolean()).isFalse();
    assertThat(status.get("writable").asBoolean()).isFalse();
    waitUntil(
        "peers to see the outage", () -> cluster.getHost(0).getStatus().unreachable().contains(1));

    Files.move(movedDirectory, dataDirectory);
    cluster.waitUntilActive(1);
    cluster.stopNode(0);
    cluster.commitTransfer(1, 1);
  }

  @Test
  void stopsReportingActiveWhileItsConsensusThreadIsBlocked() throws IOException {
    for (int index = 0; index < 3; index++) {
      cluster.startNode(index, Map.of(), NodeHooks.NONE);
    }
    cluster.waitUntilActive(0);
    var host = cluster.getHost(0);
    var release = new CompletableFuture<Boolean>();

    var call = host.callReplica(_ -> release.join());
    try {
      waitUntil("the status to expire", () -> !host.getStatus().isWritable());
      assertThat(host.getStatus().reason()).contains("consensus thread has been blocked");
    } finally {
      release.complete(true);
    }

    assertThat(call.join()).isTrue();
    cluster.waitUntilActive(0);
  }

  @Test
  void refusesWritesButVotesWhileItsDiskIsLow() throws IOException {
    cluster.startNode(0, Map.of("minimum_free_bytes", Long.MAX_VALUE), NodeHooks.NONE);
    cluster.startNode(1, Map.of(), NodeHooks.NONE);
    cluster.startNode(2, Map.of(), NodeHooks.NONE);

    cluster.commitTransfer(1, 0);
    cluster.waitUntilActive(0);

    var status = cluster.getJson(0, "/v1/status");
    assertThat(status.get("writable").asBoolean()).isFalse();
    assertThat(status.get("reason").asString()).contains("minimum_free_bytes", "Committing blocks");
    waitUntil("a finality delay", () -> cluster.getHost(0).getStatus().finality().isDelayed());
    assertThat(cluster.getJson(0, "/v1/status").get("next_action").asString())
        .contains("Free or add disk space", "Release no funds");
    assertThat(cluster.sendRequest(0, "/readyz", null).statusCode()).isEqualTo(503);
  }

  @Test
  void servesStatusMembersAndMetrics() throws IOException {
    cluster.startAllNodes();
    cluster.commitTransfer(0, 0);

    var status = cluster.getJson(0, "/v1/status");
    assertThat(status.propertyNames())
        .contains(
            "state",
            "since",
            "reason",
            "next_action",
            "writable",
            "stale",
            "signing",
            "epoch",
            "view",
            "leader",
            "height",
            "block_hash",
            "checkpoint",
            "committee",
            "recovery",
            "payment_index",
            "disk_free_bytes");
    assertThat(status.at("/committee/quorum").asInt()).isEqualTo(3);
    assertThat(cluster.getJson(0, "/v1/members").at("/members/2/replica/peer_address").asString())
        .isEqualTo(cluster.network.banks().get(2).peerAddress());
    assertThat(cluster.sendRequest(0, "/metrics", null).body())
        .contains("zinnia_committed_entries_total 1.0", "zinnia_committee_size 4.0")
        .contains("zinnia_payment_index_missing_blocks 0.0", "zinnia_payment_index_runs 0.0");
    waitUntil("UDP", () -> cluster.getJson(0, "/v1/status").at("/network/udp").size() == 3);
    assertThat(cluster.sendRequest(0, "/metrics", null).body())
        .containsPattern("zinnia_link_uses_udp\\{bank=\"2\",peer=\"\\w+\"} 1.0")
        .contains("zinnia_link_recovered_segments_total{", "zinnia_peer_incompatible_banks 0.0");
    String metrics = cluster.sendRequest(0, "/metrics", null).body();
    String dashboard = Files.readString(Path.of("../packaging/dashboard.json"));
    assertThat(Pattern.compile("zinnia_\\w+").matcher(dashboard).results())
        .isNotEmpty()
        .allSatisfy(name -> assertThat(metrics).containsPattern("(?m)^" + name.group() + "[ {]"));
    waitUntil("readiness", () -> cluster.sendRequest(0, "/readyz", null).statusCode() == 200);
  }

  @Test
  void excludesAReplicaThatSubmittedEvidenceProves() throws IOException {
    cluster.startAllNodes();
    var history = cluster.getHost(0).getHead().history();
    var culpritKey = cluster.network.banks().get(3).replicaKey();

    byte[] forgery =
        Documents.format(
            EvidenceDocument.of(
                List.of(createProof(history, 3, SoftwareSigningKey.generate())), history));
    assertThat(cluster.sendRequest(0, "/v1/evidence", forgery).statusCode()).isEqualTo(400);
    byte[] evidence =
        Documents.format(
            EvidenceDocument.of(List.of(createProof(history, 3, culpritKey)), history));
    assertThat(cluster.sendRequest(0, "/v1/evidence", evidence).statusCode()).isEqualTo(200);

    waitUntil("the next epoch", () -> cluster.getHost(1).getStatus().epoch() == 1);
    cluster.commitTransfer(1, 0);
    assertThat(cluster.getJson(1, "/v1/evidence").at("/culprits/0/bank").asInt()).isEqualTo(3);
    assertThat(cluster.getJson(1, "/v1/members").at("/members/3/status").asString())
        .isEqualTo("PROVEN_FAULTY");
    waitUntil(
        "the exclusion", () -> cluster.getHost(3).getStatus().state() == ReplicaState.EXCLUDED);
    waitUntil("silent peers", () -> !cluster.getHost(3).getStatus().unreachable().isEmpty());
    assertThat(cluster.getJson(3, "/v1/members").findValuesAsString("status"))
        .containsExactly("UNKNOWN", "UNKNOWN", "UNKNOWN", "PROVEN_FAULTY");
    assertThat(cluster.getJson(3, "/v1/status").at("/committee/unreachable")).isEmpty();
    assertThat(cluster.getJson(3, "/v1/status").get("recovery").isNull()).isTrue();
    assertThat(cluster.sendRequest(3, "/metrics", null).body())
        .contains("zinnia_unreachable_replicas 0.0");
  }

  @Test
  void acceptsEvidenceOnlyAfterASync() throws IOException {
    Semaphore syncPermit = new Semaphore(1);
    Runnable beforeSync =
        () -> {
          syncPermit.acquireUninterruptibly();
          syncPermit.release();
        };
    cluster.startNode(
        0, Map.of(), new NodeHooks(SocketHook.NONE, MessageInterceptor.NONE, false, beforeSync));
    var history = cluster.getHost(0).getHead().history();
    Proof proof = createProof(history, 3, cluster.network.banks().get(3).replicaKey());
    byte[] evidence = Documents.format(EvidenceDocument.of(List.of(proof), history));

    CompletableFuture<Integer> statusCode;
    syncPermit.acquireUninterruptibly();
    try {
      statusCode =
          CompletableFuture.supplyAsync(
              () -> cluster.sendRequest(0, "/v1/evidence", evidence).statusCode(),
              Thread::startVirtualThread);
      waitUntil("the proof", () -> !cluster.getHost(0).getHead().proofs().isEmpty());
      assertThatThrownBy(() -> statusCode.get(500, TimeUnit.MILLISECONDS))
          .isInstanceOf(TimeoutException.class);
    } finally {
      syncPermit.release();
    }

    assertThat(statusCode.join()).isEqualTo(200);
  }

  @Test
  void listsAnUndecidedIncidentAboveTheFaultBoundAsAFork() throws IOException {
    startConflict();

    var incident = cluster.getJson(0, "/v1/incidents").at("/incidents/0");
    assertThat(incident.get("state").asString()).isEqualTo("OPEN");
    assertThat(incident.get("cause").asString()).isEqualTo("FORK");
  }

  @Test
  void namesTheAwaitedBanksInTheConsolesBanner() throws IOException, InterruptedException {
    Path browser = HeadlessBrowser.findExecutable();
    assumeTrue(browser != null, "Chromium is not in PATH or CHROMIUM");
    startConflict();
    String address = cluster.getHost(0).getConfig().operatorListenAddress();

    String page = HeadlessBrowser.renderPage(browser, "http://" + address + "/", directory);

    assertThat(page)
        .contains("CONFLICT", "Still awaited: banks 1 (<bdi>Bank &lt;img src=x&gt;</bdi>).")
        .doesNotContain("<img src=\"x\"");
  }

  @Test
  void namesTheUnreachableBanksThatPreventCheckpoints() throws IOException {
    cluster.startAllNodes();

    cluster.stopNode(3);

    waitUntil(
        "the next action",
        () -> {
          var status = cluster.getHost(0).getStatus();
          return status.isWritable() && status.nextAction().contains("banks [3]");
        });
  }

  @Test
  void passesMessagesThroughTheInterceptor() throws IOException {
    var injected = new GossipMessage.Hello(42);
    List<Message> received = new CopyOnWriteArrayList<>();
    cluster.startNode(
        0,
        Map.of(),
        new NodeHooks(
            SocketHook.NONE,
            new MessageInterceptor() {
              @Override
              public Message interceptInbound(PublicKey peer, Message message) {
                received.add(message);
                return message;
              }
            },
            false));
    cluster.startNode(
        1,
        Map.of(),
        new NodeHooks(
            SocketHook.NONE,
            new MessageInterceptor() {
              private PeerAccess access;

              @Override
              public void onStart(PeerAccess peerAccess) {
                access = peerAccess;
              }

              @Override
              public void onPeerConnected(PublicKey peer) {
                access.scheduleTask(50, () -> access.sendMessage(List.of(peer), injected));
              }

              @Override
              public Message interceptOutbound(PublicKey peer, Message message) {
                return null;
              }
            },
            false));

    waitUntil("a message", () -> !received.isEmpty());
    assertThat(received).containsOnly(injected);
  }

  /** Leaves node 0 alone, with proofs against banks 2 and 3. */
  private void startConflict() throws IOException {
    cluster.startAllNodes();
    List.of(1, 2, 3).forEach(cluster::stopNode);
    var history = cluster.getHost(0).getHead().history();
    var proofs =
        Stream.of(2, 3)
            .map(bank -> createProof(history, bank, cluster.network.banks().get(bank).replicaKey()))
            .toList();
    cluster.sendRequest(0, "/v1/evidence", Documents.format(EvidenceDocument.of(proofs, history)));
    waitUntil(
        "both culprits",
        () -> cluster.getJson(0, "/v1/incidents").at("/incidents/0/culprits").size() == 2);
  }

  /** Returns an equivocation that names the key of {@code bank} and is signed by {@code signer}. */
  private Proof createProof(EpochHistory history, int bank, SigningKey signer) {
    var statements =
        Stream.of(new Digest(1, 0, 0, 0), new Digest(2, 0, 0, 0))
            .map(
                hash ->
                    new Statement(
                        StatementKind.PREPARE,
                        0,
                        Instance.MAIN,
                        new Rank(1, 1),
                        hash,
                        Rank.ZERO,
                        false,
                        Digest.ZERO))
            .toList();
    var signatures =
        statements.stream()
            .map(statement -> signer.sign(statement.createSignedBytes(history.getChainId())))
            .toList();
    var culprit =
        new Proof.Culprit(
            history.getCommittee().getKeys(bank).getFirst(), signatures.get(0), signatures.get(1));
    return new Proof(statements.get(0), statements.get(1), null, List.of(culprit));
  }

  private static IOException moveDirectory(Path source, Path target) {
    try {
      Files.move(source, target);
      return new IOException("No space left on device");
    } catch (IOException exception) {
      throw new AssertionError(exception);
    }
  }
}
