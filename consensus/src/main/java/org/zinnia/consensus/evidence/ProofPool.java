package org.zinnia.consensus.evidence;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.consensus.api.StoredDocument;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.evidence.Proof;

/**
 * The verified proofs of all epochs. A proof is kept only if it names a member's key that none
 * before it did, or did only for a later epoch: a reversal needs a proof that is not later than its
 * own epoch.
 */
public final class ProofPool {
  private static final StoredDocument<List<Proof>> DOCUMENT =
      StoredDocument.ofList("proofs", Integer.MAX_VALUE, Proof::read);

  private final ReplicaContext context;
  private final Predicate<PublicKey> isMemberKey;
  private final Runnable onProofAdded;

  /** For each proven key, the lowest epoch of a proof against it. */
  private final Map<PublicKey, Integer> provenEpochs = new HashMap<>();

  private List<Proof> proofs = List.of();

  public ProofPool(
      ReplicaContext context, Predicate<PublicKey> isMemberKey, Runnable onProofAdded) {
    this.context = context;
    this.isMemberKey = isMemberKey;
    this.onProofAdded = onProofAdded;
    loadProofs(context.getStore()).forEach(this::retainProof);
  }

  /** Returns the stored proofs, without verifying them. */
  public static List<Proof> loadProofs(ChainStore store) {
    return Objects.requireNonNullElse(DOCUMENT.loadValue(store), List.of());
  }

  public List<Proof> getProofs() {
    return proofs;
  }

  public Set<PublicKey> getProvenKeys() {
    return provenEpochs.keySet();
  }

  /**
   * Counts each proven key of a member once, and once more for each known epoch whose reversals its
   * proof explains. Replicas of one epoch compare this to find missing proofs.
   */
  public int computeProofCoverage() {
    return provenEpochs.entrySet().stream()
        .filter(proven -> isMemberKey.test(proven.getKey()))
        .mapToInt(proven -> 1 + Math.max(0, context.getEpoch() + 1 - proven.getValue()))
        .sum();
  }

  /** Returns the current seats whose key is proven. */
  public BankSet getProvenSeats() {
    return context.getCommittee().findBanks(getProvenKeys());
  }

  /**
   * Returns proofs for every proven current seat, larger proofs first and none that adds no seat.
   */
  public List<Proof> selectCurrentProofs() {
    List<Proof> selected = new ArrayList<>();
    BankSet covered = BankSet.EMPTY;
    for (Proof proof :
        proofs.stream()
            .sorted(Comparator.comparingInt(proof -> -proof.culprits().size()))
            .toList()) {
      BankSet seats = context.getCommittee().findBanks(Proof.collectKeys(List.of(proof)));
      if (!covered.containsAll(seats)) {
        covered = covered.union(seats);
        selected.add(proof);
      }
    }
    return selected;
  }

  /** Verifies, stores and gossips a proof. One that names no new culprit is dropped unverified. */
  public void addProof(Proof proof) {
    if (proof.culprits().stream()
        .map(Proof.Culprit::key)
        .noneMatch(key -> isNewCulprit(key, proof.first().epoch()))) {
      return;
    }
    proof.verify(context.getVerifier());
    retainProof(proof);
    DOCUMENT.saveValue(context.getStore(), proofs);
    // Sent before the quarantine, so that the operator of a stolen key learns of it too.
    context.getPeers().broadcast(new GossipMessage.ProofMessage(proof));
    onProofAdded.run();
  }

  /**
   * Adds the proof against those who signed both statements, which contradict each other. A signer
   * whose signatures do not verify is left out; returns false if there was one.
   */
  public boolean addContradiction(
      Certificate first,
      Certificate second,
      Proof.@Nullable Divergence divergence,
      SignerRule rule) {
    BankSet banks = first.signers().intersect(second.signers());
    if (banks
        .filter(
            bank ->
                rule.getKeys(bank).stream()
                    .anyMatch(key -> isNewCulprit(key, first.statement().epoch())))
        .isEmpty()) {
      return true;
    }
    List<Proof.Culprit> culprits = new ArrayList<>();
    boolean isValid = true;
    for (int bank : banks.toArray()) {
      PublicKey firstKey = context.getVerifier().findSigningKey(first, bank, rule);
      PublicKey secondKey = context.getVerifier().findSigningKey(second, bank, rule);
      isValid &= firstKey != null && secondKey != null;
      if (firstKey != null && firstKey.equals(secondKey)) {
        culprits.add(
            new Proof.Culprit(firstKey, first.getSignature(bank), second.getSignature(bank)));
      }
    }
    addProof(new Proof(first.statement(), second.statement(), divergence, culprits));
    return isValid;
  }

  /** A key can sign for any epoch number, so only known epochs make a further proof. */
  private boolean isNewCulprit(PublicKey key, int epoch) {
    Integer provenEpoch = provenEpochs.get(key);
    return (provenEpoch == null || (epoch < provenEpoch && epoch <= context.getEpoch()))
        && isMemberKey.test(key);
  }

  private void retainProof(Proof proof) {
    proofs = Stream.concat(proofs.stream(), Stream.of(proof)).toList();
    proof
        .culprits()
        .forEach(culprit -> provenEpochs.merge(culprit.key(), proof.first().epoch(), Math::min));
  }
}
