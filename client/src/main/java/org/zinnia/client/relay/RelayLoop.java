package org.zinnia.client.relay;

import java.sql.SQLException;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.client.UnavailableException;
import org.zinnia.client.connection.RuntimeCore;
import org.zinnia.client.transport.NettyLoop;

/** Repeats a relay's step on the caller's thread, through outages of the database or the log. */
public final class RelayLoop {
  private static final Logger LOGGER = LoggerFactory.getLogger(RelayLoop.class);
  private static final long RETRY_MILLIS = 1_000;

  public interface Step {
    /** Returns the delay before the next step, in milliseconds. */
    long run() throws SQLException, InterruptedException;
  }

  private final CountDownLatch stopSignal = new CountDownLatch(1);

  /**
   * Returns after {@link #stop}. Throws {@link UnavailableException} if an epoch has two
   * successors.
   *
   * @param reset releases the relay's state, after each failure and at the end
   */
  public void runSteps(
      String name, RuntimeCore runtime, DataSource database, Step step, Runnable reset)
      throws InterruptedException {
    NettyLoop.requireBlockingAllowed(name);
    CountDownLatch endSignal = new CountDownLatch(1);
    StalledSessions.startWatchdog(database, endSignal);
    try {
      for (long delayMillis = 0; !stopSignal.await(delayMillis, TimeUnit.MILLISECONDS); ) {
        String conflict = runtime.findEpochConflict();
        if (conflict != null) {
          throw new UnavailableException(conflict);
        }
        try {
          delayMillis = step.run();
        } catch (SQLException | UnavailableException exception) {
          LOGGER.warn("{} retries in {} ms: {}", name, RETRY_MILLIS, exception.toString());
          reset.run();
          delayMillis = RETRY_MILLIS;
        }
      }
    } finally {
      endSignal.countDown();
      reset.run();
    }
  }

  public void stop() {
    stopSignal.countDown();
  }
}
