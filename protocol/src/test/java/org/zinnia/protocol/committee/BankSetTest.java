package org.zinnia.protocol.committee;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Set;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.codec.ByteReader;

class BankSetTest {
  @Property
  void behavesLikeASortedSet(
      @ForAll Set<@IntRange(max = 127) Integer> first,
      @ForAll Set<@IntRange(max = 127) Integer> second,
      @ForAll @IntRange(max = 127) int bank) {
    BankSet banks = createBanks(first);
    BankSet otherBanks = createBanks(second);

    assertThat(banks.toArray()).isSorted().hasSize(first.size());
    assertThat(banks.contains(bank)).isEqualTo(first.contains(bank));
    assertThat(banks.contains(bank + 128) || banks.contains(bank - 128)).isFalse();
    assertThat(banks.countBelow(bank))
        .isEqualTo(first.stream().filter(other -> other < bank).count());
    assertThat(banks.containsAll(otherBanks)).isEqualTo(first.containsAll(second));
    assertThat(banks.intersect(otherBanks)).isEqualTo(banks.filter(second::contains));
    assertThat(banks.subtract(otherBanks))
        .isEqualTo(banks.filter(other -> !second.contains(other)));
    assertThat(banks.union(otherBanks))
        .isEqualTo(createBanks(Stream.concat(first.stream(), second.stream()).toList()));
    assertThat(ByteReader.decode(banks.encode(), BankSet::read)).isEqualTo(banks);
  }

  @Test
  void encodesAsOneBigEndianInteger() {
    assertThat(BankSet.of(0, 9, 127).encode())
        .asHexString()
        .isEqualTo("80" + "00".repeat(13) + "0201");
  }

  private static BankSet createBanks(Collection<Integer> banks) {
    return BankSet.of(banks.stream().mapToInt(Integer::intValue).toArray());
  }
}
