package org.zinnia.protocol.committee;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.hash.Digest;

/**
 * The initial members and ledger state. The hash of its encoding is the chain id.
 *
 * @param retention null for the default
 */
public record Genesis(
    String name,
    List<Member> members,
    List<Gateway> gateways,
    List<AccountRange> accounts,
    @OmittedIfNull @Nullable Retention retention)
    implements Encodable {
  public static final int MAXIMUM_GATEWAY_COUNT = 1 << 17;
  public static final int MAXIMUM_RANGE_COUNT = 1 << 22;

  /** Added to the encoded count of members if a retention follows the accounts. */
  private static final int RETENTION_MARK = 256;

  public record Gateway(int gatewayId, PublicKey key) implements Encodable {
    static Gateway read(ByteReader reader) {
      return new Gateway(reader.readInt(), reader.readKey());
    }

    @Override
    public void write(ByteWriter writer) {
      writer.writeInt(gatewayId).writeKey(key);
    }
  }

  /** {@code count} consecutive accounts of one bank with the same opening values. */
  public record AccountRange(
      long firstAccountId, int count, int currency, long balance, long creditLimit)
      implements Encodable {
    static AccountRange read(ByteReader reader) {
      return new AccountRange(
          reader.readLong(),
          reader.readInt(),
          reader.readInt(),
          reader.readLong(),
          reader.readLong());
    }

    @Override
    public void write(ByteWriter writer) {
      writer
          .writeLong(firstAccountId)
          .writeInt(count)
          .writeInt(currency)
          .writeLong(balance)
          .writeLong(creditLimit);
    }
  }

  /** Throws {@link InvalidDataException} for an invalid retention. */
  public Genesis {
    if (retention != null && !retention.isValid()) {
      throw new InvalidDataException(
          retention + " has a value outside 1.." + Retention.MAXIMUM_VALUE);
    }
  }

  public Genesis(
      String name, List<Member> members, List<Gateway> gateways, List<AccountRange> accounts) {
    this(name, members, gateways, accounts, null);
  }

  public static Genesis read(ByteReader reader) {
    String name = reader.readString("name", Member.MAXIMUM_NAME_LENGTH);
    int markedCount = reader.readInt("members", RETENTION_MARK + Ids.MAXIMUM_BANK_COUNT);
    int memberCount = markedCount % RETENTION_MARK;
    InvalidDataException.require(
        memberCount <= Ids.MAXIMUM_BANK_COUNT,
        "members=%d is outside 0..%d",
        memberCount,
        Ids.MAXIMUM_BANK_COUNT);
    return new Genesis(
        name,
        reader.readElements(memberCount, Member::read),
        reader.readList("gateways", MAXIMUM_GATEWAY_COUNT, Gateway::read),
        reader.readList("accounts", MAXIMUM_RANGE_COUNT, AccountRange::read),
        markedCount < RETENTION_MARK ? null : Retention.read(reader));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(name).writeInt(members.size() + (retention == null ? 0 : RETENTION_MARK));
    members.forEach(writer::write);
    writer.writeList(gateways).writeList(accounts);
    if (retention != null) {
      writer.write(retention);
    }
  }

  public Retention getRetention() {
    return retention == null ? Retention.DEFAULT : retention;
  }

  public Digest computeChainId() {
    return Digest.compute(Domain.GENESIS.createWriter().write(this));
  }

  /** Returns the committee of epoch 0. */
  public Committee createCommittee() {
    NavigableMap<Integer, ReplicaIdentity> seats = new TreeMap<>();
    members.forEach(member -> seats.put(seats.size(), member.replica()));
    return new Committee(0, seats, members.stream().map(Member::adminKey).toList());
  }
}
