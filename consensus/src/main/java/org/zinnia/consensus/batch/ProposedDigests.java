package org.zinnia.consensus.batch;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.hash.Digest;

/**
 * The missing batches that each leader has named. A leader can name any number, also after its
 * view, so it displaces only its own.
 */
final class ProposedDigests {
  /** A proposal that is next in turn names its batches again. */
  private static final int COUNT_PER_LEADER = 4_096;

  private final Map<Integer, LinkedHashSet<Digest>> digestsByLeader = new TreeMap<>();

  /** Returns the leader's oldest digest if that had to be dropped, or null. */
  @Nullable Digest addDigest(Digest digest, int leader) {
    LinkedHashSet<Digest> digests =
        digestsByLeader.computeIfAbsent(leader, _ -> new LinkedHashSet<>());
    digests.add(digest);
    return digests.size() > COUNT_PER_LEADER ? digests.removeFirst() : null;
  }

  void removeDigest(Digest digest) {
    digestsByLeader.values().removeIf(digests -> digests.remove(digest) && digests.isEmpty());
  }

  BankSet findLeaders(Digest digest) {
    return BankSet.of(
        digestsByLeader.entrySet().stream()
            .filter(entry -> entry.getValue().contains(digest))
            .mapToInt(Map.Entry::getKey)
            .toArray());
  }
}
