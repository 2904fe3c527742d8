package org.zinnia.consensus.engine;

import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;

/** One fixed pseudo-random permutation of an epoch's seats. View 1 has the first leader. */
public final class LeaderSchedule {
  private final int[] leaders;

  public LeaderSchedule(Digest chainId, int epoch, BankSet seats) {
    NavigableMap<Digest, Integer> order = new TreeMap<>();
    for (int bank : seats.toArray()) {
      order.put(
          Digest.compute(
              Domain.LEADER_ORDER.createWriter().write(chainId).writeInt(epoch).writeByte(bank)),
          bank);
    }
    leaders = order.values().stream().mapToInt(Integer::intValue).toArray();
  }

  public int getSeatCount() {
    return leaders.length;
  }

  public int getLeader(long view) {
    return leaders[Math.floorMod(view - 1, leaders.length)];
  }
}
