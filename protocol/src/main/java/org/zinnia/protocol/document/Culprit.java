package org.zinnia.protocol.document;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Committee;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Proof;

/** A proven replica key and the bank whose seat it held. */
public record Culprit(int bank, String name, PublicKey key) {
  /** Returns the keys of {@code proofs} that held a seat in {@code history}, ordered by bank. */
  public static List<Culprit> listAll(List<Proof> proofs, EpochHistory history) {
    List<Culprit> culprits = new ArrayList<>();
    for (PublicKey key : Proof.collectKeys(proofs)) {
      Integer bank = history.findBank(key);
      if (bank != null) {
        culprits.add(new Culprit(bank, history.getMembers().get(bank).name(), key));
      }
    }
    culprits.sort(Comparator.comparingInt(Culprit::bank));
    return culprits;
  }

  /** Returns the keys of {@code proofs} that have a seat in {@code epoch}, ordered by bank. */
  public static List<Culprit> listSeated(List<Proof> proofs, EpochHistory history, int epoch) {
    Committee committee = history.getCommittee(epoch);
    return listAll(proofs, history).stream()
        .filter(culprit -> committee.getKeys(culprit.bank).contains(culprit.key))
        .toList();
  }

  /** Throws unless {@code listed} is exactly the list that {@code proofs} support. */
  static void verifyList(List<Culprit> listed, List<Proof> proofs, EpochHistory history) {
    List<Culprit> proven = listAll(proofs, history);
    for (Culprit culprit : listed) {
      InvalidDataException.require(
          proven.contains(culprit),
          "culprits lists bank %d with key %s, which the proofs do not name",
          culprit.bank,
          culprit.key);
    }
    InvalidDataException.require(
        listed.equals(proven),
        "culprits lists banks %s, but the proofs name banks %s",
        listed.stream().map(Culprit::bank).toList(),
        proven.stream().map(Culprit::bank).toList());
    InvalidDataException.require(!proven.isEmpty(), "the proofs name no replica of this chain");
  }
}
