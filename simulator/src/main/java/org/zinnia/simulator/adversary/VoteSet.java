package org.zinnia.simulator.adversary;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.crypto.Signature;

/** Unverified signatures over one statement. */
final class VoteSet {
  private final Statement statement;
  private final Map<Integer, Signature> signatures = new HashMap<>();
  private BankSet signers = BankSet.EMPTY;

  VoteSet(Statement statement) {
    this.statement = statement;
  }

  void addVote(Vote vote) {
    signatures.put(vote.bank(), vote.signature());
    signers = signers.add(vote.bank());
  }

  BankSet getSigners() {
    return signers;
  }

  Certificate createCertificate() {
    return Certificate.of(statement, signers, bank -> Objects.requireNonNull(signatures.get(bank)));
  }
}
