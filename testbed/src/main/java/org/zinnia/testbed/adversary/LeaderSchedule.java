package org.zinnia.testbed.adversary;

import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;

/** Temporary: to be replaced by the consensus module's class of this name. */
record LeaderSchedule(Digest chainId, int epoch, BankSet banks) {
  int getLeader(long view) {
    return banks.toArray()[(int) (view % banks.size())];
  }
}
