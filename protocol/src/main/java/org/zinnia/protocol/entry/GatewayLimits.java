package org.zinnia.protocol.entry;

import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/**
 * What a gateway may debit. Amounts are minor units of the debit account's currency.
 *
 * @param version replaces any lower one; a gateway that was never limited has 0
 * @param firstIndex the lowest account index that the gateway may debit, unsigned
 * @param lastIndex the highest, unsigned
 * @param periodLimit the sum of the amounts in one period
 * @param periodSeconds periods begin at its multiples since 1970; 0 if there is no period limit
 */
public record GatewayLimits(
    int version,
    Role role,
    int firstIndex,
    int lastIndex,
    long transferLimit,
    long periodLimit,
    int periodSeconds)
    implements Encodable {
  /** Ordinals are part of the format. */
  public enum Role {
    READ_ONLY,
    /** May debit only accounts without a credit limit. */
    PAYING,
    /** May also debit funding accounts. */
    FUNDING
  }

  public static final long NO_LIMIT = Long.MAX_VALUE;

  /** Those of a gateway in the genesis, or of one that was registered under the original rules. */
  public static final GatewayLimits UNRESTRICTED =
      new GatewayLimits(0, Role.FUNDING, 0, -1, NO_LIMIT, NO_LIMIT, 0);

  /** Those of a newly registered gateway. */
  public static final GatewayLimits INITIAL =
      new GatewayLimits(0, Role.PAYING, 0, -1, NO_LIMIT, NO_LIMIT, 0);

  public static GatewayLimits read(ByteReader reader) {
    return new GatewayLimits(
        reader.readInt(),
        reader.readEnum(Role.values()),
        reader.readInt(),
        reader.readInt(),
        reader.readLong(),
        reader.readLong(),
        reader.readInt());
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeInt(version)
        .writeByte(role.ordinal())
        .writeInt(firstIndex)
        .writeInt(lastIndex)
        .writeLong(transferLimit)
        .writeLong(periodLimit)
        .writeInt(periodSeconds);
  }

  public boolean isValid() {
    return version >= 0
        && Integer.compareUnsigned(firstIndex, lastIndex) <= 0
        && transferLimit >= 0
        && periodLimit >= 0
        && (periodLimit == NO_LIMIT ? periodSeconds == 0 : periodSeconds > 0);
  }

  public boolean hasPeriodLimit() {
    return periodSeconds != 0;
  }

  /** Ignores the bank bits of {@code accountId}. */
  public boolean containsAccount(long accountId) {
    int index = Ids.getAccountIndex(accountId);
    return Integer.compareUnsigned(firstIndex, index) <= 0
        && Integer.compareUnsigned(index, lastIndex) <= 0;
  }

  /** Returns the start of the period that contains {@code timeMillis}. Needs a period limit. */
  public long computePeriodStartMillis(long timeMillis) {
    return timeMillis - Math.floorMod(timeMillis, periodSeconds * 1000L);
  }
}
