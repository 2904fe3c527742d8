package org.zinnia.history.receipt;

import org.zinnia.protocol.entry.Batch;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Outcome;

/** The result of the entry at {@code index} of {@code batch}. */
public record ResultLeaf(Batch batch, int index, Outcome outcome, int leafIndex) {
  /** Returns the encoded {@link EntryContent}. */
  public byte[] copyContent() {
    byte[] content =
        new byte[batch.hasSequence(index) ? EntryContent.LENGTH : EntryContent.PAYMENT_LENGTH];
    batch.copyContent(index, content, 0);
    return content;
  }
}
