package org.zinnia.testbed.replica;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.lang.management.ManagementFactory;
import java.nio.channels.ClosedByInterruptException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.zinnia.node.LibraryPreloader;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.upgrade.ChildProcess;
import org.zinnia.node.upgrade.NodeSupervisor;
import org.zinnia.node.upgrade.ParentConnection;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.record.BlockingTask;
import org.zinnia.testbed.record.StatusSample;
import org.zinnia.testbed.record.UsageSampler;
import org.zinnia.testbed.wan.NetworkState;

/**
 * The main class of a test replica. The arguments are the cluster directory, the replica number and
 * the {@link Role}. Unless it is detached, the process reads one {@link ControlMessage} before it
 * starts, and exits at the end of its standard input, which is also how it dies with its parent.
 */
public final class ReplicaMain implements NodeSupervisor.Program {
  public enum Role {
    HONEST,
    MALICIOUS,
    DETACHED
  }

  /** A fourth argument, which marks the process of a staged release. */
  private static final String CHILD_ARGUMENT = "child";

  private final ClusterDirectory cluster;
  private final int replica;
  private final Role role;
  private final @Nullable ParentConnection parent;
  private final BufferedReader controlInput =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
  private final List<Thread> samplers = new ArrayList<>();
  private ControlMessage lastMessage;

  /** Applies a message to the node, in this process or in its successor. */
  private Consumer<ControlMessage> messageHandler = _ -> {};

  private ReplicaMain(String[] arguments) {
    cluster = new ClusterDirectory(Path.of(arguments[0]));
    replica = Integer.parseInt(arguments[1]);
    role = Role.valueOf(arguments[2]);
    parent = arguments.length > 3 ? ParentConnection.openConnection() : null;
    lastMessage = ControlMessage.create(NetworkState.INITIAL, replica, null);
  }

  public static void main(String[] arguments) {
    LibraryPreloader.startForNode();
    runOrHalt(new ReplicaMain(arguments)::runReplica);
  }

  private void runReplica() throws IOException, InterruptedException {
    if (parent == null) {
      cluster.getProcessFile(replica).lockForThisProcess();
    } else {
      parent.waitForStart(/* hasSpareCores= */ true, () -> {});
    }
    if (role != Role.DETACHED) {
      lastMessage = readControlMessage();
    }
    Path configFile = cluster.getConfigFile(replica);
    NodeSupervisor supervisor = new NodeSupervisor(NodeConfig.read(configFile), configFile, this);
    supervisor.startNode();
    Runtime.getRuntime().addShutdownHook(new Thread(supervisor::close));
    if (role != Role.DETACHED) {
      startThread("control-input", this::applyMessages);
    }
    System.exit(supervisor.superviseNode());
  }

  @Override
  public synchronized Node startNode() throws IOException {
    int bank = cluster.readSpecification().shape().getBank(replica);
    NodeConfig config = NodeConfig.read(cluster.getConfigFile(replica));
    EmulatedNetwork network =
        new EmulatedNetwork(
            cluster.readSpecification(), replica, lastMessage, role != Role.DETACHED);
    AdversaryInterceptor adversary =
        role == Role.MALICIOUS
            ? new AdversaryInterceptor(
                KeyFiles.read(config.replicaKeyFiles().getFirst()),
                new TestKeys(cluster.readSpecification().keySeed())
                    .deriveKey(TestKeys.Role.ADMIN, bank),
                config.replica(),
                cluster.getHiddenReceiptFile())
            : null;
    SyncDelay syncDelay = new SyncDelay();
    Node node =
        Node.start(
            config,
            new NodeHooks(
                network,
                network.addOneWayPartitions(
                    adversary == null ? MessageInterceptor.NONE : adversary),
                adversary != null,
                syncDelay::awaitDelay));
    long upgradeFlag = parent == null ? 0 : StatusSample.UPGRADE_FLAG;
    StatusSampler sampler =
        new StatusSampler(
            node.getHost(),
            () -> upgradeFlag | (adversary == null ? 0 : adversary.getAttackFlags()),
            cluster.getRecords().getStatusFile(replica));
    samplers.add(startThread("status-sampler", sampler::runForever));
    BlockTracer tracer = new BlockTracer(cluster.readSpecification().shape());
    node.getHost().addListener(tracer);
    samplers.add(
        startThread(
            "block-tracer", () -> tracer.writeTraces(cluster.getRecords().getTraceFile(replica))));
    MetricsSampler metrics = new MetricsSampler(node, cluster.getRecords().getMetricsFile(replica));
    samplers.add(startThread("metrics-sampler", metrics::runForever));
    samplers.add(startThread("usage-sampler", () -> sampleUsage(network)));
    messageHandler =
        message -> {
          network.setConditions(message);
          syncDelay.setDelayMillis(message.syncDelayMillis());
          if (adversary != null && message.attack() != null) {
            adversary.executeCommand(message.attack());
          }
          if (!message.nextLeaders().isEmpty() && !message.nextLeaders().contains(bank)) {
            LeadHandover handover = new LeadHandover(node.getHost(), message.nextLeaders());
            Thread.ofVirtual().start(() -> runOrHalt(handover::declineUntilReplaced));
          }
        };
    if (role != Role.DETACHED) {
      applyMessage(lastMessage);
    }
    return node;
  }

  @Override
  public List<String> createChildCommand(Path directory) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    // The ahead-of-time cache is valid only for this release's jars.
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(option -> !option.startsWith("-XX:AOTCache="))
        .forEach(command::add);
    Collections.addAll(command, "-Dzinnia.home=" + directory, "-cp", directory + "/lib/*");
    Collections.addAll(command, ReplicaMain.class.getName(), cluster.directory().toString());
    Collections.addAll(command, Integer.toString(replica), role.name(), CHILD_ARGUMENT);
    return command;
  }

  @Override
  public synchronized void onHandover(ChildProcess successor) {
    samplers.forEach(Thread::interrupt);
    samplers.clear();
    messageHandler = message -> successor.sendLine(message.formatLine().strip());
    applyMessage(lastMessage);
  }

  private void applyMessages() throws IOException, InterruptedException {
    while (true) {
      applyMessage(readControlMessage());
    }
  }

  private synchronized void applyMessage(ControlMessage message) {
    lastMessage = message;
    messageHandler.accept(message);
  }

  private static Thread startThread(String name, BlockingTask task) {
    return Thread.ofPlatform().name(name).start(() -> runOrHalt(task));
  }

  private void sampleUsage(EmulatedNetwork network) throws IOException, InterruptedException {
    new UsageSampler(
            cluster.getRecords().getUsageFile(replica),
            network::getSentBytes,
            UplinkMeter.findInterface(cluster.readSpecification(), replica))
        .runSampling();
  }

  /**
   * Halts at the end of the input: a shutdown hook that hangs must not leave the process behind.
   */
  private ControlMessage readControlMessage() throws IOException, InterruptedException {
    String line = parent == null ? controlInput.readLine() : parent.takeLine();
    if (line == null) {
      Runtime.getRuntime().halt(0);
    }
    return ControlMessage.parseLine(Objects.requireNonNull(line));
  }

  private static void runOrHalt(BlockingTask task) {
    try {
      task.run();
    } catch (InterruptedException | ClosedByInterruptException _) {
      // A sampler ends at the handover.
    } catch (IOException | RuntimeException exception) {
      LoggerFactory.getLogger(ReplicaMain.class).error("the replica process failed", exception);
      Runtime.getRuntime().halt(1);
    }
  }
}
