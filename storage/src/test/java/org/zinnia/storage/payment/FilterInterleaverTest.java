package org.zinnia.storage.payment;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.ValueLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FilterInterleaverTest {
  private static final int KEY_COUNT = 2_000;

  /** A whole shard and a part of a second one. */
  private static final long LARGE_BYTE_COUNT = Long.BYTES * (FilterShard.WORD_COUNT * 9L / 8);

  private record Member(Arena arena, KeyFilter filter, KeyList keys) {}

  private final KeyHasher hasher = KeyHasher.createRandom();
  private final List<Member> members = new ArrayList<>();

  @AfterEach
  void closeFilters() {
    members.forEach(member -> member.arena.close());
  }

  @Test
  void findsEveryKeyWhileTheShardsMove() throws IOException {
    addFilters(5, LARGE_BYTE_COUNT);
    var isFinished = new AtomicBoolean();
    var reader =
        CompletableFuture.runAsync(
            () -> {
              do {
                assertOwnKeysPass();
              } while (!isFinished.get());
            });

    try {
      interleaveFilters();
    } finally {
      isFinished.set(true);
      reader.join();
    }

    assertThat(listStrides()).containsExactly(5, 5, 5, 5, 5);
    assertOwnKeysPass();
  }

  @Test
  void givesEachFilterOfEachGroupItsOwnCandidatesInOneQuery() throws IOException {
    addFilters(10, 1 << 20);
    interleaveFilters();
    var keys = new KeyList(members.size());
    members.forEach(member -> keys.addKey(member.keys, 0));
    var query = new KeyQuery(keys, hasher);
    query.selectKeys(null);

    assertThat(listStrides()).containsExactly(8, 8, 8, 8, 8, 8, 8, 8, 2, 2);
    for (int index = 0; index < members.size(); index++) {
      assertThat(members.get(index).filter.selectCandidates(query)).isOne();
      assertThat(query.candidates[0]).isEqualTo(index);
    }
  }

  @Test
  void groupsOnlyEqualSizesAndFreesTheWordsOfClosedFilters() throws IOException {
    addFilters(2, 1 << 16);
    addFilters(1, 1 << 17);
    addFilters(1, 1 << 16);
    interleaveFilters();
    assertThat(listStrides()).containsExactly(3, 3, 1, 3);
    Arena groupArena = members.getFirst().filter.getShard(0).memory().arena();

    members.removeFirst().arena.close();
    assertOwnKeysPass();
    interleaveFilters();

    assertThat(listStrides()).containsExactly(2, 1, 2);
    assertThat(groupArena.scope().isAlive()).isFalse();
    assertOwnKeysPass();
  }

  @Test
  void completesAnInterruptedStepAndSavesTheOriginalBytes() throws IOException {
    addFilters(2, LARGE_BYTE_COUNT);
    KeyFilter filter = members.getLast().filter;
    byte[] expected = filter.getBlocks().toArray(ValueLayout.JAVA_BYTE);
    var shardCount = new AtomicInteger();

    FilterInterleaver.runStep(
        listFilters(), Long.MAX_VALUE, () -> shardCount.getAndIncrement() == 1);
    assertThat(listStrides()).containsExactly(1, 1);
    assertOwnKeysPass();
    interleaveFilters();

    assertThat(listStrides()).containsExactly(2, 2);
    byte[] actual = new byte[expected.length];
    filter.copyBytes(0, actual, actual.length);
    assertThat(actual).isEqualTo(expected);
  }

  @SuppressWarnings("MustBeClosedChecker")
  private void addFilters(int count, long byteCount) throws IOException {
    for (int added = 0; added < count; added++) {
      var keys = new KeyList(KEY_COUNT);
      for (int index = 0; index < KEY_COUNT; index++) {
        keys.addKey(0, members.size(), index, 0);
      }
      Arena arena = Arena.ofShared();
      var filter = new KeyFilter(arena, new SummarySize(byteCount, 0, 0));
      filter.addHashes(hasher.hashKeys(keys, 0));
      members.add(new Member(arena, filter, keys));
    }
  }

  private void interleaveFilters() throws IOException {
    while (FilterInterleaver.runStep(listFilters(), Long.MAX_VALUE, () -> false)) {
      assertOwnKeysPass();
    }
  }

  private List<KeyFilter> listFilters() {
    return members.stream().map(Member::filter).toList();
  }

  private List<Integer> listStrides() {
    return listFilters().stream()
        .map(filter -> filter.getShard(filter.getWordCount() - 1).stride())
        .toList();
  }

  private void assertOwnKeysPass() {
    for (Member member : members) {
      assertThat(countCandidates(member.filter, member.keys)).isEqualTo(KEY_COUNT);
    }
  }

  private int countCandidates(KeyFilter filter, KeyList keys) {
    var query = new KeyQuery(keys, hasher);
    query.selectKeys(null);
    return filter.selectCandidates(query);
  }
}
