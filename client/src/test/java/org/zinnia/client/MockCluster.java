package org.zinnia.client;

import static org.awaitility.Awaitility.await;

import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.netty.NettyServerBuilder;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.zinnia.io.TlsIdentity;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.protocol.receipt.ReversalProof;

/** Mock replicas of one chain, and the clients that a test opens against them. */
final class MockCluster implements BeforeEachCallback, AfterEachCallback {
  final List<MockReplica> replicas = new ArrayList<>();
  final BlockingQueue<ReversalProof> reversals = new LinkedBlockingQueue<>();
  final List<Integer> receiptBanks = new CopyOnWriteArrayList<>();
  volatile LinkShaper shaper = LinkShaper.NONE;
  MockChain chain;
  int processCount;
  ClientRuntime runtime;

  private final List<GatewayClient> clients = new ArrayList<>();
  private final List<Server> replacedServers = new ArrayList<>();

  private final int replicaCount;

  MockCluster() {
    this(MockChain.SIZE);
  }

  /** The chain's certificates are valid only for {@link MockChain#SIZE} replicas. */
  MockCluster(int replicaCount) {
    this.replicaCount = replicaCount;
  }

  static void waitUntil(BooleanSupplier condition) {
    await()
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .forever()
        .until(condition::getAsBoolean);
  }

  @Override
  public void beforeEach(ExtensionContext context) throws IOException {
    for (int bank = 0; bank < replicaCount; bank++) {
      replicas.add(new MockReplica(bank));
    }
    resetChain();
    runtime =
        new ClientRuntime(
            chain.getHistory(),
            1,
            (gatewayId, bank, isOutbound) -> shaper.getDelayMillis(gatewayId, bank, isOutbound));
  }

  @Override
  public void afterEach(ExtensionContext context) {
    clients.forEach(GatewayClient::close);
    runtime.close();
    replicas.forEach(replica -> replica.server.shutdownNow());
    replacedServers.forEach(Server::shutdownNow);
  }

  List<Integer> listPorts() {
    return replicas.stream().map(replica -> replica.server.getPort()).toList();
  }

  /** Serves {@code service} at the address and under the transport key of {@code bank}. */
  void replaceServer(int bank, BindableService service) throws IOException, InterruptedException {
    Server original = replicas.get(bank).server;
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), original.getPort());
    original.shutdownNow().awaitTermination();
    replacedServers.add(
        NettyServerBuilder.forAddress(address)
            .sslContext(
                TlsIdentity.create(MockChain.createKey("transport" + bank))
                    .createGrpcServerContext())
            .addService(service)
            .build()
            .start());
  }

  void resetChain() {
    chain = new MockChain(MockChain.createGenesis(listPorts()));
    replicas.forEach(replica -> replica.chain = chain);
  }

  void setBehavior(MockReplica.Behavior behavior, int... banks) {
    Arrays.stream(banks).forEach(bank -> replicas.get(bank).behavior = behavior);
  }

  GatewayClient openClient() {
    return openClient(builder -> builder);
  }

  GatewayClient openClient(UnaryOperator<GatewayClient.Builder> options) {
    GatewayListener listener =
        new GatewayListener() {
          @Override
          public void onReceipt(Submission submission, Receipt receipt, int bank) {
            receiptBanks.add(bank);
          }

          @Override
          public void onReversal(Submission submission, ReversalProof proof) {
            reversals.add(proof);
          }
        };
    clients.add(
        options
            .apply(
                GatewayClient.builder(runtime, MockChain.createCredentials()).setListener(listener))
            .open());
    return clients.getLast();
  }
}
