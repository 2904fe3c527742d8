package org.zinnia.testbed.replica;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Objects;
import org.slf4j.LoggerFactory;
import org.zinnia.node.LibraryPreloader;
import org.zinnia.node.Node;
import org.zinnia.node.config.NodeConfig;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.document.KeyFiles;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.TestKeys;
import org.zinnia.testbed.record.BlockingTask;
import org.zinnia.testbed.record.UsageSampler;
import org.zinnia.testbed.wan.NetworkState;

/**
 * The main class of a test replica. The arguments are the cluster directory, the replica number and
 * the {@link Role}. Unless it is detached, the process reads one {@link ControlMessage} before it
 * starts, and exits at the end of its standard input, which is also how it dies with its parent.
 */
public final class ReplicaMain {
  public enum Role {
    HONEST,
    MALICIOUS,
    DETACHED
  }

  private final ClusterDirectory cluster;
  private final int replica;
  private final BufferedReader controlInput =
      new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));

  private ReplicaMain(ClusterDirectory cluster, int replica) {
    this.cluster = cluster;
    this.replica = replica;
  }

  public static void main(String[] arguments) {
    LibraryPreloader.startForNode();
    ReplicaMain process =
        new ReplicaMain(
            new ClusterDirectory(Path.of(arguments[0])), Integer.parseInt(arguments[1]));
    runOrHalt(() -> process.runReplica(Role.valueOf(arguments[2])));
  }

  private void runReplica(Role role) throws IOException, InterruptedException {
    cluster.getProcessFile(replica).lockForThisProcess();
    int bank = cluster.readSpecification().shape().getBank(replica);
    ControlMessage first =
        role == Role.DETACHED
            ? ControlMessage.create(NetworkState.INITIAL, replica, null)
            : readControlMessage();
    NodeConfig config = NodeConfig.read(cluster.getConfigFile(replica));
    EmulatedNetwork network =
        new EmulatedNetwork(cluster.readSpecification(), replica, first, role != Role.DETACHED);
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
    Runtime.getRuntime().addShutdownHook(new Thread(node::close));
    StatusSampler sampler =
        new StatusSampler(
            node.getHost(),
            adversary == null ? () -> 0 : adversary::getAttackFlags,
            cluster.getRecords().getStatusFile(replica));
    Thread.ofPlatform().name("status-sampler").start(() -> runOrHalt(sampler::runForever));
    Thread.ofPlatform().name("usage-sampler").start(() -> runOrHalt(() -> sampleUsage(network)));
    for (ControlMessage message = first; role != Role.DETACHED; message = readControlMessage()) {
      network.setConditions(message);
      syncDelay.setDelayMillis(message.syncDelayMillis());
      if (adversary != null && message.attack() != null) {
        adversary.executeCommand(message.attack());
      }
      if (!message.nextLeaders().isEmpty() && !message.nextLeaders().contains(bank)) {
        LeadHandover handover = new LeadHandover(node.getHost(), message.nextLeaders());
        Thread.ofVirtual().start(() -> runOrHalt(handover::declineUntilReplaced));
      }
    }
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
  private ControlMessage readControlMessage() throws IOException {
    String line = controlInput.readLine();
    if (line == null) {
      Runtime.getRuntime().halt(0);
    }
    return ControlMessage.parseLine(Objects.requireNonNull(line));
  }

  private static void runOrHalt(BlockingTask task) {
    try {
      task.run();
    } catch (IOException | InterruptedException | RuntimeException exception) {
      LoggerFactory.getLogger(ReplicaMain.class).error("the replica process failed", exception);
      Runtime.getRuntime().halt(1);
    }
  }
}
