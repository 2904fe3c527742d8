package org.zinnia.transport;

import java.util.concurrent.atomic.AtomicInteger;
import org.zinnia.transport.api.Lane;

/** The state that {@link FrameReceiver} keeps for one lane of one connection. */
final class Inbox {
  final Connection connection;
  final Lane lane;

  /** The cost of the decoded messages that wait for the core thread. Any thread. */
  final AtomicInteger undeliveredCost = new AtomicInteger();

  long virtualTime;
  boolean isQueued;

  Inbox(Connection connection, Lane lane) {
    this.connection = connection;
    this.lane = lane;
  }
}
