package org.zinnia.node.gateway.submit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LookupSweepTest {
  private final LookupSweep<String> sweep = new LookupSweep<>();

  @Test
  void answersABankAfterOneBlockOfAnotherBanksBacklog() {
    for (long height = 1; height <= 1_000; height++) {
      sweep.addLookup(0, height, "old");
    }
    sweep.addLookup(1, 5_000, "recent");

    assertThat(sweep.pollStep().height()).isEqualTo(1);
    assertThat(sweep.pollStep().lookups()).containsExactly("recent");
    assertThat(sweep.pollStep().height()).isEqualTo(2);
  }

  @Test
  void readsABlockOnceForAllBanks() {
    sweep.addLookup(0, 7, "first");
    sweep.addLookup(1, 7, "second");

    assertThat(sweep.pollStep().lookups()).containsExactly("first", "second");
    assertThat(sweep.pollStep()).isNull();
  }
}
