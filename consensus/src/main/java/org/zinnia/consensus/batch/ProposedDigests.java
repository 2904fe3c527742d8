package org.zinnia.consensus.batch;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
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

  /** Each digest maps to the seats that have announced a copy since it was named. */
  private final Map<Integer, SequencedMap<Digest, BankSet>> digestsByLeader = new TreeMap<>();

  /** Returns the leader's oldest digest if that had to be dropped, or null. */
  @Nullable Digest addDigest(Digest digest, int leader) {
    SequencedMap<Digest, BankSet> digests =
        digestsByLeader.computeIfAbsent(leader, _ -> new LinkedHashMap<>());
    digests.putIfAbsent(digest, BankSet.EMPTY);
    return digests.size() > COUNT_PER_LEADER ? digests.pollFirstEntry().getKey() : null;
  }

  void removeDigest(Digest digest) {
    digestsByLeader
        .values()
        .removeIf(digests -> digests.remove(digest) != null && digests.isEmpty());
  }

  /** Ignores a digest that no leader has named. */
  void addCopyHolder(Digest digest, int bank) {
    for (Map<Digest, BankSet> digests : digestsByLeader.values()) {
      digests.computeIfPresent(digest, (_, holders) -> holders.add(bank));
    }
  }

  BankSet findCopyHolders(Digest digest) {
    return digestsByLeader.values().stream()
        .map(digests -> digests.getOrDefault(digest, BankSet.EMPTY))
        .reduce(BankSet.EMPTY, BankSet::union);
  }

  BankSet findLeaders(Digest digest) {
    return BankSet.of(
        digestsByLeader.entrySet().stream()
            .filter(entry -> entry.getValue().containsKey(digest))
            .mapToInt(Map.Entry::getKey)
            .toArray());
  }
}
