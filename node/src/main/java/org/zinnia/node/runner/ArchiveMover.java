package org.zinnia.node.runner;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves old files to the archive. Nothing waits for its thread, because an upload can take a minute
 * to fail, and the store lets no move change a file after it is closed.
 */
public final class ArchiveMover implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArchiveMover.class);
  private static final long INTERVAL_SECONDS = 5;
  private static final long RETRY_DELAY_SECONDS = 30;

  private final ReplicaRunner runner;
  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(
          1,
          new DefaultThreadFactory("zinnia-archive", true, Thread.MIN_PRIORITY),
          new ThreadPoolExecutor.DiscardPolicy());

  private boolean isChecked;

  public ArchiveMover(ReplicaRunner runner) {
    this.runner = runner;
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    executor.schedule(this::moveFiles, INTERVAL_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    executor.shutdown();
  }

  private void moveFiles() {
    long delaySeconds = INTERVAL_SECONDS;
    try {
      // The first segment can be due only hours after a wrong setting.
      if (!isChecked) {
        runner.getStore().checkObjectStore();
        isChecked = true;
      }
      runner.getStore().archiveSegments(runner.getConfig().retainedSegmentCount());
    } catch (IOException | RuntimeException exception) {
      LOG.atWarn().addKeyValue("reason", exception).log("cannot move segments to the archive");
      delaySeconds = RETRY_DELAY_SECONDS;
    }
    executor.schedule(this::moveFiles, delaySeconds, TimeUnit.SECONDS);
  }
}
