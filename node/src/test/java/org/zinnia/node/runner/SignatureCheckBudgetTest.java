package org.zinnia.node.runner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SoftwareSigningKey;

class SignatureCheckBudgetTest {
  private final SignatureCheckBudget budget = new SignatureCheckBudget();
  private final PublicKey peer = SoftwareSigningKey.generate().getPublicKey();

  @Test
  void limitsTheCheckedEntriesOfAFloodAndSparesOtherPeers() {
    int checkedCount = 0;
    long nowNanos = 0;
    for (; nowNanos < TimeUnit.SECONDS.toNanos(60); nowNanos += 1_000_000) {
      checkedCount += budget.hasBudget(peer, nowNanos) ? 1_000 : 0;
      budget.chargeDiscardedEntries(peer, 1_000, nowNanos);
    }

    assertThat(checkedCount).isBetween(50_000, 52_000);
    assertThat(budget.hasBudget(SoftwareSigningKey.generate().getPublicKey(), nowNanos)).isTrue();
    assertThat(budget.hasBudget(peer, nowNanos + TimeUnit.SECONDS.toNanos(11))).isTrue();
  }

  @Test
  void keepsAPeerAtTheRateWithinItsBudget() {
    for (long seconds = 0; seconds < 100; seconds++) {
      long nowNanos = TimeUnit.SECONDS.toNanos(seconds);
      budget.chargeDiscardedEntries(peer, SignatureCheckBudget.ENTRIES_PER_SECOND, nowNanos);
      assertThat(budget.hasBudget(peer, nowNanos)).isTrue();
    }
  }
}
