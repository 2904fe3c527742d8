package org.zinnia.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.zinnia.node.hook.NodeHooks;

/**
 * Replicas 2 and 3 of four fork the chain: each commits with replica 0, and then from a copy of its
 * disk with replica 1.
 */
public record DiskCopyFork(TestCluster cluster, Path directory) {

  public void startFirstBranch() throws IOException {
    cluster.startAllNodes();
    TestNetwork.waitUntil(
        "a checkpoint",
        () ->
            IntStream.range(0, 4)
                .allMatch(index -> cluster.getHost(index).getHead().checkpoint() != null));
    List.of(0, 1, 2, 3).forEach(cluster::stopNode);
    for (int index : List.of(2, 3)) {
      copyDirectory(directory.resolve("node" + index), directory.resolve("copy" + index));
    }
    startNodes(0, 2, 3);
  }

  public void stopFirstBranch() {
    List.of(0, 2, 3).forEach(cluster::stopNode);
  }

  public void startSecondBranch() throws IOException {
    for (int index : List.of(2, 3)) {
      Files.move(directory.resolve("node" + index), directory.resolve("used" + index));
      Files.move(directory.resolve("copy" + index), directory.resolve("node" + index));
    }
    startNodes(1, 2, 3);
  }

  public void revealFirstBranch() throws IOException {
    startNodes(0);
  }

  private void startNodes(int... indexes) throws IOException {
    for (int index : indexes) {
      cluster.startNode(index, Map.of(), NodeHooks.NONE);
    }
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(
            path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }
}
