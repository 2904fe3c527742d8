package org.zinnia.testbed.check;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.epoch.EpochHistory;
import org.zinnia.protocol.evidence.Offense;
import org.zinnia.protocol.evidence.Proof;
import org.zinnia.testbed.record.StatusSample;

/**
 * Verifies all evidence that honest replicas hold, and compares it with who was really malicious.
 */
final class ExclusionCheck {
  private final CheckInput input;
  private final Verdicts verdicts;
  private final Map<Proof, Offense> offenses = new LinkedHashMap<>();
  private EpochHistory history;
  private BankSet provenReplicas = BankSet.EMPTY;

  ExclusionCheck(
      CheckInput input, HistoryCheck histories, List<StatusTimeline> timelines, Verdicts verdicts) {
    this.input = input;
    this.verdicts = verdicts;
    history = input.genesisHistory();
    try {
      history = Documents.appendRecords(history, histories.getReferenceChain().epochRecords());
    } catch (InvalidDataException exception) {
      verdicts.addViolation(
          Promise.EXCLUSION_HAS_PROOF, "an epoch record is invalid: " + exception.getMessage());
    }
    histories.getChains().values().stream()
        .flatMap(chain -> chain.getAllProofs().stream())
        .distinct()
        .forEach(this::checkProof);
    checkAccused("the epoch records exclude", getExcludedReplicas());
    for (int replica : input.getHonestReplicas().toArray()) {
      BankSet accused = BankSet.EMPTY;
      for (StatusSample sample : timelines.get(replica).getSamples()) {
        accused =
            accused
                .union(sample.provenFaulty())
                .union(input.shape().getAllBanks().subtract(sample.members()));
      }
      checkAccused("the status of replica " + replica + " accuses or excludes", accused);
    }
  }

  EpochHistory getHistory() {
    return history;
  }

  /** Includes the banks that were readmitted later. */
  BankSet getExcludedReplicas() {
    return IntStream.rangeClosed(0, history.getEpoch())
        .mapToObj(
            epoch -> input.shape().getAllBanks().subtract(history.getCommittee(epoch).getBanks()))
        .reduce(BankSet.EMPTY, BankSet::union);
  }

  /** Returns the valid proofs. */
  Map<Proof, Offense> getOffenses() {
    return offenses;
  }

  private void checkProof(Proof proof) {
    try {
      offenses.put(proof, proof.verify(history.getVerifier()));
    } catch (InvalidDataException exception) {
      verdicts.addViolation(
          Promise.EXCLUSION_HAS_PROOF,
          "an honest replica holds an invalid proof: " + exception.getMessage());
      return;
    }
    BankSet machines = BankSet.EMPTY;
    for (PublicKey key : Proof.collectKeys(List.of(proof))) {
      Integer bank = history.findBank(key);
      if (bank != null) {
        provenReplicas = provenReplicas.add(bank);
        machines = machines.add(bank + listKeys(bank).indexOf(key) * input.shape().replicaCount());
      }
    }
    BankSet honest = machines.subtract(input.getMaliciousMachines());
    verdicts.checkCase(
        Promise.EXCLUSION_HAS_PROOF,
        honest.isEmpty(),
        () -> "a valid proof names the honest replicas " + honest);
  }

  /** Returns the replica key of each machine of {@code bank}, the oldest first. */
  private List<PublicKey> listKeys(int bank) {
    return IntStream.rangeClosed(0, history.getEpoch())
        .boxed()
        .flatMap(epoch -> history.getCommittee(epoch).getKeys(bank).stream())
        .distinct()
        .toList();
  }

  private void checkAccused(String accusation, BankSet accused) {
    BankSet honest = accused.intersect(input.getHonestReplicas());
    verdicts.checkCase(
        Promise.EXCLUSION_HAS_PROOF,
        honest.isEmpty(),
        () -> accusation + " the honest replicas " + honest);
    BankSet unproven = accused.subtract(honest).subtract(provenReplicas);
    verdicts.checkCase(
        Promise.EXCLUSION_HAS_PROOF,
        unproven.isEmpty(),
        () -> accusation + " replicas " + unproven + " without a proof");
  }
}
