package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.zinnia.ledger.Fixtures.ADMIN;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.USD;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.ledger.Fixtures.createTransfer;
import static org.zinnia.ledger.Fixtures.listChunks;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.ledger.state.AccountPage;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.Genesis;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.memory.StateBytes;

class SnapshotChangesTest {
  private static final int FIRST_ACCOUNT = 500;
  private static final int ACCOUNT_COUNT = 2000;

  private final Genesis genesis =
      createGenesis(new Genesis.AccountRange(FIRST_ACCOUNT, ACCOUNT_COUNT, USD, 7, 3));
  private long sequence;

  /** The blocks fill the pages' undo logs, and create and remove pages. */
  @Property(tries = 100)
  void leadFromAnyStateToAnyOther(@ForAll long seed, @ForAll boolean isShuffled) {
    var random = new Random(seed);
    var chain = new TestChain(genesis);
    var states = new ArrayList<>(List.of(chain.ledger.takeSnapshot()));
    for (int step = 0; step < 12; step++) {
      if (random.nextInt(12) == 0) {
        chain.ledger.allocateAccounts();
        assertThat(listChunks(chain.ledger.takeSnapshot()))
            .containsExactlyElementsOf(listChunks(states.getLast()));
      }
      if (random.nextInt(4) == 0) {
        chain.rollBackTo(random.nextLong(chain.ledger.getHeight() + 1));
      } else {
        int entryCount = 1 + random.nextInt(random.nextBoolean() ? 5 : 400);
        chain.executeEntries(
            Stream.generate(() -> generateEntry(random)).limit(entryCount).toList());
      }
      states.add(chain.ledger.takeSnapshot());
    }
    if (isShuffled) {
      Collections.shuffle(states, random);
    }

    List<List<byte[]>> sources = new ArrayList<>(List.of(listChunks(states.getFirst())));
    LedgerSnapshot loaded = states.getFirst();
    for (int index = 1; index < states.size(); index++) {
      // After a restart, the previous state shares no array with the next one.
      sources.add(
          encodeChanges(
              states.get(index), random.nextInt(4) == 0 ? loaded : states.get(index - 1)));
      loaded = decodeChanges(sources);
      assertThat(loaded.getStateRoot()).isEqualTo(states.get(index).getStateRoot());
    }
  }

  @Example
  void takeTenBytesForEachChangedBalanceAndPage() {
    var chain = new TestChain(genesis);
    var before = chain.ledger.takeSnapshot();
    chain.executeEntries(createEntry(GATEWAY, 0, createTransfer(600, 1200, 1)));
    var after = chain.ledger.takeSnapshot();

    List<byte[]> changes = encodeChanges(after, before);

    assertThat(changes).hasSize(after.getChunkCount() - after.getPageCount() + 1);
    assertThat(changes.getLast()).hasSize(2 + 4 * 10);
    List<byte[]> truncated = new ArrayList<>(changes);
    truncated.add(Arrays.copyOf(truncated.removeLast(), 41));
    assertThatThrownBy(() -> decodeChanges(List.of(listChunks(before), truncated)))
        .isInstanceOf(InvalidDataException.class)
        .hasMessageContaining("truncated");
  }

  @Example
  void areNoStateByThemselves() {
    var chain = new TestChain(genesis);
    var before = chain.ledger.takeSnapshot();
    chain.executeEntries(createEntry(GATEWAY, 0, createTransfer(600, 601, 1)));
    var after = chain.ledger.takeSnapshot();
    List<byte[]> changes = encodeChanges(after, before);
    List<byte[]> extended = listChunks(after);
    extended.add(changes.getLast());

    for (List<byte[]> chunks : List.of(changes, extended)) {
      assertThatThrownBy(() -> LedgerSnapshot.fromChunks(chunks))
          .isInstanceOf(InvalidDataException.class)
          .hasMessageContaining("names a page that does not exist");
    }
  }

  /** Each page has one account. So many pages are decoded and hashed in parallel. */
  @Example
  void applyToAStateOfManyPages() {
    Genesis.AccountRange[] ranges =
        IntStream.range(0, 70_000)
            .mapToObj(index -> Ids.createAccountId(index % 4, (1 + index / 4) * AccountPage.SIZE))
            .map(accountId -> new Genesis.AccountRange(accountId, 1, USD, 7, 3))
            .toArray(Genesis.AccountRange[]::new);
    var chain = new TestChain(createGenesis(ranges));
    var before = chain.ledger.takeSnapshot();
    chain.executeEntries(createEntry(GATEWAY, 0, createTransfer(512, 512 * 17_000, 1)));
    var after = chain.ledger.takeSnapshot();
    List<byte[]> chunks = listChunks(before);

    LedgerSnapshot loaded = decodeChanges(List.of(chunks, encodeChanges(after, before)));

    assertThat(loaded.getAccount(512 * 17_000).balance()).isEqualTo(8);
    assertThat(loaded.getStateRoot()).isEqualTo(after.getStateRoot());
    chunks.set(50_000, Arrays.copyOf(chunks.get(50_000), 20));
    assertThatThrownBy(() -> LedgerSnapshot.fromChunks(chunks))
        .isInstanceOf(InvalidDataException.class);
  }

  private TestEntry generateEntry(Random random) {
    if (random.nextInt(100) == 0) {
      long accountId = (long) AccountPage.SIZE * random.nextInt(8) + random.nextInt(20);
      return createEntry(ADMIN, sequence++, new Operation.OpenAccount(accountId, USD));
    }
    return createEntry(
        GATEWAY,
        sequence++,
        createTransfer(
            FIRST_ACCOUNT + random.nextInt(ACCOUNT_COUNT),
            random.nextInt(FIRST_ACCOUNT + ACCOUNT_COUNT),
            1));
  }

  private static List<byte[]> encodeChanges(LedgerSnapshot state, LedgerSnapshot previous) {
    return state.encodeChanges(previous).stream().map(StateBytes::copyBytes).toList();
  }

  private static LedgerSnapshot decodeChanges(List<List<byte[]>> sources) {
    List<Iterator<byte[]>> iterators = sources.stream().map(List::iterator).toList();
    return LedgerSnapshot.fromChanges(iterators);
  }
}
