package org.zinnia.protocol.document;

import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.epoch.SeatChange;
import org.zinnia.protocol.hash.Digest;

/** A running replica's statement that it is ready to take a seat when {@code epoch} closes. */
public record SeatDocument(Digest chainId, int epoch, int bank, SeatChange.Occupant occupant)
    implements Document {
  public SeatChange toSeatChange() {
    return new SeatChange(bank, occupant);
  }

  @Override
  public List<String> verify(EpochHistory genesisHistory) {
    InvalidDataException.require(
        bank >= 0 && bank < genesisHistory.getGenesis().members().size(),
        "there is no bank %d",
        bank);
    occupant.verifyReadiness(genesisHistory.getVerifier(), epoch, bank);
    return List.of(
        "Replica key %s states that it has reached height %d and is ready for the seat of bank %d after epoch %d."
            .formatted(
                occupant.identity().replicaKey(), occupant.checkpoint().height(), bank, epoch));
  }
}
