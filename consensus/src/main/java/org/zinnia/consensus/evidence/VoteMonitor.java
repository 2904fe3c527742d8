package org.zinnia.consensus.evidence;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.SignerRule;
import org.zinnia.protocol.evidence.Offense;

/** Compares each seat's loose votes of one epoch and instance with its own recent ones. */
public final class VoteMonitor {
  private static final int VOTES_PER_SEAT = 256;

  private final ProofPool proofs;
  private final Map<Integer, SeatVotes> votesBySeat = new HashMap<>();

  private static final class SeatVotes {
    final Map<Rank, Vote> votesByRank = new BoundedMap<>(VOTES_PER_SEAT);
    @Nullable Vote highestCommit;
    @Nullable Vote latestViewEntry;
  }

  public VoteMonitor(ProofPool proofs) {
    this.proofs = proofs;
  }

  /**
   * Takes a block vote or a report, verified or not. Throws if it contradicts a vote and a
   * signature is invalid.
   */
  public void observeVote(Vote vote, SignerRule rule) {
    SeatVotes seat = votesBySeat.computeIfAbsent(vote.bank(), _ -> new SeatVotes());
    Statement statement = vote.statement();
    boolean isValid =
        compareVotes(seat.votesByRank.putIfAbsent(statement.rank(), vote), vote, rule)
            && compareVotes(seat.highestCommit, vote, rule)
            && compareVotes(vote, seat.latestViewEntry, rule);
    if (!isValid) {
      votesBySeat.remove(vote.bank());
      throw new InvalidDataException("a vote of bank " + vote.bank() + " has an invalid signature");
    }
    if (statement.kind() == StatementKind.COMMIT
        && (seat.highestCommit == null
            || seat.highestCommit.statement().rank().isBelow(statement.rank()))) {
      seat.highestCommit = vote;
    }
    // The first vote of a view has that view's lowest justify rank.
    if (seat.latestViewEntry == null
        || seat.latestViewEntry.statement().getView() < statement.getView()) {
      seat.latestViewEntry = vote;
    }
  }

  /** Takes a verified certificate. */
  public void observeCertificate(Certificate certificate, SignerRule rule) {
    if (!certificate.statement().kind().isBlockVote()) {
      return;
    }
    for (int bank : certificate.signers().toArray()) {
      try {
        observeVote(new Vote(certificate.statement(), bank, certificate.getSignature(bank)), rule);
      } catch (InvalidDataException exception) {
        // The invalid signature was on an earlier loose vote, which is now forgotten.
        observeVote(new Vote(certificate.statement(), bank, certificate.getSignature(bank)), rule);
      }
    }
  }

  private boolean compareVotes(@Nullable Vote first, @Nullable Vote second, SignerRule rule) {
    return first == null
        || second == null
        || Offense.find(first.statement(), second.statement()) == null
        || proofs.addContradiction(first.toCertificate(), second.toCertificate(), null, rule);
  }
}
