package org.zinnia.history.incident;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;

/** Assigns proofs to incidents. */
public final class IncidentProofs {
  private IncidentProofs() {}

  /**
   * Returns the proofs that the change of {@code epoch} counted, and those that name further seats.
   */
  public static List<Proof> selectProofs(EpochHistory history, int epoch, List<Proof> heldProofs) {
    List<Proof> selected =
        new ArrayList<>(
            epoch < history.getEpoch()
                ? history.getRecords().get(epoch).getAllProofs()
                : List.of());
    Committee committee = history.getCommittee(epoch);
    for (Proof proof : heldProofs) {
      BankSet provenSeats = committee.findBanks(Proof.collectKeys(selected));
      if (proof.first().epoch() <= epoch
          && !provenSeats.containsAll(committee.findBanks(Proof.collectKeys(List.of(proof))))) {
        selected.add(proof);
      }
    }
    return selected;
  }
}
