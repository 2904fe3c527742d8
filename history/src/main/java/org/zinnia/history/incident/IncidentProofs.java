package org.zinnia.history.incident;

import java.util.ArrayList;
import java.util.List;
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
    List<Proof> selected = new ArrayList<>(ReversalProof.selectCauses(counted, history, epoch));
    Committee committee = history.getCommittee(epoch);
    for (Proof proof : ReversalProof.selectCauses(heldProofs, history, epoch)) {
      BankSet provenSeats = committee.findBanks(Proof.collectKeys(selected));
      if (!provenSeats.containsAll(committee.findBanks(Proof.collectKeys(List.of(proof))))) {
        selected.add(proof);
      }
    }
    return selected;
  }
}
