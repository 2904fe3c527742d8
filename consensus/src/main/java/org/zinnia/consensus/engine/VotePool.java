package org.zinnia.consensus.engine;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.CertificateVerifier;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.VerifiedCertificate;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.chain.VoteTally;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.committee.SignerRule;

/** Collects votes into certificates. Each seat keeps its newest {@value #VOTES_PER_SEAT} votes. */
public final class VotePool {
  private static final int VOTES_PER_SEAT = 256;

  private final CertificateVerifier verifier;
  private final Map<Statement, Entry> entries = new LinkedHashMap<>();
  private final Map<Integer, ArrayDeque<Entry>> entriesBySeat = new HashMap<>();

  private static final class Entry {
    final Statement statement;
    final VoteTally tally;
    BankSet retainingSeats = BankSet.EMPTY;
    int referenceCount;

    Entry(CertificateVerifier verifier, Statement statement) {
      this.statement = statement;
      tally = new VoteTally(verifier, statement);
    }
  }

  public VotePool(CertificateVerifier verifier) {
    this.verifier = verifier;
  }

  /**
   * Returns the certificate that {@code vote} completes, or null. Throws if the vote is checked and
   * is invalid.
   */
  public @Nullable VerifiedCertificate addVote(Vote vote, SignerRule rule) {
    Entry entry =
        entries.computeIfAbsent(vote.statement(), statement -> new Entry(verifier, statement));
    if (!entry.retainingSeats.contains(vote.bank())) {
      retainEntry(vote.bank(), entry);
    }
    return entry.tally.addVote(vote.bank(), vote.signature(), rule);
  }

  /** Returns whether adding {@code vote} costs a signature check of its own. */
  public boolean isReplacement(Vote vote) {
    Entry entry = entries.get(vote.statement());
    return entry != null && entry.tally.isReplacement(vote.bank(), vote.signature());
  }

  /** Returns the certificates that became complete because {@code rule} requires fewer signers. */
  public List<VerifiedCertificate> completeTallies(SignerRule rule) {
    return entries.values().stream()
        .map(entry -> entry.tally.tryComplete(rule))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the seats that sent this statement, verified or not. */
  public BankSet getSenders(Statement statement) {
    Entry entry = entries.get(statement);
    return entry == null ? BankSet.EMPTY : entry.tally.getSigners();
  }

  private void retainEntry(int bank, Entry entry) {
    ArrayDeque<Entry> retained = entriesBySeat.computeIfAbsent(bank, _ -> new ArrayDeque<>());
    retained.addLast(entry);
    entry.retainingSeats = entry.retainingSeats.add(bank);
    entry.referenceCount++;
    if (retained.size() > VOTES_PER_SEAT) {
      Entry oldest = retained.removeFirst();
      if (--oldest.referenceCount == 0) {
        entries.remove(oldest.statement);
      }
    }
  }
}
