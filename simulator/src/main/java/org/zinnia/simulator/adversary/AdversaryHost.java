package org.zinnia.simulator.adversary;

import java.util.List;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.consensus.message.Message;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.SigningKey;

/** The process or simulator around an {@link Adversary}. Called on the replica's core thread. */
public interface AdversaryHost {
  /** Returns a monotonic time. */
  long getTimeMillis();

  /** Returns the wrapped replica's head. Not called while the replica is being constructed. */
  ChainHead getHead();

  /** Returns the first admin key of the replica's bank. */
  SigningKey getAdminKey();

  /** Sends to the peers with these transport keys, without passing through the adversary. */
  void send(List<PublicKey> peers, Message message);

  void reportEvent(AdversaryEvent event);
}
