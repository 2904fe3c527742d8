package org.zinnia.node.incident;

import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.epoch.EpochHistory;
import java.util.List;
import org.zinnia.protocol.evidence.Proof;
import java.util.stream.Stream;

/** Assigns proofs to incidents. */
public final class IncidentProofs {
  private IncidentProofs() {}

  /** Returns the proofs that the change of {@code epoch} counted, and later ones about that epoch. */
  public static List<Proof> selectProofs(EpochHistory history, int epoch, List<Proof> heldProofs) {
    List<Proof> counted =
        epoch < history.getEpoch() ? history.getRecords().get(epoch).getAllProofs() : List.of();
    Committee committee = history.getCommittee(epoch);
    Stream<Proof> held =
        heldProofs.stream()
            .filter(proof -> proof.first().epoch() <= epoch)
            .filter(proof -> !committee.findBanks(Proof.collectKeys(List.of(proof))).isEmpty());
    return Stream.concat(counted.stream(), held).distinct().toList();
  }

}
