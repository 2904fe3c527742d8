package org.zinnia.protocol.committee;

import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Domain;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

/** The initial members and ledger state. The hash of its encoding is the chain id. */
public record Genesis(
    String name, List<Member> members, List<Gateway> gateways, List<AccountRange> accounts)
    implements Encodable {
  public static final int MAXIMUM_GATEWAY_COUNT = 1 << 17;
  public static final int MAXIMUM_RANGE_COUNT = 1 << 22;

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

  public static Genesis read(ByteReader reader) {
    return new Genesis(
        reader.readString("name", Member.MAXIMUM_NAME_LENGTH),
        reader.readList("members", Ids.MAXIMUM_BANK_COUNT, Member::read),
        reader.readList("gateways", MAXIMUM_GATEWAY_COUNT, Gateway::read),
        reader.readList("accounts", MAXIMUM_RANGE_COUNT, AccountRange::read));
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(name).writeList(members).writeList(gateways).writeList(accounts);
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
