package org.zinnia.protocol.entry;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.UUID;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.crypto.PublicKey;

/** What an entry asks for: a kind byte and a 40-byte body, padded with zeros. */
public sealed interface Operation extends Encodable {
  int LENGTH = 41;

  int TRANSFER = 1;
  int CANCEL = 2;
  int REGISTER_GATEWAY = 3;
  int REVOKE_GATEWAY = 4;
  int OPEN_ACCOUNT = 5;
  int ROTATE_ADMIN_KEY = 6;
  int APPROVE_FUNDING_ACCOUNT = 7;

  /** Moves {@code amount} minor units. A repayment reuses the {@code reference}. */
  record Transfer(long debitAccount, long creditAccount, long amount, UUID reference)
      implements Operation {}

  /** Consumes a sequence number, which turns an unknown outcome into a known one. */
  record Cancel() implements Operation {}

  record RegisterGateway(int gatewayId, PublicKey key) implements Operation {}

  record RevokeGateway(int gatewayId) implements Operation {}

  record OpenAccount(long accountId, int currency) implements Operation {}

  record RotateAdminKey(PublicKey key) implements Operation {}

  /** One bank's approval. The account opens when an admin quorum has approved the same values. */
  record ApproveFundingAccount(long accountId, int currency, long creditLimit)
      implements Operation, Comparable<ApproveFundingAccount> {
    private static final Comparator<ApproveFundingAccount> ORDER =
        Comparator.comparingLong(ApproveFundingAccount::accountId)
            .thenComparingInt(ApproveFundingAccount::currency)
            .thenComparingLong(ApproveFundingAccount::creditLimit);

    /** A hash table uses this order if a bank chooses values with equal hash codes. */
    @Override
    public int compareTo(ApproveFundingAccount other) {
      return ORDER.compare(this, other);
    }
  }

  /** Bytes that are no operation. Such an entry is rejected, so it can still have a receipt. */
  record Malformed(String hex) implements Operation {}

  static Operation read(ByteReader reader) {
    byte[] bytes = reader.readBytes(LENGTH);
    ByteReader body = new ByteReader(ByteBuffer.wrap(bytes));
    Operation operation =
        switch (body.readByte()) {
          case TRANSFER ->
              new Transfer(
                  body.readLong(),
                  body.readLong(),
                  body.readLong(),
                  new UUID(body.readLong(), body.readLong()));
          case CANCEL -> new Cancel();
          case REGISTER_GATEWAY -> new RegisterGateway(body.readInt(), body.readKey());
          case REVOKE_GATEWAY -> new RevokeGateway(body.readInt());
          case OPEN_ACCOUNT -> new OpenAccount(body.readLong(), body.readInt());
          case ROTATE_ADMIN_KEY -> new RotateAdminKey(body.readKey());
          case APPROVE_FUNDING_ACCOUNT ->
              new ApproveFundingAccount(body.readLong(), body.readInt(), body.readLong());
          default -> null;
        };
    boolean isCanonical =
        operation instanceof Transfer
            || (operation != null && Arrays.equals(operation.encode(), bytes));
    return operation != null && isCanonical
        ? operation
        : new Malformed(HexFormat.of().formatHex(bytes));
  }

  @Override
  default void write(ByteWriter writer) {
    int end = writer.getLength() + LENGTH;
    switch (this) {
      case Transfer transfer ->
          writer
              .writeByte(TRANSFER)
              .writeLong(transfer.debitAccount)
              .writeLong(transfer.creditAccount)
              .writeLong(transfer.amount)
              .writeLong(transfer.reference.getMostSignificantBits())
              .writeLong(transfer.reference.getLeastSignificantBits());
      case Cancel unused -> writer.writeByte(CANCEL);
      case RegisterGateway(int gatewayId, PublicKey key) ->
          writer.writeByte(REGISTER_GATEWAY).writeInt(gatewayId).writeKey(key);
      case RevokeGateway(int gatewayId) -> writer.writeByte(REVOKE_GATEWAY).writeInt(gatewayId);
      case OpenAccount(long accountId, int currency) ->
          writer.writeByte(OPEN_ACCOUNT).writeLong(accountId).writeInt(currency);
      case RotateAdminKey(PublicKey key) -> writer.writeByte(ROTATE_ADMIN_KEY).writeKey(key);
      case ApproveFundingAccount(long accountId, int currency, long creditLimit) ->
          writer
              .writeByte(APPROVE_FUNDING_ACCOUNT)
              .writeLong(accountId)
              .writeInt(currency)
              .writeLong(creditLimit);
      case Malformed(String hex) -> writer.writeBytes(HexFormat.of().parseHex(hex));
    }
    while (writer.getLength() < end) {
      writer.writeByte(0);
    }
  }
}
