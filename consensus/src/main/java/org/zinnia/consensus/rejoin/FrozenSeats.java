package org.zinnia.consensus.rejoin;

import org.zinnia.consensus.context.Peer;
import org.zinnia.consensus.context.ReplicaContext;
import org.zinnia.consensus.message.GossipMessage;
import org.zinnia.protocol.committee.BankSet;

/**
 * The seats that have announced a durable freeze of the current epoch.
 *
 * <p>A report is evidence together with any later commit vote, and its signer can lose it. So a
 * replica reports only once these seats are sufficient, and a starting replica that is not frozen
 * counts no answer from them. Too few others then remain for it to vote in this epoch again.
 */
public final class FrozenSeats {
  private final ReplicaContext context;
  private BankSet peerSeats = BankSet.EMPTY;
  private boolean isOwnFreezeDurable;

  public FrozenSeats(ReplicaContext context) {
    this.context = context;
  }

  public void beginEpoch() {
    peerSeats = BankSet.EMPTY;
    isOwnFreezeDurable = false;
  }

  public void onStatus(Peer peer, GossipMessage.Status status) {
    if (status.epoch() == context.getEpoch() && status.reporters().contains(peer.getBank())) {
      peerSeats = peerSeats.add(peer.getBank());
    }
  }

  /** The cause of this replica's freeze of {@code epoch} is on disk. */
  public void onFreezeSynced(int epoch) {
    isOwnFreezeDurable |= epoch == context.getEpoch();
  }

  public boolean isOwnFreezeDurable() {
    return isOwnFreezeDurable;
  }

  public BankSet getSeats() {
    return markOwnSeat(peerSeats);
  }

  /** Returns {@code seats} with this replica's seat if its freeze is durable, and else without. */
  public BankSet markOwnSeat(BankSet seats) {
    int bank = context.getPeers().getOwnBank();
    BankSet ownSeat = bank < 0 ? BankSet.EMPTY : BankSet.of(bank);
    return isOwnFreezeDurable ? seats.union(ownSeat) : seats.subtract(ownSeat);
  }
}
