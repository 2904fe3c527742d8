package org.zinnia.protocol.crypto.fixedkey;

import static org.zinnia.protocol.crypto.fixedkey.VectorField.ELEMENT_SIZE;
import static org.zinnia.protocol.crypto.fixedkey.VectorField.LANES;

import org.zinnia.protocol.crypto.curve.Field;
import org.zinnia.protocol.crypto.curve.FieldInverter;
import org.zinnia.protocol.crypto.curve.Point;

/** Encodes the points of a batch, with Montgomery's trick in each vector lane. Not thread-safe. */
final class VectorEncoder {
  // Offsets within a group's registers. PRODUCT is that of Z over this and all earlier groups.
  private static final int X = 0;
  private static final int Y = X + ELEMENT_SIZE;
  private static final int Z = Y + ELEMENT_SIZE;
  private static final int PRODUCT = Z + ELEMENT_SIZE;
  private static final int GROUP_SIZE = PRODUCT + ELEMENT_SIZE;

  private final long[] registers = new long[SignatureBatch.CAPACITY / LANES * GROUP_SIZE];
  private final FieldInverter inverter = new FieldInverter();
  private final long[][] products = Field.createElements(LANES);
  private final long[][] inverses = Field.createElements(LANES);
  private final Point point = new Point();

  /** {@code source} has X, Y and Z from {@code offset}. Idle lanes must have points too. */
  void setPoints(int firstSlot, long[] source, int offset) {
    System.arraycopy(source, offset, registers, firstSlot / LANES * GROUP_SIZE, PRODUCT);
  }

  /** Implements {@link Kernel#encodePoints}. */
  boolean encodePoints(int count, long[] encodings) {
    long[] r = registers;
    int last = (count - 1) / LANES * GROUP_SIZE;
    System.arraycopy(r, Z, r, PRODUCT, ELEMENT_SIZE);
    for (int group = GROUP_SIZE; group <= last; group += GROUP_SIZE) {
      VectorField.multiply(r, group + PRODUCT, group - GROUP_SIZE + PRODUCT, group + Z);
    }
    // The inverse of a single value would not be reduced.
    if (!invertLanes(last + PRODUCT, Math.clamp(count, 2, LANES))) {
      return false;
    }
    // Each group's PRODUCT becomes the inverse of its Z.
    int runningInverse = last + PRODUCT;
    for (int group = last; group > 0; group -= GROUP_SIZE) {
      int previous = group - GROUP_SIZE + PRODUCT;
      VectorField.multiply(r, group + Z, runningInverse, group + Z);
      VectorField.multiply(r, group + PRODUCT, runningInverse, previous);
      runningInverse = group + Z;
    }
    System.arraycopy(r, runningInverse, r, PRODUCT, ELEMENT_SIZE);
    for (int slot = 0; slot < count; slot++) {
      int group = slot / LANES * GROUP_SIZE;
      if (slot % LANES == 0) {
        VectorField.multiply(r, group + X, group + X, group + PRODUCT);
        VectorField.multiply(r, group + Y, group + Y, group + PRODUCT);
      }
      VectorField.extractLane(point.x, r, group + X + slot % LANES);
      VectorField.extractLane(point.y, r, group + Y + slot % LANES);
      point.encodeAffine(encodings, slot * Field.WORD_COUNT);
    }
    return true;
  }

  private boolean invertLanes(int offset, int laneCount) {
    for (int lane = 0; lane < laneCount; lane++) {
      VectorField.extractLane(products[lane], registers, offset + lane);
    }
    if (!inverter.invertAll(inverses, products, laneCount)) {
      return false;
    }
    for (int lane = 0; lane < laneCount; lane++) {
      VectorField.insertLane(registers, offset + lane, inverses[lane]);
    }
    return true;
  }
}
