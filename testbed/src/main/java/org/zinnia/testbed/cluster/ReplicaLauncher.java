package org.zinnia.testbed.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.testbed.layout.ClusterDirectory;
import org.zinnia.testbed.layout.ClusterSpecification;
import org.zinnia.testbed.record.ProcessUsage;
import org.zinnia.testbed.replica.ReplicaMain;

/**
 * Starts replica JVMs. A replica that is alone on its machine has the options of {@code zinnia node
 * start}. Several share the machine's memory and cores.
 */
public record ReplicaLauncher(ClusterDirectory cluster, ClusterSpecification specification) {
  /** Options separated by spaces. They come last, so they replace the defaults. */
  private static final String OPTIONS_VARIABLE = "ZINNIA_REPLICA_JAVA_OPTS";

  /** The JVM refuses to start if two options of a group disagree: heap sizes, and collectors. */
  private static final List<Pattern> DEPENDENT_OPTIONS =
      List.of(
          Pattern.compile("-Xm[sx].*|-XX:(Max|Initial|Min)HeapSize=.*"),
          Pattern.compile("-XX:\\+Use[A-Za-z0-9]+GC"));

  private static final String VECTOR_MODULE_OPTION = "--add-modules=jdk.incubator.vector";
  private static final long MEBIBYTE = 1 << 20;

  /**
   * Gives the collector, the compiler and fsync precedence over a replica's other threads, and
   * those over background work. No nice value is negative, so this needs no privilege.
   */
  private static final List<String> PRIORITY_OPTIONS =
      List.of(
          "-XX:ThreadPriorityPolicy=1",
          "-XX:JavaPriority10_To_OSPriority=0",
          "-XX:JavaPriority9_To_OSPriority=0",
          "-XX:JavaPriority5_To_OSPriority=4",
          "-XX:CompilerThreadPriority=0",
          "-XX:JavaPriority1_To_OSPriority=12");

  /** Less inlining halves the compilation time at the same speed; see journal/jvm-options.md. */
  private static final List<String> OPTIMIZING_OPTIONS =
      List.of(
          VECTOR_MODULE_OPTION,
          "-XX:+AlwaysPreTouch",
          "-XX:MaxInlineLevel=6",
          "-XX:InlineSmallCode=700",
          "-XX:FreqInlineSize=100");

  public Process startProcess(int replica, ReplicaMain.Role role) throws IOException {
    InvalidDataException.require(
        specification.shape().historyBytes() == 0
            || replica >= specification.shape().replicaCount()
            || Files.exists(cluster.getHistoryMarker(replica)),
        "replica %d lacks the generated history; create the cluster with 'cluster init --host'",
        replica);
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("-XX:ErrorFile=" + cluster.getLogFile(replica) + ".crash");
    command.addAll(createJavaOptions(replica, System.getenv().getOrDefault(OPTIONS_VARIABLE, "")));
    command.addAll(
        List.of(
            "-cp",
            System.getProperty("java.class.path"),
            ReplicaMain.class.getName(),
            cluster.directory().toString(),
            Integer.toString(replica),
            role.name()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(cluster.getLogFile(replica).toFile()))
        .start();
  }

  private List<String> createJavaOptions(int replica, String userOptions) {
    int colocatedCount = specification.countColocatedReplicas(replica);
    List<String> defaults = new ArrayList<>();
    if (colocatedCount == 1) {
      defaults.addAll(readLauncherOptions("ZINNIA_NODE_JAVA_OPTIONS"));
    } else {
      defaults.addAll(readLauncherOptions("ZINNIA_PLAIN_JAVA_OPTIONS"));
      defaults.addAll(createSizingOptions(colocatedCount));
    }
    return mergeOptions(defaults, userOptions);
  }

  /** Appends {@code userOptions}, and omits each default that could contradict one of them. */
  static List<String> mergeOptions(List<String> defaults, String userOptions) {
    List<String> additions =
        Arrays.stream(userOptions.split("\\s+")).filter(option -> !option.isEmpty()).toList();
    List<String> options = new ArrayList<>(defaults);
    for (Pattern group : DEPENDENT_OPTIONS) {
      if (additions.stream().anyMatch(group.asMatchPredicate())) {
        options.removeIf(group.asMatchPredicate());
      }
    }
    options.addAll(additions);
    return options;
  }

  /** Returns the options that bin/zinnia-testbed has exported, or a minimal set in a unit test. */
  private static List<String> readLauncherOptions(String variableName) {
    String options = System.getenv(variableName);
    return options == null
        ? List.of("--enable-native-access=ALL-UNNAMED", "--sun-misc-unsafe-memory-access=allow")
        : options.lines().toList();
  }

  private List<String> createSizingOptions(int colocatedCount) {
    long memoryShare = ProcessUsage.getMachineMemoryBytes() / 2 / colocatedCount / MEBIBYTE;
    long heapMebibytes =
        Math.min(memoryShare, 768 + 52L * specification.shape().accountCount() / MEBIBYTE);
    List<String> options =
        new ArrayList<>(
            List.of(
                "-Xmx" + heapMebibytes + "m",
                "-Xms" + heapMebibytes + "m",
                "-XX:NewRatio=3",
                "-XX:+UseParallelGC",
                "-XX:-UseAdaptiveSizePolicy",
                "-XX:MaxTenuringThreshold=1",
                "-XX:MetaspaceSize=128m",
                "-XX:+UseTransparentHugePages",
                "-XX:ActiveProcessorCount=2"));
    options.addAll(PRIORITY_OPTIONS);
    // The optimizing compiler costs each replica about 10 s of CPU, which a small machine lacks.
    boolean isOversubscribed = colocatedCount >= 2 * Runtime.getRuntime().availableProcessors();
    options.addAll(isOversubscribed ? List.of("-XX:TieredStopAtLevel=1") : OPTIMIZING_OPTIONS);
    return options;
  }
}
