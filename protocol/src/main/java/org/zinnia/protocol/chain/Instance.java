package org.zinnia.protocol.chain;

/** The two runs of consensus in an epoch. Ordinals are part of the format. */
public enum Instance {
  MAIN,
  EPOCH_CHANGE
}
