package org.zinnia.simulator.adversary;

import org.zinnia.protocol.chain.Statement;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.receipt.Receipt;

/** What an {@link Adversary} has done, or what its host must do. */
public sealed interface AdversaryEvent {
  /**
   * The host must cut all links between the two sides within {@link
   * Adversary#PARTITION_DEADLINE_MILLIS}; it may do so before it sends the command. A gateway must
   * reach only its own side. Malicious replicas serve gateways of the first side only, and keep
   * their peer links to everybody.
   */
  record PartitionRequired(BankSet firstSide, BankSet secondSide) implements AdversaryEvent {}

  /** This replica has sent its first block vote of the fork to side {@code sideIndex}, 0 or 1. */
  record SideSigned(int sideIndex, Statement statement) implements AdversaryEvent {}

  /**
   * A saved receipt that no honest replica knows. The host gives it to the entry's gateway, which
   * withholds it until the reveal. Only the lowest replica that signs both sides reports it.
   */
  record HiddenReceipt(Receipt receipt) implements AdversaryEvent {}

  /** The mode has dropped, changed or injected its first message. */
  record Misbehaved(MisbehaviorMode mode) implements AdversaryEvent {}
}
