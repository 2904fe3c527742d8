package org.zinnia.protocol.crypto.fixedkey;

import static java.math.BigInteger.ONE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.protocol.crypto.curve.Scalars.ORDER;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.crypto.curve.Point;

/** A hash cannot be chosen, so no signature reaches these boundaries. */
class VectorRecoderTest {
  private static final Comb COMB = new Comb(11, 11, 10);

  private final VectorRecoder recoder = new VectorRecoder();
  private final long[] references = new long[3 * Comb.COLUMN_COUNT * LANES];

  @Test
  void recodesValuesNearPowersOfTwoAndMultiplesOfTheOrder() {
    List<BigInteger> values = listBoundaryValues();
    for (int first = 0; first + LANES <= values.size(); first += LANES) {
      List<BigInteger> digests = values.subList(first, first + LANES);
      List<BigInteger> residues = digests.stream().map(value -> value.mod(ORDER)).toList();

      recoder.loadDigests(toWords(digests, 9));
      assertThat(recodeAndEvaluate()).isEqualTo(residues);
      recoder.loadScalars(toWords(residues, 5));
      assertThat(recodeAndEvaluate()).isEqualTo(residues);
    }
  }

  private static List<BigInteger> listBoundaryValues() {
    var random = new Random(1);
    var values = new ArrayList<BigInteger>();
    for (int bit = 0; bit <= 512; bit++) {
      for (BigInteger value : List.of(ONE.shiftLeft(bit), new BigInteger(bit, random))) {
        for (int distance = -2; distance < 2; distance++) {
          BigInteger neighbor = value.add(BigInteger.valueOf(distance));
          values.add(neighbor.mod(ONE.shiftLeft(512)));
          values.add(neighbor.subtract(value.mod(ORDER)).mod(ONE.shiftLeft(512)));
        }
      }
    }
    return values;
  }

  /** Returns for each lane the multiple of the table's point that its references sum to. */
  private List<BigInteger> recodeAndEvaluate() {
    recoder.recodeScalars(COMB, new long[LANES], references, 0);
    var sums = new ArrayList<BigInteger>();
    for (int lane = 0; lane < LANES; lane++) {
      BigInteger sum = BigInteger.ZERO;
      for (int step = 0; step < 3 * Comb.COLUMN_COUNT; step++) {
        int block = step / Comb.COLUMN_COUNT;
        long reference = references[step * LANES + lane];
        long entry = reference / Point.ENTRY_WORD_COUNT - 1024L * block;
        int rowCount = COMB.getRowCount(block);
        assertThat(entry).isBetween(0L, (1L << (rowCount - 1)) - 1);
        for (int row = 0; row < rowCount; row++) {
          boolean isPositive = row == rowCount - 1 || (entry >> row & 1) == 1;
          BigInteger term = ONE.shiftLeft(8 * (11 * block + row) + step % Comb.COLUMN_COUNT);
          sum = isPositive == (reference % 2 == 0) ? sum.add(term) : sum.subtract(term);
        }
      }
      sums.add(sum.mod(ORDER));
    }
    return sums;
  }

  private static long[] toWords(List<BigInteger> values, int wordCount) {
    var words = new long[wordCount * LANES];
    for (int index = 0; index < words.length; index++) {
      words[index] = values.get(index % LANES).shiftRight(64 * (index / LANES)).longValue();
    }
    return words;
  }
}
