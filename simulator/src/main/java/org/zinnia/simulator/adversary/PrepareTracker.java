package org.zinnia.simulator.adversary;

import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.context.BoundedMap;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.chain.Vote;
import org.zinnia.protocol.committee.Committee;

/** Assembles the highest main-chain prepare certificate from the messages that a replica sees. */
final class PrepareTracker {
  private static final int MAXIMUM_STATEMENT_COUNT = 256;

  private final Map<Statement, VoteSet> votes = new BoundedMap<>(MAXIMUM_STATEMENT_COUNT);
  private @Nullable Certificate highest;

  void observeMessage(Message message, Supplier<Committee> committee) {
    Vote vote = Messages.findVote(message);
    if (vote != null && isHigher(vote.statement())) {
      VoteSet voteSet = votes.computeIfAbsent(vote.statement(), VoteSet::new);
      voteSet.addVote(vote);
      if (committee.get().isSufficient(voteSet.getSigners())) {
        highest = voteSet.createCertificate();
      }
    }
    for (Certificate certificate : Messages.listCertificates(message)) {
      highest = isHigher(certificate.statement()) ? certificate : highest;
    }
  }

  @Nullable Certificate getHighestCertificate(int epoch) {
    return highest != null && highest.statement().epoch() == epoch ? highest : null;
  }

  private boolean isHigher(Statement statement) {
    return statement.kind() == StatementKind.PREPARE
        && statement.instance() == Instance.MAIN
        && (highest == null
            || highest.statement().epoch() < statement.epoch()
            || (highest.statement().epoch() == statement.epoch()
                && highest.getRank().isBelow(statement.rank())));
  }
}
