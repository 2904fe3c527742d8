package org.zinnia.protocol.crypto.fixedkey;

import org.zinnia.protocol.crypto.curve.Scalars;

/** The inputs of the signatures that a {@link Kernel} processes together. */
public final class SignatureGroup {
  /** The first signature's slot in its batch. */
  int firstSlot;

  int count;

  /** For each signature, {@link #hashInputLength} bytes: R, the key and the message. */
  byte[] hashInputs = {};

  int hashInputLength;

  /** For each signature, the little-endian words of S. */
  final long[] scalars;

  final int[] tableAddresses;

  SignatureGroup(int capacity) {
    scalars = new long[capacity * Scalars.WORD_COUNT];
    tableAddresses = new int[capacity];
  }
}
