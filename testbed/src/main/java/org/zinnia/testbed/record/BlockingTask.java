package org.zinnia.testbed.record;

import java.io.IOException;

/** Work that may wait or do I/O. */
@FunctionalInterface
public interface BlockingTask {
  void run() throws IOException, InterruptedException;
}
