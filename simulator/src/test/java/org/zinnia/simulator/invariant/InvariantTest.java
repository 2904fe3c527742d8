package org.zinnia.simulator.invariant;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.zinnia.protocol.chain.Instance;
import org.zinnia.protocol.chain.Rank;
import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.chain.StatementKind;
import org.zinnia.protocol.hash.Digest;

class InvariantTest {
  @ParameterizedTest
  @CsvSource({
    "SAVED_TRANSFER_IS_NEVER_REVERTED, 10", "SAVED_TRANSFER_IS_FOUND, 14", "WRITES_RESUME, 17",
    "CHECKPOINT_IS_NEVER_REVERTED, 18", "EPOCH_HAS_ONE_SUCCESSOR, 18", "REVERSAL_HAS_PROOF, 20",
    "NO_EXCLUSION_WITHOUT_PROOF, 31"
  })
  void holdsUpToTheDocumentedNumberOfMaliciousReplicas(Invariant invariant, int expectedBound) {
    assertThat(invariant.getMaliciousBound(31)).isEqualTo(expectedBound);
  }

  @Test
  void findsALockViolationInEitherOrder() {
    var commit = createStatement(StatementKind.COMMIT, new Rank(2, 5), new Rank(2, 4));
    var valid = createStatement(StatementKind.PREPARE, new Rank(3, 6), new Rank(2, 5));
    var invalid = createStatement(StatementKind.PREPARE, new Rank(4, 5), new Rank(2, 4));
    var blocks = new BlockRegistry();
    var forward = new SignatureLog();
    var backward = new SignatureLog();

    assertThat(forward.addStatement(commit, blocks)).isNull();
    assertThat(forward.addStatement(valid, blocks)).isNull();
    assertThat(forward.addStatement(invalid, blocks)).isEqualTo(commit);
    assertThat(forward.addStatement(Statement.forReport(0, new Rank(2, 4), Digest.ZERO), blocks))
        .isEqualTo(commit);
    assertThat(backward.addStatement(invalid, blocks)).isNull();
    assertThat(backward.addStatement(commit, blocks)).isEqualTo(invalid);
  }

  private static Statement createStatement(StatementKind kind, Rank rank, Rank justifyRank) {
    return new Statement(
        kind,
        0,
        Instance.MAIN,
        rank,
        new Digest(rank.view(), rank.height(), 0, 0),
        justifyRank,
        false,
        Digest.ZERO);
  }
}
