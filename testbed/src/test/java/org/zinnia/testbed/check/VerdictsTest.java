package org.zinnia.testbed.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;

class VerdictsTest {
  @Test
  void keepsAnUnconditionalViolationOfADiscardedPromise() {
    var verdicts = new Verdicts();
    for (int index = 0; index < Verdicts.MAXIMUM_MESSAGE_COUNT; index++) {
      verdicts.addViolation(Promise.LEDGER_IS_CORRECT, "a read differs");
    }
    verdicts.checkUnconditionalCase(Promise.LEDGER_IS_CORRECT, false, () -> "executed twice");

    verdicts.retainPromises(Set.of());

    assertThat(verdicts.getViolationCount(Promise.LEDGER_IS_CORRECT)).isOne();
    assertThat(verdicts.getViolations())
        .map(Verdicts.Violation::message)
        .containsExactly("executed twice");
  }
}
