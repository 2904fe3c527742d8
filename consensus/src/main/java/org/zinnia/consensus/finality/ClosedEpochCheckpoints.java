package org.zinnia.consensus.finality;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.Committee;

/**
 * The checkpoints of closed epochs that current seats name as their highest. One seat's verified
 * certificate makes a lower checkpoint unfit for reads, unless a quorum names lower ones. Only a
 * quorum vouches for its state root.
 */
final class ClosedEpochCheckpoints {
  /** The key of the certificate that counted at this replica when its epoch closed. */
  private static final int OWN_KEY = -1;

  private final ReplicaContext context;

  /** What each seat last gossiped in this epoch, unverified. */
  private final Map<Integer, Statement> namedStatements = new HashMap<>();

  /** The highest verified one of each seat, which outlives epochs. */
  private final Map<Integer, Certificate> verifiedCertificates = new HashMap<>();

  ClosedEpochCheckpoints(ReplicaContext context) {
    this.context = context;
  }

  /** Returns whether {@code statement} is of a later epoch than {@code other}, or higher in it. */
  static boolean isAbove(Statement statement, Statement other) {
    return other.epoch() == statement.epoch()
        ? other.getHeight() < statement.getHeight()
        : other.epoch() < statement.epoch();
  }

  void beginEpoch() {
    namedStatements.clear();
  }

  /** {@code certificate} is verified. */
  void addOwnCertificate(Certificate certificate) {
    if (isAboveVerified(OWN_KEY, certificate.statement())) {
      verifiedCertificates.put(OWN_KEY, certificate);
    }
  }

  /**
   * Takes an unverified CONFIRM certificate of a closed epoch from the status of {@code bank}.
   *
   * @param isMissing whether it is above every checkpoint that counts at this replica
   */
  void addCertificate(int bank, Certificate certificate, boolean isMissing) {
    Statement statement = certificate.statement();
    namedStatements.put(bank, statement);
    if (isMissing && isAboveVerified(bank, statement)) {
      verifiedCertificates.put(
          bank,
          verifiedCertificates.values().stream()
              .filter(verified -> verified.statement().equals(statement))
              .findFirst()
              .orElseGet(() -> context.verifyCertificate(certificate).certificate()));
    }
  }

  boolean isNamedByQuorum(Statement statement) {
    Committee committee = context.getCommittee();
    return committee.isSufficient(
        committee.getBanks().filter(bank -> statement.equals(namedStatements.get(bank))));
  }

  /** Returns whether a quorum names lower checkpoints. This replica's own one must be lower. */
  boolean isAboveQuorum(Statement statement) {
    Committee committee = context.getCommittee();
    return committee.isSufficient(
        committee
            .getBanks()
            .filter(
                bank -> {
                  Statement named = namedStatements.get(bank);
                  return bank == context.getPeers().getOwnBank()
                      || (named != null && isAbove(statement, named));
                }));
  }

  /** Tests the verified statements of this replica and of the current seats. */
  boolean hasStatement(Predicate<Statement> condition) {
    return streamCertificates().map(Certificate::statement).anyMatch(condition);
  }

  /** Returns the verified certificates of this replica and of the current seats. */
  Stream<Certificate> streamCertificates() {
    return verifiedCertificates.entrySet().stream()
        .filter(
            entry ->
                entry.getKey() == OWN_KEY
                    || context.getCommittee().getBanks().contains(entry.getKey()))
        .map(Map.Entry::getValue);
  }

  /** No checkpoint of the surviving history is above its epoch's winner. */
  private boolean isAboveVerified(int key, Statement statement) {
    Certificate verified = verifiedCertificates.get(key);
    return statement.getHeight()
            <= context.getHistory().getStartHeader(statement.epoch() + 1).height()
        && (verified == null || isAbove(statement, verified.statement()));
  }
}
