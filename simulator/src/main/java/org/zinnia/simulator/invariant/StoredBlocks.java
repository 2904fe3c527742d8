package org.zinnia.simulator.invariant;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.chain.BlockId;
import org.zinnia.protocol.epoch.DisplacedSegment;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.simulator.world.Cluster;
import org.zinnia.simulator.world.Host;

/** The blocks that every honest replica must hold besides its committed chain. */
public final class StoredBlocks {
  private StoredBlocks() {}

  /** Returns the displaced blocks of all recorded epochs that some honest disk has a header of. */
  public static List<BlockId> listDisplacedBlocks(Cluster cluster) {
    List<BlockId> ids = new ArrayList<>();
    for (EpochRecord record : cluster.getNewestHistory().getRecords()) {
      for (DisplacedSegment segment : record.decision().displaced()) {
        BlockHeader header = findHeader(cluster, segment.tip());
        while (header != null && header.height() > segment.parentHeight()) {
          ids.add(header.computeId());
          header = findHeader(cluster, header.getParentId());
        }
      }
    }
    return ids;
  }

  public static long countIntactCopies(Cluster cluster, BlockId id) {
    return cluster.getHonestHosts().stream().filter(host -> host.getDisk().isIntact(id)).count();
  }

  /** Throws if {@code host} lacks a block of which an honest replica has an intact copy. */
  static void checkRepairs(Cluster cluster, Host host, List<BlockId> ids) {
    for (BlockId id : ids) {
      Invariant.UNAVAILABLE_BLOCK_IS_FETCHED_AGAIN.check(
          cluster.getOptions(),
          host.getDisk().isIntact(id) || countIntactCopies(cluster, id) == 0,
          () -> "%s has not fetched the displaced block %s again".formatted(host, id));
    }
  }

  /** Throws if {@code host} lacks signatures that an honest replica has. */
  static void checkSignatures(Cluster cluster, Host host, List<BlockId> displacedIds) {
    Stream<BlockId> committedIds =
        LongStream.iterate(host.getDisk().getLowestHeight(), height -> height + 1)
            .mapToObj(host.getDisk()::getCommittedId)
            .takeWhile(Objects::nonNull);
    Stream.concat(committedIds, displacedIds.stream())
        .filter(id -> !host.getDisk().hasWholeBlock(id))
        .forEach(
            id ->
                Invariant.SIGNATURES_ARE_BACKFILLED.check(
                    cluster.getOptions(),
                    cluster.getHonestHosts().stream()
                        .noneMatch(
                            other ->
                                other.getDisk().isIntact(id) && other.getDisk().hasWholeBlock(id)),
                    () -> "%s has not fetched the signatures of block %s".formatted(host, id)));
  }

  private static @Nullable BlockHeader findHeader(Cluster cluster, BlockId id) {
    return cluster.getHonestHosts().stream()
        .map(host -> host.getDisk().getHeader(id))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }
}
