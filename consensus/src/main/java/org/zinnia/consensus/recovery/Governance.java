package org.zinnia.consensus.recovery;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Waiver;

/** The verified committee changes and waiver of the current epoch. */
public final class Governance {
  private static final String CHANGES_DOCUMENT = "committee-changes";
  private static final String WAIVER_DOCUMENT = "waiver";

  private final ReplicaContext context;
  private final Runnable onDocumentAdded;
  private List<CommitteeChange> changes;
  private @Nullable Waiver waiver;

  public Governance(ReplicaContext context, Runnable onDocumentAdded) {
    this.context = context;
    this.onDocumentAdded = onDocumentAdded;
    changes =
        Objects.requireNonNullElse(
            context.loadDocument(
                CHANGES_DOCUMENT,
                reader ->
                    reader.readList(
                        "changes", EpochRecord.MAXIMUM_CHANGE_COUNT, CommitteeChange::read)),
            List.of());
    waiver = context.loadDocument(WAIVER_DOCUMENT, Waiver::read);
    dropClosedDocuments();
  }

  /** Drops the documents of closed epochs. */
  public void dropClosedDocuments() {
    changes = changes.stream().filter(change -> change.epoch() == context.getEpoch()).toList();
    waiver = waiver != null && waiver.epoch() == context.getEpoch() ? waiver : null;
  }

  /** Returns the changes in ascending order of number. */
  public List<CommitteeChange> getChanges() {
    return changes;
  }

  public @Nullable CommitteeChange getHighestChange() {
    return changes.isEmpty() ? null : changes.getLast();
  }

  public @Nullable Waiver getWaiver() {
    return waiver;
  }

  public ClosingRule createClosingRule(BankSet provenSeats) {
    return new ClosingRule(context.getCommittee(), provenSeats, changes, waiver);
  }

  /** Returns whether a held change gives {@code replicaKey} a seat. */
  public boolean isPendingKey(PublicKey replicaKey) {
    return changes.stream()
        .flatMap(change -> change.seats().stream())
        .anyMatch(
            seat ->
                seat.occupant() != null
                    && seat.occupant().identity().replicaKey().equals(replicaKey));
  }

  /** Verifies, stores and gossips a change, unless it is already held. */
  public void addChange(CommitteeChange change) {
    if (changes.contains(change)) {
      return;
    }
    requireCurrentEpoch("committee change", change.epoch());
    change.verify(context.getHistory());
    if (changes.stream()
        .anyMatch(
            held -> held.number() == change.number() && held.seats().equals(change.seats()))) {
      return;
    }
    InvalidDataException.require(
        changes.size() < EpochRecord.MAXIMUM_CHANGE_COUNT,
        "epoch %d already has %d committee changes",
        change.epoch(),
        changes.size());
    changes =
        Stream.concat(changes.stream(), Stream.of(change))
            .sorted(Comparator.comparingInt(CommitteeChange::number))
            .toList();
    context.saveDocument(CHANGES_DOCUMENT, writer -> writer.writeList(changes));
    context.getPeers().broadcast(new GossipMessage.CommitteeChangeMessage(change));
    onDocumentAdded.run();
  }

  /** Verifies, stores and gossips a waiver, unless it is already held. */
  public void addWaiver(Waiver newWaiver) {
    requireCurrentEpoch("waiver", newWaiver.epoch());
    if (waiver != null) {
      InvalidDataException.require(
          waiver.seats().equals(newWaiver.seats()),
          "epoch %d already has a waiver for seats %s",
          waiver.epoch(),
          waiver.seats());
      return;
    }
    newWaiver.verify(context.getHistory());
    waiver = newWaiver;
    context.saveDocument(WAIVER_DOCUMENT, newWaiver);
    context.getPeers().broadcast(new GossipMessage.WaiverMessage(newWaiver));
    onDocumentAdded.run();
  }

  private void requireCurrentEpoch(String documentName, int epoch) {
    InvalidDataException.require(
        epoch == context.getEpoch(),
        "the %s is for epoch %d, but the current epoch is %d",
        documentName,
        epoch,
        context.getEpoch());
  }
}
