package org.zinnia.testbed.layout;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Finds listen ports for a cluster on this machine. */
public final class PortRanges {
  private static final int FIRST_PORT = 10_000;

  /**
   * From here on the kernel assigns ports to outbound connections, which could take one of ours.
   */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int ATTEMPT_COUNT = 100;

  private PortRanges() {}

  /** The range is random, so that two clusters rarely collide even before either has started. */
  public static int findFreeBasePort(int replicaCount) throws IOException {
    int portCount = replicaCount * ClusterSpecification.PORTS_PER_REPLICA;
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      int basePort = new SplittableRandom().nextInt(FIRST_PORT, FIRST_EPHEMERAL_PORT - portCount);
      if (IntStream.range(basePort, basePort + portCount).allMatch(PortRanges::isFree)) {
        return basePort;
      }
    }
    throw new IOException(
        "found no "
            + portCount
            + " consecutive free ports from "
            + FIRST_PORT
            + " to "
            + FIRST_EPHEMERAL_PORT);
  }

  private static boolean isFree(int port) {
    try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return true;
    } catch (IOException exception) {
      return false;
    }
  }
}
