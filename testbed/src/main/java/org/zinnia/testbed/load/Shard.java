package org.zinnia.testbed.load;

import java.util.stream.IntStream;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.testbed.scenario.ClusterShape;

/** The gateways whose number leaves the remainder {@code index} when divided by {@code count}. */
public record Shard(int index, int count) {
  public static final Shard ALL = new Shard(0, 1);

  int[] listGateways(ClusterShape shape) {
    InvalidDataException.require(
        index >= 0 && index < count && count <= shape.gatewayCount(),
        "shard %d of %d is invalid: the index must be below the count, and the count at most the %d gateways",
        index,
        count,
        shape.gatewayCount());
    return IntStream.iterate(
            index, gateway -> gateway < shape.gatewayCount(), gateway -> gateway + count)
        .toArray();
  }
}
