package org.zinnia.storage.archive;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/**
 * Repeats a call that gets no answer. A backup or an audit makes thousands of calls, and one
 * timeout would otherwise discard its work.
 */
record RetryingObjectStore(ObjectStore store) implements ObjectStore {
  private static final int MAXIMUM_ATTEMPT_COUNT = 6;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  @FunctionalInterface
  private interface Call {
    String sendRequest() throws IOException;
  }

  @Override
  public void putObject(String name, Content content) throws IOException {
    repeatCall(
        () -> {
          store.putObject(name, content);
          return NEWEST_VERSION;
        });
  }

  @Override
  public String readRange(String name, String version, long offset, byte[] bytes)
      throws IOException {
    return repeatCall(() -> store.readRange(name, version, offset, bytes));
  }

  @Override
  public String toString() {
    return store.toString();
  }

  private static String repeatCall(Call call) throws IOException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return call.sendRequest();
      } catch (IOException exception) {
        if (exception instanceof MissingObjectException || attemptCount == MAXIMUM_ATTEMPT_COUNT) {
          throw exception;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
