package org.zinnia.promises.client;

import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.zinnia.promises.record.Event;

/** Runs blocking calls, and records each exception as a failure. */
final class RequestThreads {
  @FunctionalInterface
  interface Call {
    void executeCall() throws IOException, InterruptedException;
  }

  private final Consumer<Event> recorder;
  private final Set<Thread> threads = ConcurrentHashMap.newKeySet();

  RequestThreads(Consumer<Event> recorder) {
    this.recorder = recorder;
  }

  void startCall(Object description, Call call) {
    Thread thread =
        Thread.ofPlatform()
            .daemon()
            .unstarted(
                () -> {
                  try {
                    call.executeCall();
                  } catch (IOException | InterruptedException | RuntimeException exception) {
                    recorder.accept(new Event.Failure(description + " failed with " + exception));
                  } finally {
                    threads.remove(Thread.currentThread());
                  }
                });
    threads.add(thread);
    thread.start();
  }

  /** Runs {@code kill} until every call has returned. */
  void endCalls(Runnable kill) throws InterruptedException {
    do {
      kill.run();
      Thread.sleep(10);
    } while (!threads.isEmpty());
  }
}
