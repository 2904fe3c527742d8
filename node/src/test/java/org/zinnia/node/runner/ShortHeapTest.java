package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.consensus.api.ReplicaListener;
import org.zinnia.consensus.api.ReplicaStatus;
import org.zinnia.ledger.Ledger;
import org.zinnia.ledger.signature.GatewayKeys;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.node.Node;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.crypto.LibraryVerifier;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;

@Timeout(300)
class ShortHeapTest {
  @TempDir Path directory;

  @Test
  void refusesAStateThatCannotFitAndNamesTheHeapForIt() throws IOException {
    try (var cluster = new TestCluster(directory, createNetwork(1_000_000_000))) {
      assertThatThrownBy(() -> cluster.startNode(0, Map.of(), NodeHooks.NONE))
          .isInstanceOf(HeapTooSmallException.class)
          .hasMessageContaining("-Xmx7516m");
    }
  }

  @Test
  void holdsMoreCopiesOfTheStateThanFitTheHeap() throws IOException, InterruptedException {
    assertThat(runInLeastHeap(StateCopier.class)).contains("copy_count=8 root_count=1");
  }

  @Test
  void takesOverFromAnotherReleaseWithAHeapThatAStartRefuses()
      throws IOException, InterruptedException {
    assertThat(runInLeastHeap(Successor.class)).contains("start refused", "successor active");
  }

  @Test
  void failsACopyOfTheStateThatFitsNeitherTheHeapNorTheDisk()
      throws IOException, InterruptedException {
    assertThat(runInLeastHeap(DisklessStateCopier.class)).contains("copy failed");
  }

  @Test
  void refusesWritesWhileItsHeapIsExhaustedAndResumes() throws IOException, InterruptedException {
    assertThat(runInLeastHeap(HeapFiller.class)).contains("node paused", "node resumed");
  }

  /** Returns the output of a process that has ended normally. */
  private String runInLeastHeap(Class<?> program) throws IOException, InterruptedException {
    Path output = directory.resolve("process.out");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx256m",
                "-XX:+ExitOnOutOfMemoryError",
                "-cp",
                System.getProperty("java.class.path"),
                program.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      assertThat(process.waitFor()).as(Files.readString(output)).isZero();
      return Files.readString(output);
    } finally {
      process.destroyForcibly();
    }
  }

  static final class Successor {
    private Successor() {}

    static void main(String[] arguments) throws IOException {
      try (var cluster = new TestCluster(Path.of(arguments[0]), createNetwork(12_000_000))) {
        assertThatThrownBy(() -> cluster.startNode(0, Map.of(), NodeHooks.NONE))
            .isInstanceOf(HeapTooSmallException.class);
        System.out.println("start refused");
        try (Node node = Node.startSuccessor(cluster.readConfig(0), NodeHooks.NONE)) {
          TestNetwork.waitUntil(
              "a checkpoint", () -> node.getHost().getHead().checkpoint() != null);
          System.out.println("successor active");
        }
      }
      System.exit(0);
    }
  }

  /** Holds eight ledgers of 52 MB, each loaded from the chunks of the one before it. */
  static final class StateCopier {
    private StateCopier() {}

    static void main(String[] arguments) {
      Genesis genesis = createNetwork(4_000_000).genesis();
      var verifier = new CertificateVerifier(genesis.computeChainId(), LibraryVerifier.INSTANCE);
      try (var _ = new HeapMonitor(Path.of(arguments[0]), genesis, new VerifierTables(), true)) {
        List<LedgerSnapshot> copies = new ArrayList<>();
        copies.add(Ledger.fromGenesis(genesis, verifier).takeSnapshot());
        while (copies.size() < 8) {
          LedgerSnapshot last = copies.getLast();
          var chunks = IntStream.range(0, last.getChunkCount()).mapToObj(last::getChunk);
          LedgerSnapshot loaded = LedgerSnapshot.fromChanges(List.of(chunks.iterator()));
          copies.add(
              Ledger.fromSnapshot(loaded, verifier, new GatewayKeys(verifier)).takeSnapshot());
        }
        long rootCount = copies.stream().map(LedgerSnapshot::getStateRoot).distinct().count();
        System.out.println("copy_count=" + copies.size() + " root_count=" + rootCount);
      }
    }
  }

  /** No file can be created in a missing directory, as on a full disk. */
  static final class DisklessStateCopier {
    private DisklessStateCopier() {}

    static void main(String[] arguments) {
      assertThatThrownBy(() -> StateCopier.main(new String[] {arguments[0] + "/missing"}))
          .hasMessageContaining("cannot keep balances outside the full heap");
      System.out.println("copy failed");
    }
  }

  /** The arrays stand for the tables of a state that grows until the heap is exhausted. */
  static final class HeapFiller {
    private HeapFiller() {}

    static void main(String[] arguments) throws IOException {
      try (var cluster = new TestCluster(Path.of(arguments[0]), 1)) {
        cluster.startAllNodes();
        cluster.commitTransfer(0, 0);
        ReplicaHost host = cluster.getHost(0);
        var statuses = new ConcurrentLinkedQueue<ReplicaStatus>();
        host.addListener(
            new ReplicaListener() {
              @Override
              public void onStatusChanged(ReplicaStatus status) {
                statuses.add(status);
              }
            });
        List<byte[]> arrays = new ArrayList<>();
        // The collector clears this when the heap is nearly full, and the arrays then grow slowly.
        var marker = new SoftReference<>(new byte[1 << 10]);
        while (marker.get() != null) {
          arrays.add(new byte[64 << 10]);
        }

        TestNetwork.waitUntil(
            "the pause",
            () -> {
              arrays.add(new byte[16 << 10]);
              return statuses.stream()
                  .anyMatch(
                      status ->
                          status.reason().contains("heap is exhausted") && !status.isWritable());
            });
        System.out.println("node paused after array_count=" + arrays.size());
        arrays.clear();
        cluster.waitUntilActive(0);
        cluster.commitTransfer(0, 1);
        System.out.println("node resumed");
      }
      System.exit(0);
    }
  }

  private static TestNetwork createNetwork(int accountCount) {
    TestNetwork network = TestNetwork.generate(1);
    var accounts =
        new Genesis.AccountRange(
            Ids.createAccountId(0, 0), accountCount, Currency.parseCode("EUR"), 1, 0);
    Genesis genesis = network.genesis();
    return new TestNetwork(
        network.banks(),
        new Genesis(genesis.name(), genesis.members(), genesis.gateways(), List.of(accounts)));
  }
}
