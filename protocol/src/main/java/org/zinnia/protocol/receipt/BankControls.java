package org.zinnia.protocol.receipt;

import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.GatewayLimits;
import org.zinnia.protocol.entry.Operation;

/**
 * The last part of a bank's registry: its gateways' limits and the consortium's decisions. It takes
 * no bytes while it is empty, so a state of version 0.1.0 keeps its root.
 *
 * @param gateways by ascending id, those whose limits are not {@link GatewayLimits#UNRESTRICTED}
 * @param suspensions the decisions on this bank's suspension, oldest first
 * @param creditVersions by ascending account id
 * @param approvals this bank's unexpired approvals of decisions, by ascending encoding
 * @param resetCount how often the consortium has reset this bank's admin key
 */
public record BankControls(
    List<GatewayControl> gateways,
    List<Suspension> suspensions,
    List<CreditVersion> creditVersions,
    List<Operation> approvals,
    int resetCount)
    implements Encodable {
  public static final BankControls EMPTY =
      new BankControls(List.of(), List.of(), List.of(), List.of(), 0);

  /**
   * The limits of one gateway, and their use.
   *
   * @param height that of the block that applied {@code limits}, or 0 for version 0
   * @param periodAmount the sum of the amounts in the period from {@code periodStartMillis}
   */
  public record GatewayControl(
      int gatewayId, GatewayLimits limits, long height, long periodStartMillis, long periodAmount)
      implements Encodable {
    static GatewayControl read(ByteReader reader) {
      return new GatewayControl(
          reader.readInt(),
          GatewayLimits.read(reader),
          reader.readCounter("limit height"),
          reader.readLong(),
          reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeInt(gatewayId)
          .write(limits)
          .writeLong(height)
          .writeLong(periodStartMillis)
          .writeLong(periodAmount);
    }
  }

  /** A suspension or resumption, and the height of the block in which it reached its quorum. */
  public record Suspension(long height, long versionMillis, boolean isSuspended)
      implements Encodable {
    static Suspension read(ByteReader reader) {
      return new Suspension(
          reader.readCounter("suspension height"), reader.readLong(), reader.readBoolean());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(height).writeLong(versionMillis).writeBoolean(isSuspended);
    }
  }

  /** The version of the last decision on an account's credit limit. */
  public record CreditVersion(long accountId, long versionMillis) implements Encodable {
    static CreditVersion read(ByteReader reader) {
      return new CreditVersion(reader.readLong(), reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeLong(accountId).writeLong(versionMillis);
    }
  }

  /** Reads the rest of a registry. */
  public static BankControls read(ByteReader reader) {
    if (!reader.hasRemaining()) {
      return EMPTY;
    }
    BankControls controls =
        new BankControls(
            reader.readList("limited gateways", Integer.MAX_VALUE, GatewayControl::read),
            reader.readList("suspensions", Integer.MAX_VALUE, Suspension::read),
            reader.readList("creditVersions", Integer.MAX_VALUE, CreditVersion::read),
            reader.readList("decision approvals", Integer.MAX_VALUE, Operation::read),
            reader.readInt("resetCount", Integer.MAX_VALUE));
    InvalidDataException.require(!controls.equals(EMPTY), "a registry has 20 trailing zero bytes");
    return controls;
  }

  @Override
  public void write(ByteWriter writer) {
    if (!equals(EMPTY)) {
      writer
          .writeList(gateways)
          .writeList(suspensions)
          .writeList(creditVersions)
          .writeList(approvals)
          .writeInt(resetCount);
    }
  }

  public boolean isSuspended() {
    return !suspensions.isEmpty() && suspensions.getLast().isSuspended;
  }

  /** The gateway must be registered. */
  public GatewayLimits getLimits(int gatewayId) {
    int index =
        Collections.binarySearch(
            gateways,
            new GatewayControl(gatewayId, GatewayLimits.UNRESTRICTED, 0, 0, 0),
            Comparator.comparingInt(GatewayControl::gatewayId));
    return index < 0 ? GatewayLimits.UNRESTRICTED : gateways.get(index).limits;
  }
}
