package org.zinnia.client.journal;

import java.util.BitSet;

/**
 * The sequence numbers of a journal's own final submissions within a range. The tables have no
 * index by number, so {@link ClientJournal#readSubmittedSequences} reads them all.
 */
public final class SubmittedSequences {
  private final long startSequence;
  private final long endSequence;
  private final BitSet submitted = new BitSet();
  private final BitSet cancelRequests = new BitSet();

  SubmittedSequences(long startSequence, long endSequence) {
    this.startSequence = startSequence;
    this.endSequence = endSequence;
  }

  public boolean hasSubmission(long sequence) {
    return submitted.get(computeIndex(sequence));
  }

  public boolean hasCancelRequest(long sequence) {
    return cancelRequests.get(computeIndex(sequence));
  }

  void addEntry(JournalEntry entry) {
    long sequence = entry.content().sequence();
    if (sequence >= startSequence && sequence < endSequence && entry.importedOutcome() == null) {
      submitted.set(computeIndex(sequence));
      if (entry.isCancelRequested()) {
        cancelRequests.set(computeIndex(sequence));
      }
    }
  }

  private int computeIndex(long sequence) {
    return Math.toIntExact(endSequence - 1 - sequence);
  }
}
