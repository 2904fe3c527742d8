package org.zinnia.simulator.world;

import org.zinnia.consensus.message.Message;

/** Decides the fate of each message when it is sent. */
@FunctionalInterface
public interface MessageFilter {
  enum Verdict {
    DELIVER,
    DROP,
    /** Keeps the message until {@link Network#releaseHeldMessages}. */
    HOLD
  }

  Verdict filterMessage(Host sender, Host receiver, Message message);
}
