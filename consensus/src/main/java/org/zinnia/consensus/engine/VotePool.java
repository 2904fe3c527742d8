package org.zinnia.consensus.engine;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.entry.Ids;

/**
 * Collects votes into certificates. Each vote arrives over its signer's authenticated link, so its
 * signature is checked only once it can complete a certificate, in one batch with the others. Each
 * seat keeps its newest {@value #VOTES_PER_SEAT} votes.
 */
public final class VotePool {
  private static final int VOTES_PER_SEAT = 256;

  private final CertificateVerifier verifier;
  private final Map<Statement, Tally> tallies = new LinkedHashMap<>();
  private final Map<Integer, ArrayDeque<Tally>> talliesBySeat = new HashMap<>();

  private static final class Tally {
    final Statement statement;
    final Signature[] signatures = new Signature[Ids.MAXIMUM_BANK_COUNT];
    BankSet signers = BankSet.EMPTY;
    BankSet verifiedSigners = BankSet.EMPTY;
    int referenceCount;
    boolean isComplete;

    Tally(Statement statement) {
      this.statement = statement;
    }

    Certificate createCertificate(BankSet banks) {
      return Certificate.of(statement, banks, bank -> signatures[bank]);
    }
  }

  public VotePool(CertificateVerifier verifier) {
    this.verifier = verifier;
  }

  /**
   * Returns the certificate that {@code vote} completes, or null. Throws if the vote is checked and
   * is invalid.
   */
  public @Nullable Certificate addVote(Vote vote, SignerRule rule) {
    Tally tally = tallies.computeIfAbsent(vote.statement(), Tally::new);
    int bank = vote.bank();
    if (tally.isComplete
        || tally.verifiedSigners.contains(bank)
        || vote.signature().equals(tally.signatures[bank])) {
      return null;
    }
    if (tally.signatures[bank] == null) {
      retainTally(bank, tally);
    } else {
      // Two machines can speak for a seat that is being re-keyed; only a valid vote replaces one.
      InvalidDataException.require(
          verifier.isValidVote(vote, rule), "vote of bank %d has an invalid signature", bank);
      tally.verifiedSigners = tally.verifiedSigners.add(bank);
    }
    tally.signatures[bank] = vote.signature();
    tally.signers = tally.signers.add(bank);
    Certificate certificate = completeTally(tally, rule);
    InvalidDataException.require(
        certificate != null || tally.signers.contains(bank),
        "vote of bank %d has an invalid signature",
        bank);
    return certificate;
  }

  /** Returns the certificates that became complete because {@code rule} requires fewer signers. */
  public List<Certificate> completeTallies(SignerRule rule) {
    return tallies.values().stream()
        .filter(tally -> !tally.isComplete)
        .map(tally -> completeTally(tally, rule))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the seats that sent this statement, verified or not. */
  public BankSet getSenders(Statement statement) {
    Tally tally = tallies.get(statement);
    return tally == null ? BankSet.EMPTY : tally.signers;
  }

  private @Nullable Certificate completeTally(Tally tally, SignerRule rule) {
    if (!rule.isSufficient(tally.signers)) {
      return null;
    }
    Certificate unverified = tally.createCertificate(tally.signers.subtract(tally.verifiedSigners));
    tally.verifiedSigners =
        tally.verifiedSigners.union(verifier.findValidSigners(unverified, rule));
    tally.signers = tally.verifiedSigners;
    tally.isComplete = rule.isSufficient(tally.signers);
    return tally.isComplete ? tally.createCertificate(tally.signers) : null;
  }

  private void retainTally(int bank, Tally tally) {
    ArrayDeque<Tally> retained = talliesBySeat.computeIfAbsent(bank, _ -> new ArrayDeque<>());
    retained.addLast(tally);
    tally.referenceCount++;
    if (retained.size() > VOTES_PER_SEAT) {
      Tally oldest = retained.removeFirst();
      if (--oldest.referenceCount == 0) {
        tallies.remove(oldest.statement);
      }
    }
  }
}
