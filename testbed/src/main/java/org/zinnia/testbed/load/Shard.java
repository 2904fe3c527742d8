package org.zinnia.testbed.load;

import java.util.List;
import java.util.stream.IntStream;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.testbed.scenario.ClusterShape;
import org.zinnia.testbed.scenario.LoadPeriod;
import org.zinnia.testbed.scenario.LoadProfile;
import org.zinnia.testbed.scenario.Scenario;

/**
 * The gateways of one load process. Gateway {@code g} runs in shard {@code g % count}, but those of
 * a hot bank, or of a trace's busy bank, are spread over the shards of its region. Shard and bank
 * {@code i} are in region {@code i % regionCount}.
 */
public record Shard(int index, int count, int regionCount) {
  public static final Shard ALL = new Shard(0, 1, 1);

  int[] listGateways(Scenario scenario) {
    ClusterShape shape = scenario.shape();
    InvalidDataException.require(
        index >= 0 && index < count && count <= shape.gatewayCount(),
        "shard %d of %d is invalid: the index must be below the count, and the count at most the %d gateways",
        index,
        count,
        shape.gatewayCount());
    InvalidDataException.require(
        regionCount > 0, "the region count is %d; expected at least 1", regionCount);
    List<LoadPeriod> periods = LoadPeriod.splitLoad(scenario);
    LoadProfile.Trace trace = scenario.load().trace();
    BankSet busyBanks = trace == null ? BankSet.EMPTY : trace.busyBanks();
    return IntStream.range(0, shape.gatewayCount())
        .filter(
            gateway ->
                index
                    == (busyBanks.contains(shape.getBank(gateway))
                            || periods.stream().anyMatch(period -> period.isHotGateway(gateway))
                        ? findRegionalShard(shape, gateway)
                        : gateway % count))
        .toArray();
  }

  /** With fewer shards than regions, a shard serves several regions. */
  private int findRegionalShard(ClusterShape shape, int gateway) {
    int bank = shape.getBank(gateway);
    int firstShard = bank % regionCount % count;
    int regionalCount = Math.ceilDiv(count - firstShard, regionCount);
    int position = bank / regionCount + gateway / shape.replicaCount();
    return firstShard + position % regionalCount * regionCount;
  }
}
