package org.zinnia.io;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves listen ports for local test clusters. A port is unbound before its node starts and while
 * that is stopped, so processes reserve whole blocks of ports. Each block has a lock port, which
 * its owner keeps bound until it exits.
 */
public final class PortRanges {
  private static final int FIRST_PORT = 10_000;
  private static final int BLOCK_SIZE = 64;

  /**
   * The lock ports follow the blocks, and end below 32,768, where Linux's ephemeral ports start.
   */
  private static final int BLOCK_COUNT = 350;

  private static final int FIRST_LOCK_PORT = FIRST_PORT + BLOCK_COUNT * BLOCK_SIZE;
  private static final int ATTEMPT_COUNT = 1_000;

  /** An unreachable socket would be closed. */
  private static final List<ServerSocket> LOCKS = new ArrayList<>();

  private static int nextPort;
  private static int endPort;

  private PortRanges() {}

  /**
   * Returns the first of {@code portCount} consecutive ports that are free on the loopback address.
   */
  public static synchronized int reservePorts(int portCount) {
    for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++) {
      if (nextPort + portCount <= endPort || lockBlocks(Math.ceilDiv(portCount, BLOCK_SIZE))) {
        int firstPort = nextPort;
        nextPort += portCount;
        if (IntStream.range(firstPort, nextPort).allMatch(PortRanges::isFree)) {
          return firstPort;
        }
      }
    }
    throw new IllegalStateException(
        "found no %d consecutive free ports from %d to %d"
            .formatted(portCount, FIRST_PORT, FIRST_LOCK_PORT - 1));
  }

  /** Returns an address such as "127.0.0.1:10000". */
  public static String reserveAddress() {
    return "127.0.0.1:" + reservePorts(1);
  }

  private static boolean lockBlocks(int blockCount) {
    int firstBlock = ThreadLocalRandom.current().nextInt(BLOCK_COUNT - blockCount + 1);
    try {
      for (int block = firstBlock; block < firstBlock + blockCount; block++) {
        LOCKS.add(bindPort(FIRST_LOCK_PORT + block));
      }
    } catch (IOException exception) {
      return false;
    }
    nextPort = FIRST_PORT + firstBlock * BLOCK_SIZE;
    endPort = nextPort + blockCount * BLOCK_SIZE;
    return true;
  }

  private static boolean isFree(int port) {
    try {
      bindPort(port).close();
      return true;
    } catch (IOException exception) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }
}
