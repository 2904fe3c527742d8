package org.zinnia.history.incident;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.protocol.receipt.ReversalProof;

/** Assigns proofs to incidents. */
public final class IncidentProofs {
  private IncidentProofs() {}

  /**
   * Returns the proofs that the change of {@code epoch} counted, and those that name further seats.
   */
  public static List<Proof> selectProofs(EpochHistory history, int epoch, List<Proof> heldProofs) {
    // No signature covers the counted proofs of a record, so anyone can add those of another fork.
    List<Proof> counted =
        epoch < history.getEpoch() ? history.getRecords().get(epoch).getAllProofs() : List.of();
    List<Proof> selected = new ArrayList<>(selectUpToEpoch(counted, history, epoch));
    Committee committee = history.getCommittee(epoch);
    for (Proof proof : selectUpToEpoch(heldProofs, history, epoch)) {
      BankSet provenSeats = committee.findBanks(Proof.collectKeys(selected));
      if (!provenSeats.containsAll(committee.findBanks(Proof.collectKeys(List.of(proof))))) {
        selected.add(proof);
      }
    }
    return selected;
  }

  /** Returns {@code selected} and the proofs of the signed decision, whatever their epoch. */
  public static List<Proof> addDecidedProofs(
      EpochHistory history, int epoch, List<Proof> selected) {
    return Stream.concat(
            selected.stream(), ReversalProof.listDecidedProofs(history, epoch).stream())
        .distinct()
        .toList();
  }

  /** A proof of a later epoch must not replace one that shows the fork itself. */
  private static List<Proof> selectUpToEpoch(List<Proof> proofs, EpochHistory history, int epoch) {
    return ReversalProof.selectCauses(proofs, history, epoch).stream()
        .filter(proof -> proof.first().epoch() <= epoch)
        .toList();
  }
}
