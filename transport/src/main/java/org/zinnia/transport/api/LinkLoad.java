package org.zinnia.transport.api;

/** Whether a link keeps up with new batches. A stalled link is no sign of too many of them. */
public enum LinkLoad {
  NORMAL,

  /** Packets wait in a queue on the path. */
  QUEUED,

  /** Batches are being sent, but more slowly than they are added. */
  BACKLOGGED
}
