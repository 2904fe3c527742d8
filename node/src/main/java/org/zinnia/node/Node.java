package org.zinnia.node;

import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.consensus.Replica;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.gateway.GatewayServer;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.incident.IncidentService;
import org.zinnia.node.operator.ConsoleRoutes;
import org.zinnia.node.operator.NodeMetrics;
import org.zinnia.node.operator.OperatorRoutes;
import org.zinnia.node.operator.OperatorServer;
import org.zinnia.node.operator.ReadinessRoute;
import org.zinnia.node.operator.Route;
import org.zinnia.node.operator.TimeSeries;
import org.zinnia.node.runner.ArchiveMover;
import org.zinnia.node.runner.BacklogMonitor;
import org.zinnia.node.runner.HeapMonitor;
import org.zinnia.node.runner.NodeKeys;
import org.zinnia.node.runner.NodeLayout;
import org.zinnia.node.runner.NodeThreads;
import org.zinnia.node.runner.RecoveryWarmUp;
import org.zinnia.node.runner.ReplicaRunner;
import org.zinnia.node.runner.VerifierTables;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;

/** One running replica with its peer transport, gateway API and operator API. */
public final class Node implements AutoCloseable {
  private static final long DISK_CHECK_INTERVAL_SECONDS = 1;
  private static final long KEY_REGISTRATION_INTERVAL_SECONDS = 5;
  private static final long TABLE_ENLARGEMENT_DELAY_MILLIS = 200;

  private static final long HANDOVER_TIMEOUT_NANOS = 1_000_000_000;
  private static final int DRAIN_TIMEOUT_UNIT_COUNT = 10;
  private static final long HANDOVER_POLL_NANOS = 10_000_000;
  private static final Logger LOG = LoggerFactory.getLogger(Node.class);

  private final NodeThreads threads;
  private final ReplicaRunner runner;
  private final HeapMonitor heapMonitor;
  private final List<AutoCloseable> servers = new ArrayList<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private volatile @Nullable GatewayServer gatewayServer;
  private volatile @Nullable NodeMetrics nodeMetrics;

  private Node(NodeThreads threads, ReplicaRunner runner, HeapMonitor heapMonitor) {
    this.heapMonitor = heapMonitor;
    servers.add(heapMonitor);
    this.threads = threads;
    this.runner = runner;
  }

  /** Returns when the replica is loaded and every listener is bound. Never creates state. */
  public static Node start(NodeConfig config, NodeHooks hooks) throws IOException {
    return start(config, hooks, /* isHeapChecked= */ true);
  }

  /**
   * Like {@link #start}, for the successor of another release, which has run this state with this
   * heap. It only logs a heap that is too small: all nodes switch at once, and none can go back.
   */
  public static Node startSuccessor(NodeConfig config, NodeHooks hooks) throws IOException {
    return start(config, hooks, /* isHeapChecked= */ false);
  }

  private static Node start(NodeConfig config, NodeHooks hooks, boolean isHeapChecked)
      throws IOException {
    VerifierTables tables = new VerifierTables();
    EpochHistory anchor =
        NodeLayout.completeAnchor(
            config, Documents.readAnchor(config.genesisFile(), tables.getVerifier()));
    NodeKeys keys = NodeKeys.read(config);
    LibraryPreloader.awaitNetwork();
    HeapMonitor heapMonitor =
        new HeapMonitor(config.dataDirectory(), anchor.getGenesis(), tables, isHeapChecked);
    NodeThreads threads = NodeThreads.create(config.workerThreads());
    Node node =
        new Node(threads, new ReplicaRunner(config, hooks, keys, anchor, threads), heapMonitor);
    node.runner.addListener(
        new ReplicaListener() {
          @Override
          public void onStateLoaded(GatewayKeys gatewayKeys) {
            threads.maintenanceExecutor().execute(gatewayKeys::registerKeys);
          }
        });
    try {
      OperatorServer operatorServer = node.startOperatorServerAndLoad(config, hooks);
      heapMonitor.startChecks(node.runner);
      CompletableFuture<?> preparation =
          CompletableFuture.runAsync(
              () -> tables.prepareForLoad(node.runner), threads.maintenanceExecutor());
      node.runner.diskMonitor.checkFreeSpace();
      node.startGatewayServer(keys, operatorServer);
      preparation.join();
      node.startMaintenance(tables);
      node.connectPeers(config);
    } catch (IOException | RuntimeException exception) {
      node.close();
      throw exception;
    }
    return node;
  }

  public ReplicaHost getHost() {
    return runner;
  }

  /** Returns the text of {@code /metrics}. */
  public String formatMetrics() throws IOException {
    return new String(Objects.requireNonNull(nodeMetrics).encodeMetrics(), StandardCharsets.UTF_8);
  }

  /** Stops every thread and releases the directories and ports. Must not run on an event loop. */
  @Override
  public void close() {
    if (!isClosed.get()) {
      GatewayServer gateway = gatewayServer;
      if (gateway != null) {
        gateway.dismissGateways();
        handOverLead();
        waitForGateways(gateway);
        gateway.flushResponses();
      }
    }
    closeAtOnce();
  }

  /** Like {@link #close}, for when all nodes stop, so that none could take over the lead. */
  public synchronized void closeAtOnce() {
    if (isClosed.getAndSet(true)) {
      return;
    }
    for (AutoCloseable server : servers.reversed()) {
      try {
        server.close();
      } catch (Exception exception) {
        LOG.warn("cannot stop a server", exception);
      }
    }
    threads.coreLoop().submit(runner::stopReplica).awaitUninterruptibly();
    threads.shutDown();
  }

  /**
   * Keeps proposing and voting until the next leader has taken over, so that commits do not pause.
   */
  private void handOverLead() {
    // A leader that has just taken over declines only after one unit.
    long deadlineNanos =
        System.nanoTime()
            + HANDOVER_TIMEOUT_NANOS
            + TimeUnit.MILLISECONDS.toNanos(runner.getConfig().replica().timeoutUnitMillis());
    while (System.nanoTime() < deadlineNanos
        && runner
            .callReplica(Node::declineLead)
            .completeOnTimeout(false, HANDOVER_TIMEOUT_NANOS, TimeUnit.NANOSECONDS)
            .exceptionally(_ -> false)
            .join()) {
      LockSupport.parkNanos(HANDOVER_POLL_NANOS);
    }
  }

  /** Keeps serving until the gateways have moved, so that no transfer waits for a failover. */
  private void waitForGateways(GatewayServer gateway) {
    long deadlineNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(
                DRAIN_TIMEOUT_UNIT_COUNT * runner.getConfig().replica().timeoutUnitMillis());
    while (System.nanoTime() < deadlineNanos
        && runner.getStatus().isWritable()
        && !gateway.isIdle()) {
      LockSupport.parkNanos(HANDOVER_POLL_NANOS);
    }
  }

  /** Returns whether the replica still leads, and another seat could take over. */
  private static boolean declineLead(Replica replica) {
    replica.setDeclining(true);
    ReplicaStatus status = replica.getStatus();
    return status.isWritable()
        && status.leader() == replica.getBank()
        && status.committee().getSize() > 1;
  }

  private OperatorServer startOperatorServerAndLoad(NodeConfig config, NodeHooks hooks)
      throws IOException {
    OperatorServer server;
    try {
      server =
          OperatorServer.start(
              config.operatorListenAddress(), OperatorRoutes.createLoadingRoutes());
    } catch (IOException exception) {
      // If this node is already running, its directory lock is the more useful error.
      loadReplica(hooks);
      throw exception;
    }
    servers.add(server);
    loadReplica(hooks);
    return server;
  }

  private void loadReplica(NodeHooks hooks) throws IOException {
    Future<?> load =
        threads
            .coreLoop()
            .submit(
                () -> {
                  runner.startReplica();
                  hooks.interceptor().onStart(runner.link);
                  return true;
                });
    GatewayServer.preloadClasses();
    Throwable failure = load.awaitUninterruptibly().cause();
    switch (failure) {
      case null -> {}
      case IOException exception -> throw exception;
      case RuntimeException exception -> throw exception;
      default -> throw new IllegalStateException("cannot load the replica: " + failure, failure);
    }
  }

  private void startMaintenance(VerifierTables tables) {
    threads
        .maintenanceExecutor()
        .scheduleWithFixedDelay(
            runner.diskMonitor::checkFreeSpace,
            DISK_CHECK_INTERVAL_SECONDS,
            DISK_CHECK_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
    threads
        .maintenanceExecutor()
        .scheduleWithFixedDelay(
            () -> tables.registerKeys(runner),
            KEY_REGISTRATION_INTERVAL_SECONDS,
            KEY_REGISTRATION_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
    // Without worker threads, the node has no core to spare for these.
    if (runner.getConfig().workerThreads() > 0) {
      BacklogMonitor backlog = new BacklogMonitor(() -> runner.getStatus().isWritable());
      runner.addListener(backlog);
      threads
          .maintenanceExecutor()
          .scheduleWithFixedDelay(
              () -> {
                if (!backlog.isDeferring()) {
                  tables.enlargeTables();
                }
              },
              0,
              TABLE_ENLARGEMENT_DELAY_MILLIS,
              TimeUnit.MILLISECONDS);
      threads
          .maintenanceExecutor()
          .scheduleWithFixedDelay(
              new RecoveryWarmUp(runner, tables::hasVectorSupport, backlog),
              0,
              RecoveryWarmUp.CHECK_INTERVAL_SECONDS,
              TimeUnit.SECONDS);
    }
    if (runner.getConfig().archive() != null) {
      servers.add(new ArchiveMover(runner));
    }
  }

  private List<Route> createOperatorRoutes(NodeKeys keys, GatewayServer gateway) {
    NodeMetrics metrics =
        new NodeMetrics(
            runner,
            () -> runner.getStore().getMetrics(),
            gateway::getStatistics,
            runner.link::getSentBytesByType);
    metrics.addHeapMetrics(heapMonitor::getOverflowBytes);
    nodeMetrics = metrics;
    IncidentService incidents = new IncidentService(runner, () -> runner.getStore().sync());
    servers.add(incidents);
    TimeSeries series = new TimeSeries(runner);
    threads
        .maintenanceExecutor()
        .scheduleWithFixedDelay(
            series::takeSample,
            TimeSeries.INTERVAL_MILLIS,
            TimeSeries.INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    List<Route> routes = new ArrayList<>(OperatorRoutes.createRoutes(runner, metrics));
    routes.add(ReadinessRoute.createRoute(runner, keys.replicaKeys()));
    routes.addAll(ConsoleRoutes.createRoutes(incidents, series));
    return routes;
  }

  private void startGatewayServer(NodeKeys keys, OperatorServer operatorServer) throws IOException {
    GatewayServer gateway = GatewayServer.start(runner);
    servers.add(gateway);
    gatewayServer = gateway;
    operatorServer.setRoutes(createOperatorRoutes(keys, gateway));
  }

  private void connectPeers(NodeConfig config) throws IOException {
    runner.link.transport.bindListener(config.peerListenAddress());
    LOG.atInfo()
        .addKeyValue("chain_id", runner.getHead().history().getChainId().toHex())
        .addKeyValue("peer_address", config.peerListenAddress())
        .addKeyValue("gateway_address", config.gatewayListenAddress())
        .addKeyValue("operator_address", config.operatorListenAddress())
        .addKeyValue("worker_threads", config.workerThreads())
        .addKeyValue("uptime_ms", ManagementFactory.getRuntimeMXBean().getUptime())
        .log("node started");
  }
}
