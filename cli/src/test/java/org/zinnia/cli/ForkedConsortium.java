package org.zinnia.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.zinnia.cli.base.FileTrees;

/** Banks 2 and 3 of four commit with bank 0, and from copies of their disks with bank 1. */
final class ForkedConsortium {
  private static final List<String> FAULTY_MACHINES = List.of("bank2", "bank3");

  private final TestConsortium banks;
  private final Path directory;

  /** Stops the running chain, at the point where it forks. */
  ForkedConsortium(TestConsortium banks, Path directory) throws IOException {
    this.banks = banks;
    this.directory = directory;
    List.of("bank0", "bank1", "bank2", "bank3").forEach(banks::stopNode);
    for (String machine : FAULTY_MACHINES) {
      FileTrees.copyTree(directory.resolve(machine), directory.resolve("copy-" + machine));
    }
  }

  /** Three of four replicas save entries, and make none final. */
  void runBranch(int honestBank, Runnable commands) throws IOException {
    List<String> machines = List.of("bank" + honestBank, "bank2", "bank3");
    for (String machine : FAULTY_MACHINES) {
      FileTrees.copyTree(directory.resolve("copy-" + machine), directory.resolve(machine));
    }
    for (String machine : machines) {
      banks.startNode(machine);
    }
    TestConsortium.waitUntil(() -> banks.streamSigningNodes(0).count() == 3);
    commands.run();
    // A faulty replica can have supplied a receipt, and only the honest one keeps the branch.
    long height = machines.stream().mapToLong(this::getHeight).max().orElseThrow();
    TestConsortium.waitUntil(() -> getHeight(machines.getFirst()) >= height);
    machines.forEach(banks::stopNode);
  }

  /** Waits until the running branch has {@code entryCount} entries. */
  void waitUntilCommitted(long entryCount) {
    TestConsortium.waitUntil(
        () ->
            banks.streamSigningNodes(0).filter(status -> status.entryCount() == entryCount).count()
                == 3);
  }

  void recoverFromFork() throws IOException {
    banks.startNode("bank0");
    banks.startNode("bank1");
    banks.waitUntilSigning(1, 2);
  }

  private long getHeight(String machine) {
    return banks.getHost(machine).getStore().getCommittedTip().height();
  }
}
