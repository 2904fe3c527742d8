package org.zinnia.transport.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Solves for lost segments. Each parity symbol is a linear equation over a range of segments, and
 * ranges may overlap. The unsolved equations are kept in reduced row echelon form, over the newest
 * {@link GaloisField#COLUMN_COUNT} sequence numbers.
 */
final class ParityDecoder {
  private static final int MAXIMUM_EQUATION_COUNT = 24;

  /** {@code paddedSymbol} has the maximum length, and is not validated. */
  record Solution(long sequence, byte[] paddedSymbol) {}

  private static final class Equation {
    final byte[] coefficients = new byte[GaloisField.COLUMN_COUNT];
    final byte[] value = new byte[Symbols.MAXIMUM_LENGTH];
    long pivot;

    int getCoefficient(long sequence) {
      return coefficients[GaloisField.getColumn(sequence)] & 0xff;
    }

    void addMultiple(Equation other, int factor) {
      if (factor != 0) {
        GaloisField.addProduct(coefficients, other.coefficients, factor);
        GaloisField.addProduct(value, other.value, factor);
      }
    }

    /** Returns the first unknown in the range, or {@code end}. */
    long findUnknown(long start, long end) {
      long sequence = start;
      while (sequence < end && getCoefficient(sequence) == 0) {
        sequence++;
      }
      return sequence;
    }
  }

  private final List<Equation> equations = new ArrayList<>();
  private long endSequence;

  /** {@code symbols} returns the symbol of a received segment, or null. */
  List<Solution> addParity(
      long first,
      int count,
      int parityIndex,
      byte[] parity,
      LongFunction<byte @Nullable []> symbols) {
    advanceColumns(first + count);
    if (first < getStartSequence()) {
      return List.of();
    }
    if (equations.size() == MAXIMUM_EQUATION_COUNT) {
      equations.removeFirst();
    }
    Equation equation = new Equation();
    byte[][] terms = new byte[count + 1][];
    int[] factors = new int[count + 1];
    terms[count] = parity;
    factors[count] = 1;
    for (int index = 0; index < count; index++) {
      int coefficient = GaloisField.getCoefficient(parityIndex, first + index);
      byte[] symbol = symbols.apply(first + index);
      if (symbol == null) {
        equation.coefficients[GaloisField.getColumn(first + index)] = (byte) coefficient;
      }
      terms[index] = symbol == null ? new byte[0] : symbol;
      factors[index] = coefficient;
    }
    GaloisField.sumProducts(equation.value, terms, factors);
    return addEquation(equation);
  }

  /** Substitutes a segment that arrived after its parity. The result may include that segment. */
  List<Solution> addSegment(long sequence, byte[] symbol) {
    if (sequence >= endSequence
        || sequence < getStartSequence()
        || equations.stream().allMatch(equation -> equation.getCoefficient(sequence) == 0)) {
      return List.of();
    }
    Equation equation = new Equation();
    System.arraycopy(symbol, 0, equation.value, 0, symbol.length);
    equation.coefficients[GaloisField.getColumn(sequence)] = 1;
    return addEquation(equation);
  }

  private long getStartSequence() {
    return endSequence - GaloisField.COLUMN_COUNT;
  }

  /** Discards the equations that have an unknown in a column that is about to be reused. */
  private void advanceColumns(long newEndSequence) {
    if (newEndSequence > endSequence) {
      long start = getStartSequence();
      long end = Math.min(endSequence, newEndSequence - GaloisField.COLUMN_COUNT);
      equations.removeIf(equation -> equation.findUnknown(start, end) < end);
      endSequence = newEndSequence;
    }
  }

  private List<Solution> addEquation(Equation equation) {
    for (Equation row : equations) {
      equation.addMultiple(row, equation.getCoefficient(row.pivot));
    }
    long pivot = equation.findUnknown(getStartSequence(), endSequence);
    if (pivot == endSequence) {
      return List.of();
    }
    Equation normalized = new Equation();
    normalized.addMultiple(equation, GaloisField.invertElement(equation.getCoefficient(pivot)));
    normalized.pivot = pivot;
    for (Equation row : equations) {
      row.addMultiple(normalized, row.getCoefficient(pivot));
    }
    equations.add(normalized);
    List<Equation> solved = equations.stream().filter(this::hasOneUnknown).toList();
    equations.removeAll(solved);
    return solved.stream().map(row -> new Solution(row.pivot, row.value)).toList();
  }

  private boolean hasOneUnknown(Equation equation) {
    return equation.findUnknown(getStartSequence(), endSequence) == equation.pivot
        && equation.findUnknown(equation.pivot + 1, endSequence) == endSequence;
  }
}
