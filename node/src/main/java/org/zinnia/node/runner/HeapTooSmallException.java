package org.zinnia.node.runner;

import org.zinnia.protocol.memory.HeapBudget;

/** The node's state does not fit its heap, so a restart with the same options is useless. */
public final class HeapTooSmallException extends RuntimeException {
  private static final long serialVersionUID = 1;

  HeapTooSmallException(HeapBudget budget) {
    super(describeShortage(budget));
  }

  static String describeShortage(HeapBudget budget) {
    // A collector hides up to an eighth of -Xmx from the program.
    long optionMebibytes = Math.ceilDiv(budget.getRequiredHeapBytes() * 8 / 7, 1 << 20);
    return "the heap has %d MiB, which is too little for a node whose accounts and gateways take %d MiB; set at least -Xmx%dm in ZINNIA_JAVA_OPTS, or add memory"
        .formatted(
            budget.getHeapBytes() >> 20,
            budget.getStateSize().getLedgerBytes() >> 20,
            optionMebibytes);
  }
}
