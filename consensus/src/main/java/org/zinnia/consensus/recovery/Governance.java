package org.zinnia.consensus.recovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.committee.Thresholds;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.ClosingRule;
import org.zinnia.protocol.epoch.CommitteeChange;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.Waiver;
import org.zinnia.protocol.hash.Digest;

/**
 * The verified committee changes and waivers of the current epoch.
 *
 * <p>The limits that span several documents apply only to a submission. A document that a peer
 * holds is always accepted, or the sides of a partition would reject each other's reports for good.
 * {@link ReportPool} then limits the fresh seats' reports.
 */
public final class Governance {
  private static final int MAXIMUM_WAIVER_COUNT = 16;
  private static final StoredDocument<List<CommitteeChange>> CHANGES_DOCUMENT =
      StoredDocument.ofList(
          "committee-changes", EpochRecord.MAXIMUM_CHANGE_COUNT, CommitteeChange::read);
  private static final StoredDocument<List<Waiver>> WAIVERS_DOCUMENT =
      StoredDocument.ofList("waivers", MAXIMUM_WAIVER_COUNT, Waiver::read);

  /** The one waiver that an earlier version stored. */
  private static final StoredDocument<Waiver> SINGLE_WAIVER_DOCUMENT =
      StoredDocument.of("waiver", Waiver::read);

  private final ReplicaContext context;
  private final Runnable onDocumentAdded;
  private List<CommitteeChange> changes;
  private List<Waiver> waivers;
  private long fingerprint;

  public Governance(ReplicaContext context, Runnable onDocumentAdded) {
    this.context = context;
    this.onDocumentAdded = onDocumentAdded;
    changes = Objects.requireNonNullElse(CHANGES_DOCUMENT.loadValue(context.getStore()), List.of());
    waivers =
        Objects.requireNonNullElseGet(
            WAIVERS_DOCUMENT.loadValue(context.getStore()),
            () -> Stream.ofNullable(SINGLE_WAIVER_DOCUMENT.loadValue(context.getStore())).toList());
    dropClosedDocuments();
  }

  /** Drops the documents of closed epochs. */
  public void dropClosedDocuments() {
    changes = changes.stream().filter(change -> change.epoch() == context.getEpoch()).toList();
    waivers = waivers.stream().filter(waiver -> waiver.epoch() == context.getEpoch()).toList();
    updateFingerprint();
  }

  /** Returns the changes in ascending order of number. */
  public List<CommitteeChange> getChanges() {
    return changes;
  }

  public @Nullable CommitteeChange getHighestChange() {
    return changes.isEmpty() ? null : changes.getLast();
  }

  public List<Waiver> getWaivers() {
    return waivers;
  }

  /** Returns a value that two replicas share if they hold documents with the same content. */
  public long getFingerprint() {
    return fingerprint;
  }

  public ClosingRule createClosingRule(BankSet provenSeats) {
    return ClosingRule.forReplica(context.getCommittee(), provenSeats, changes, waivers);
  }

  /**
   * Returns the keys with which a replica of {@code bank} may sign the epoch change. If the changes
   * have too many fresh seats, those of the higher numbers sign.
   */
  public List<PublicKey> listSigningKeys(int bank) {
    Committee committee = context.getCommittee();
    List<CommitteeChange> counted = new ArrayList<>();
    BankSet freshSeats = BankSet.EMPTY;
    for (CommitteeChange change : changes.reversed()) {
      BankSet allSeats = freshSeats.union(change.findFreshSeats(committee));
      if (allSeats.size() <= Thresholds.getMaximumFreshSeats(committee.getSize())) {
        freshSeats = allSeats;
        counted.addFirst(change);
      }
    }
    return ClosingRule.forReplica(committee, BankSet.EMPTY, counted, List.of()).getKeys(bank);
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

  /** Like {@link #addChange}, but throws if the epoch would have too many fresh seats. */
  public void submitChange(CommitteeChange change) {
    requireCurrentEpoch("committee change", change.epoch());
    Committee committee = context.getCommittee();
    BankSet heldSeats =
        changes.stream()
            .map(held -> held.findFreshSeats(committee))
            .reduce(BankSet.EMPTY, BankSet::union);
    if (!heldSeats.containsAll(change.findFreshSeats(committee))) {
      change.verifyFreshSeatLimit(committee, heldSeats);
    }
    addChange(change);
  }

  /** Like {@link #addWaiver}, but throws if it shares too few seats with a held one. */
  public void submitWaiver(Waiver waiver, BankSet provenSeats) {
    requireCurrentEpoch("waiver", waiver.epoch());
    if (!isHeld(waiver)) {
      waivers.forEach(
          held -> waiver.verifyOverlap(context.getCommittee(), held.seats(), provenSeats));
    }
    addWaiver(waiver);
  }

  /** Verifies, stores and gossips a change, unless it is already held. */
  public void addChange(CommitteeChange change) {
    if (changes.contains(change)) {
      return;
    }
    requireCurrentEpoch("committee change", change.epoch());
    change.verify(context.getHistory());
    Digest chainId = context.getHistory().getChainId();
    byte[] signedBytes = change.createSignedBytes(chainId);
    if (changes.stream()
        .anyMatch(held -> Arrays.equals(held.createSignedBytes(chainId), signedBytes))) {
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
    CHANGES_DOCUMENT.saveValue(context.getStore(), changes);
    announceDocument(new GossipMessage.CommitteeChangeMessage(change));
  }

  /** Verifies, stores and gossips a waiver, unless it is already held. */
  public void addWaiver(Waiver waiver) {
    requireCurrentEpoch("waiver", waiver.epoch());
    if (isHeld(waiver)) {
      return;
    }
    waiver.verify(context.getHistory());
    InvalidDataException.require(
        waivers.size() < MAXIMUM_WAIVER_COUNT,
        "epoch %d already has %d waivers",
        waiver.epoch(),
        waivers.size());
    waivers = Stream.concat(waivers.stream(), Stream.of(waiver)).toList();
    WAIVERS_DOCUMENT.saveValue(context.getStore(), waivers);
    announceDocument(new GossipMessage.WaiverMessage(waiver));
  }

  private boolean isHeld(Waiver waiver) {
    return waivers.stream().anyMatch(held -> held.seats().equals(waiver.seats()));
  }

  private void announceDocument(Message message) {
    updateFingerprint();
    context.getPeers().broadcast(message);
    onDocumentAdded.run();
  }

  private void updateFingerprint() {
    Digest chainId = context.getHistory().getChainId();
    fingerprint =
        Stream.concat(
                changes.stream().map(change -> change.createSignedBytes(chainId)),
                waivers.stream().map(waiver -> waiver.createSignedBytes(chainId)))
            .mapToLong(bytes -> Digest.compute(bytes).word0())
            .sum();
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
