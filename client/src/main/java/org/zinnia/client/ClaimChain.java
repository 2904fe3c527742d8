package org.zinnia.client;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.protocol.entry.Claims;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.receipt.Receipt;

/**
 * The claims in a journal: the anchor, which is the last claim known to be finally applied, and the
 * journal's own open claims. Each open claim names the token of the one before it, so the last one
 * applies only if no other journal has claimed since the anchor. Runs on the client's loop.
 */
final class ClaimChain {
  private final ClientJournal journal;
  private final int gatewayId;

  /** They have no sequence numbers, because another journal's rejected claim can take one. */
  private final List<JournalEntry> openClaims = new ArrayList<>();

  private final List<JournalEntry> obsoleteEntries = new ArrayList<>();
  private @Nullable JournalEntry anchor;
  private boolean isAnchorStored;

  ClaimChain(ClientJournal journal, int gatewayId) {
    this.journal = journal;
    this.gatewayId = gatewayId;
    for (JournalEntry entry : journal.listClaims()) {
      if (entry.content().sequence() == JournalEntry.NO_SEQUENCE) {
        openClaims.add(entry);
      } else {
        dropOpenClaims();
        replaceAnchor(entry);
      }
    }
    isAnchorStored = true;
  }

  boolean isEmpty() {
    return anchor == null && openClaims.isEmpty();
  }

  long getSequenceAfterAnchor() {
    return anchor == null ? Claims.FIRST_SEQUENCE : anchor.content().sequence() + 1;
  }

  @Nullable Receipt getAnchorReceipt() {
    return anchor == null ? null : anchor.receipt();
  }

  int getOpenCount() {
    return openClaims.size();
  }

  Operation.Claim getOpenClaim(int index) {
    return getClaim(openClaims.get(index));
  }

  /** Appends a claim with a new token, for the numbers above all that the journal has. */
  Operation.Claim appendClaim(RandomGenerator random, Runnable onDurable) {
    JournalEntry previous = openClaims.isEmpty() ? anchor : openClaims.getLast();
    Operation.Claim claim =
        new Operation.Claim(
            previous == null ? Claims.NO_TOKEN : getClaim(previous).token(),
            random.nextInt(1, Integer.MAX_VALUE),
            journal.getNextSequence());
    openClaims.add(
        JournalEntry.createClaim(
            journal.allocateId(),
            new EntryContent(gatewayId, JournalEntry.NO_SEQUENCE, claim),
            null));
    journal.appendEntry(openClaims.getLast(), onDurable);
    return claim;
  }

  /**
   * The claim of {@code receipt} is finally applied. If there is an open claim, it must be the
   * first one.
   */
  void advanceAnchor(Receipt receipt) {
    long id = openClaims.isEmpty() ? journal.allocateId() : openClaims.removeFirst().id();
    replaceAnchor(JournalEntry.createClaim(id, receipt.content(), receipt));
  }

  void dropAllClaims() {
    dropOpenClaims();
    replaceAnchor(null);
  }

  void dropOpenClaims() {
    obsoleteEntries.addAll(openClaims.reversed());
    openClaims.clear();
  }

  /**
   * Stores the anchor and removes the dropped claims. The journal must be complete: after a crash
   * before that, the next process must find the other journal's claims again.
   */
  void storeChanges() {
    if (anchor != null && !isAnchorStored) {
      journal.appendEntry(anchor, () -> {});
      isAnchorStored = true;
    }
    obsoleteEntries.forEach(entry -> journal.removeEntry(entry.id()));
    obsoleteEntries.clear();
  }

  private void replaceAnchor(@Nullable JournalEntry entry) {
    if (anchor != null) {
      obsoleteEntries.add(anchor);
    }
    anchor = entry;
    isAnchorStored = false;
  }

  private static Operation.Claim getClaim(JournalEntry entry) {
    return (Operation.Claim) entry.content().operation();
  }
}
