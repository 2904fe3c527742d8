package org.zinnia.testbed.scenario;

import it.unimi.dsi.fastutil.HashCommon;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.Ids;

/**
 * A payment as the load means it: the {@code number}-th one that a gateway has created. Its id is a
 * permutation of both values, so ids are spread like the hashes of keys, and the checker can tell
 * the order of any entry without a table.
 *
 * @param gateway a testbed number. Other gateways of its bank can repeat or cancel the order.
 */
public record Order(int gateway, long number) {
  /** Returns the order of an entry, or null unless it is one of the sender's bank. */
  public static @Nullable Order fromEntry(ClusterShape shape, int senderId, EntryId id) {
    long gateway = unmixBits(id.low()) ^ id.high();
    boolean isOrder =
        !id.isSequence()
            && gateway >= 0
            && gateway < shape.gatewayCount()
            && shape.getBank((int) gateway) == Ids.getGatewayBank(senderId);
    return isOrder ? new Order((int) gateway, unmixBits(id.high()) ^ mixBits(gateway + 1)) : null;
  }

  public EntryId computeId() {
    long high = mixBits(number ^ mixBits(gateway + 1L));
    return new EntryId(high, mixBits(high ^ gateway));
  }

  private static long mixBits(long value) {
    return HashCommon.mix(HashCommon.mix(value));
  }

  private static long unmixBits(long value) {
    return HashCommon.invMix(HashCommon.invMix(value));
  }
}
