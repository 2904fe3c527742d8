package org.zinnia.client.journal;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/**
 * The durable state of one gateway's submissions. One thread writes whatever has accumulated and
 * syncs it once. Thread-safe.
 */
public final class ClientJournal implements AutoCloseable {
  private static final long COMPACTION_SLACK_BYTES = 16 << 20;

  private record Write(JournalEntry entry, Runnable onDurable) {}

  private final NavigableMap<Long, JournalEntry> bySequence = new TreeMap<>();
  private final Map<String, JournalEntry> byKey = new HashMap<>();
  private final Queue<Write> writes = new ArrayDeque<>();
  private final CompletableFuture<Exception> failure = new CompletableFuture<>();
  private final Retention retention;
  private final long slackBytes;
  private final JournalFile file;
  private final long nextSequence;
  private final Thread writer;
  private boolean isClosed;

  ClientJournal(Path directory, Digest chainId, int gatewayId, Retention retention, long slackBytes)
      throws IOException {
    this.retention = retention;
    this.slackBytes = slackBytes;
    file = JournalFile.open(directory, chainId, gatewayId, this::indexEntry);
    nextSequence = file.getNextSequence();
    writer = Thread.ofPlatform().name("zinnia-client-journal").daemon().start(this::runWriter);
  }

  public static ClientJournal open(
      Path directory, Digest chainId, int gatewayId, Retention retention) {
    try {
      return new ClientJournal(directory, chainId, gatewayId, retention, COMPACTION_SLACK_BYTES);
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot open the journal in " + directory + ": " + exception.getMessage(), exception);
    } catch (InvalidDataException exception) {
      throw new InvalidDataException(
          "cannot use the journal in " + directory + ": " + exception.getMessage());
    }
  }

  /**
   * Returns the lowest sequence number above all that were stored before this journal was opened.
   */
  public long getNextSequence() {
    return nextSequence;
  }

  /** Completes if a write fails. No later entry becomes durable. */
  public CompletableFuture<Exception> getFailure() {
    return failure;
  }

  public synchronized @Nullable JournalEntry findEntry(String idempotencyKey) {
    return byKey.get(idempotencyKey);
  }

  public synchronized @Nullable JournalEntry findEntry(long sequence) {
    return bySequence.get(sequence);
  }

  public synchronized List<JournalEntry> listOpenEntries() {
    return bySequence.values().stream().filter(entry -> !entry.isFinal()).toList();
  }

  /**
   * Runs {@code onDurable} on the writer thread after the sync, or never after a failure or close.
   */
  public synchronized void appendEntry(JournalEntry entry, Runnable onDurable) {
    if (!isClosed) {
      indexEntry(entry);
      writes.add(new Write(entry, onDurable));
      notifyAll();
    }
  }

  /** Waits for the earlier entries to be written, and releases the lock. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(writer);
  }

  private synchronized void indexEntry(JournalEntry entry) {
    bySequence.put(entry.content().sequence(), entry);
    if (entry.idempotencyKey() != null) {
      byKey.put(entry.idempotencyKey(), entry);
    }
  }

  private void runWriter() {
    try (JournalFile _ = file) {
      for (List<Write> group = takeWrites(); !group.isEmpty(); group = takeWrites()) {
        file.appendAndSync(group.stream().map(Write::entry).toList());
        group.forEach(write -> write.onDurable.run());
        if (file.needsCompaction(slackBytes)) {
          file.replaceEntries(removeExpiredEntries());
        }
      }
    } catch (IOException | InterruptedException | RuntimeException exception) {
      failure.complete(exception);
    }
  }

  /** Returns no writes only after {@link #close}. */
  private synchronized List<Write> takeWrites() throws InterruptedException {
    while (writes.isEmpty() && !isClosed) {
      wait();
    }
    List<Write> group = new ArrayList<>();
    while (!writes.isEmpty() && group.size() < JournalFile.MAXIMUM_FRAME_ENTRY_COUNT) {
      group.add(writes.remove());
    }
    return group;
  }

  /** Returns the remaining entries. */
  private synchronized List<JournalEntry> removeExpiredEntries() {
    long expiryMillis = System.currentTimeMillis() - retention.duration().toMillis();
    Iterator<JournalEntry> oldestFirst = bySequence.values().iterator();
    for (int count = bySequence.size() - retention.entryCount(); count > 0; count--) {
      JournalEntry entry = oldestFirst.next();
      if (entry.isFinal() && entry.finalMillis() <= expiryMillis) {
        oldestFirst.remove();
        byKey.remove(entry.idempotencyKey(), entry);
      }
    }
    return List.copyOf(bySequence.values());
  }
}
