package org.zinnia.promises.client;

import java.io.BufferedWriter;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.promises.record.Event;
import org.zinnia.promises.record.Line;

/** A {@link LibraryHost} as a child process. */
public final class LibraryClient implements Client {
  private final Identities identities;
  private final Consumer<Event> recorder;
  private volatile @Nullable Child child;

  private record Child(
      Process process, BlockingQueue<Event> requests, Thread writer, Thread reader) {}

  public LibraryClient(Identities identities, Consumer<Event> recorder) {
    this.identities = identities;
    this.recorder = recorder;
  }

  @Override
  public String getName() {
    return "library-" + identities.gatewayIndex();
  }

  @Override
  public boolean supportsAction(Event.Action action, int bank) {
    return true;
  }

  @Override
  public void sendRequest(Event.Request request) {
    Child current = child;
    if (current != null) {
      current.requests.add(request);
    }
  }

  @Override
  public void startProcess() throws IOException {
    Process process =
        JavaProcesses.startProcess(
            identities,
            LibraryHost.class,
            List.of(
                identities.cluster().directory().toString(),
                Integer.toString(identities.gatewayIndex())));
    BlockingQueue<Event> requests = new LinkedBlockingQueue<>();
    Child started =
        new Child(
            process,
            requests,
            Thread.ofPlatform().daemon().unstarted(() -> writeRequests(process, requests)),
            Thread.ofPlatform().daemon().unstarted(() -> readResponses(process)));
    child = started;
    started.writer.start();
    started.reader.start();
  }

  @Override
  public void killProcess() throws InterruptedException {
    Child current = child;
    child = null;
    if (current != null) {
      // Process.destroyForcibly() would also discard the responses in the pipe.
      current.process.toHandle().destroyForcibly();
      current.writer.interrupt();
      current.reader.join();
    }
  }

  /** {@code signal} is STOP or CONT. */
  public void sendSignal(String signal) throws IOException, InterruptedException {
    Child current = child;
    if (current != null) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + current.process.pid())
          .start()
          .waitFor();
    }
  }

  private static void writeRequests(Process process, BlockingQueue<Event> requests) {
    try (BufferedWriter output = process.outputWriter()) {
      while (true) {
        output.write(new Line(requests.take()).formatJson() + "\n");
        if (requests.isEmpty()) {
          output.flush();
        }
      }
    } catch (IOException | InterruptedException _) {
      // The process has ended, which readResponses reports.
    }
  }

  private void readResponses(Process process) {
    // A kill can truncate the last line, so the host ends each complete one with a semicolon.
    process
        .inputReader()
        .lines()
        .filter(line -> line.endsWith("};"))
        .forEach(
            line -> recorder.accept(Line.parseJson(line.substring(0, line.length() - 1)).event()));
    if (child != null) {
      recorder.accept(new Event.Failure(getName() + " has exited without being killed"));
    }
  }
}
