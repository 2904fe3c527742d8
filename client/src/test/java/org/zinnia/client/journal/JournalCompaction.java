package org.zinnia.client.journal;

import java.io.IOException;
import java.nio.file.Path;
import java.time.InstantSource;
import org.zinnia.protocol.hash.Digest;

/** Compacts a closed journal, whatever its length. */
public final class JournalCompaction {
  private JournalCompaction() {}

  public static void compactJournal(Path directory, Digest chainId, int gatewayId)
      throws IOException {
    var options =
        new ClientJournal.Options(Retention.DEFAULT, Runnable::run, InstantSource.system());
    try (var journal = new ClientJournal(directory, chainId, gatewayId, options, 0)) {
      journal.removeEntry(journal.allocateId());
    }
  }
}
