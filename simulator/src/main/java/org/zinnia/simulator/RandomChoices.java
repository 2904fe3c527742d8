package org.zinnia.simulator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.zinnia.protocol.committee.BankSet;

/** Random selections of banks and values. */
final class RandomChoices {
  private RandomChoices() {}

  static <T> T selectElement(RandomGenerator random, List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  static BankSet selectBanks(RandomGenerator random, BankSet candidates, int count) {
    List<Integer> banks = new ArrayList<>(Arrays.stream(candidates.toArray()).boxed().toList());
    Collections.shuffle(banks, random);
    return BankSet.of(banks.stream().limit(count).mapToInt(Integer::intValue).toArray());
  }
}
