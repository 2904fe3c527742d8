package org.zinnia.ledger.state;

import java.util.List;
import org.zinnia.ledger.api.GatewayState;
import org.zinnia.ledger.api.GatewayState.Interval;
import org.zinnia.ledger.state.legacy.ClaimState;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.crypto.PublicKey;

/**
 * All replicated state of one gateway, as a snapshot stores it. The encoding omits the claims,
 * which have their own chunks.
 */
public record GatewayRecord(GatewayState state, long registrationHeight, ClaimState claims)
    implements Encodable {
  public static GatewayRecord createUnused(int gatewayId, PublicKey key, long registrationHeight) {
    return new GatewayRecord(
        new GatewayState(gatewayId, key, false, List.of(), ClaimState.NONE.nextSequence()),
        registrationHeight,
        ClaimState.NONE);
  }

  static GatewayRecord read(ByteReader reader) {
    int gatewayId = reader.readInt();
    PublicKey key = reader.readKey();
    boolean isRevoked = reader.readBoolean();
    long registrationHeight = reader.readCounter("registrationHeight");
    // A replay ignores the interval limits, so only the input's length bounds this list.
    List<Interval> intervals =
        reader.readList(
            "intervals",
            Integer.MAX_VALUE,
            element -> new Interval(element.readLong(), element.readLong()));
    long previousEnd = -1;
    for (Interval interval : intervals) {
      InvalidDataException.require(
          previousEnd < interval.start() && interval.start() < interval.end(),
          "gatewayId=%d has an empty, adjacent or unordered %s",
          gatewayId,
          interval);
      previousEnd = interval.end();
    }
    return new GatewayRecord(
        new GatewayState(gatewayId, key, isRevoked, intervals, ClaimState.NONE.nextSequence()),
        registrationHeight,
        ClaimState.NONE);
  }

  public GatewayRecord withClaims(ClaimState newClaims) {
    return new GatewayRecord(
        new GatewayState(
            state.gatewayId(),
            state.key(),
            state.isRevoked(),
            state.usedIntervals(),
            newClaims.nextSequence()),
        registrationHeight,
        newClaims);
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeInt(state.gatewayId())
        .writeKey(state.key())
        .writeBoolean(state.isRevoked())
        .writeLong(registrationHeight)
        .writeList(
            state.usedIntervals(),
            (output, interval) -> output.writeLong(interval.start()).writeLong(interval.end()));
  }
}
