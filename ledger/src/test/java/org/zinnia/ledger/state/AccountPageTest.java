package org.zinnia.ledger.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.zinnia.ledger.Fixtures;
import org.zinnia.protocol.memory.StateMemory;

class AccountPageTest {
  private static final AccountTerms TERMS = new AccountTerms(Fixtures.EUR, 0);

  /** A frozen page and the balances that it must keep. */
  private static final class Version {
    final AccountPage page;
    final long[] balances;

    Version(AccountPage page, long[] balances) {
      page.freeze();
      this.page = page;
      this.balances = balances;
    }

    Version createSuccessor(SplittableRandom random, int writeCount) {
      AccountPage copy = page.createWritableCopy();
      long[] expected = balances.clone();
      for (int index = 0; index < writeCount; index++) {
        int slot = random.nextInt(AccountPage.SIZE);
        long amount = random.nextLong();
        copy.addToBalance(slot, amount);
        expected[slot] += amount;
      }
      return new Version(copy, expected);
    }

    void assertBalances() {
      assertThat(page.toChunk().balances()).isEqualTo(balances);
      assertThat(IntStream.range(0, AccountPage.SIZE).mapToLong(page::getBalance).toArray())
          .isEqualTo(balances);
    }
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private final Version first =
      new Version(
          new AccountPage(0, AccountPage.createBalances(0), TERMS), new long[AccountPage.SIZE]);

  @Test
  void keepsEveryVersionAcrossFullLogsAndSeveralSuccessors() {
    List<Version> versions = new ArrayList<>(List.of(first));
    for (int index = 0; index < 2_000; index++) {
      Version parent =
          random.nextInt(20) == 0
              ? versions.get(random.nextInt(versions.size()))
              : versions.getLast();
      int writeCount = random.nextInt(index % 50 == 0 ? 3 * BalanceArrays.LOG_CAPACITY : 30);
      versions.add(parent.createSuccessor(random, writeCount));
    }

    versions.forEach(Version::assertBalances);
  }

  @Test
  void keepsEveryVersionAndItsChangesWhilePagesLeaveAndReenterTheHeap() {
    StateMemory.OverflowStore store = ByteBuffer::allocateDirect;
    List<Version> versions = new ArrayList<>(List.of(first));
    StateMemory.getInstance()
        .setOverflowStore(store, () -> random.nextBoolean() ? 0 : Long.MAX_VALUE);
    try {
      for (int index = 0; index < 1_000; index++) {
        Version parent = versions.get(Math.max(0, versions.size() - 1 - random.nextInt(2)));
        int writeCount = random.nextInt(index % 10 == 0 ? 3 * BalanceArrays.LOG_CAPACITY : 30);
        Version next = parent.createSuccessor(random, writeCount);
        versions.add(next);

        long[] values = new long[AccountPage.SIZE];
        long[] changed = parent.balances.clone();
        next.page.findChangedSlots(parent.page, values).stream()
            .forEach(slot -> changed[slot] = values[slot]);
        assertThat(changed).isEqualTo(next.balances);
      }
    } finally {
      StateMemory.getInstance().removeOverflowStore(store);
    }

    versions.forEach(Version::assertBalances);
  }

  @Test
  void sharesOneObjectAmongAccountsWithEqualTerms() {
    AccountPage page = AccountPage.createEmpty(0);
    for (int slot = 0; slot < AccountPage.SIZE; slot++) {
      page.setAccounts(slot, slot + 1, new AccountTerms(Fixtures.EUR, slot % 2), 0);
    }

    assertThat(IntStream.range(2, AccountPage.SIZE))
        .allSatisfy(slot -> assertThat(page.getTerms(slot)).isSameAs(page.getTerms(slot % 2)));
  }

  @Test
  void keepsAVersionWhileAnotherThreadWritesItsSuccessors() {
    var published = new AtomicReference<>(first);
    var writer =
        CompletableFuture.runAsync(
            () -> {
              for (int index = 0; index < 200_000; index++) {
                published.set(published.get().createSuccessor(random, 20));
              }
            });

    do {
      published.get().assertBalances();
    } while (!writer.isDone());
    writer.join();
  }

  @Test
  void encodesASparsePageLikeAFullOneWhileItGrowsAndShrinks() {
    for (int maximumCount : new int[] {3, SparseAccounts.MAXIMUM_COUNT, 200}) {
      AccountPage sparse = AccountPage.createEmpty(0);
      AccountPage full = new AccountPage(0, AccountPage.createBalances(0), AccountTerms.NOT_OPEN);
      for (int step = 0; step < 1_000; step++) {
        int slot = (AccountPage.SIZE - 2 + random.nextInt(maximumCount)) % AccountPage.SIZE;
        boolean isOpen = step == 0 || random.nextInt(4) > 0;
        var terms =
            isOpen ? new AccountTerms(Fixtures.EUR, random.nextInt(2)) : AccountTerms.NOT_OPEN;
        long balance = isOpen ? random.nextInt(100) : 0;
        sparse.freeze();
        AccountPage frozen = sparse;
        byte[] frozenChunk = frozen.toChunk().encode();
        sparse = frozen.createWritableCopy();
        for (AccountPage page : List.of(sparse, full)) {
          page.setAccounts(slot, slot + 1, terms, balance);
          if (isOpen) {
            page.addToBalance(slot, 7);
          }
        }

        assertThat(frozen.toChunk().encode()).isEqualTo(frozenChunk);
        assertThat(sparse.toChunk().encode()).isEqualTo(full.toChunk().encode());
        assertThat(sparse.isEmpty()).isEqualTo(full.isEmpty());
        if (!full.isEmpty()) {
          assertThat(AccountPage.fromChunk(full.toChunk()).toChunk().encode())
              .isEqualTo(full.toChunk().encode());
        }
      }
    }
  }

  @Test
  void keepsTheTermsOfAFrozenPage() {
    AccountPage page = first.page.createWritableCopy();
    page.setAccounts(1, 2, AccountTerms.NOT_OPEN, 0);
    page.freeze();

    page.createWritableCopy().setAccounts(1, 2, TERMS, 5);

    assertThat(page.getAccount(1)).isNull();
  }
}
