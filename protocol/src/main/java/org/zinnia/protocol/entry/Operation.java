package org.zinnia.protocol.entry;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.OmittedIfNull;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.hash.Digest;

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

  /** The highest code that version 0.1.0 decodes. Under its rules any higher one is malformed. */
  int LAST_ORIGINAL_CODE = APPROVE_FUNDING_ACCOUNT;

  int TRANSFER_WITH_DEADLINE = 8;
  int LIMIT_GATEWAY = 9;
  int APPROVE_SUSPENSION = 10;
  int APPROVE_CREDIT_LIMIT = 11;
  int APPROVE_DEADLINES = 12;
  int CLAIM = 13;
  int RESERVATION = 14;
  int PROVE_ADMIN_KEY = 15;
  int IMPORT = 16;
  int COMPLETE_IMPORT = 17;
  int APPROVE_RETENTION = 18;
  int APPROVE_ACCOUNT_LIMIT = 19;

  /**
   * The codes from this one on are reserved for later operations that change balances. The body of
   * each begins with the ids of the two accounts, so that an older client knows whom it concerns.
   */
  int FIRST_BALANCE_CODE = 128;

  /**
   * Moves {@code amount} minor units. A repayment reuses the {@code reference}.
   *
   * @param notAfterMillis if not null, no block with a later time executes the transfer
   */
  record Transfer(
      long debitAccount,
      long creditAccount,
      long amount,
      UUID reference,
      @OmittedIfNull @Nullable Long notAfterMillis)
      implements Operation {
    /** A deadline takes the 3 highest bytes of each account id, which no bank uses. */
    static final int SHORT_ACCOUNT_BITS = 40;

    static final long SHORT_ACCOUNT_MASK = (1L << SHORT_ACCOUNT_BITS) - 1;
    static final int DEADLINE_BITS = 48;

    /** Throws {@link IllegalArgumentException} for a deadline that has no encoding. */
    public Transfer {
      if (notAfterMillis != null && notAfterMillis >>> DEADLINE_BITS != 0) {
        throw new IllegalArgumentException(
            "notAfterMillis=" + notAfterMillis + " is not in 0..2^48 - 1");
      }
      if (notAfterMillis != null && (debitAccount | creditAccount) >>> SHORT_ACCOUNT_BITS != 0) {
        throw new IllegalArgumentException(
            "a transfer with a deadline needs bank ids below 256, but has debitAccount=%s and creditAccount=%s"
                .formatted(Ids.formatAccountId(debitAccount), Ids.formatAccountId(creditAccount)));
      }
    }

    public Transfer(long debitAccount, long creditAccount, long amount, UUID reference) {
      this(debitAccount, creditAccount, amount, reference, null);
    }

    public boolean movesSameFunds(Transfer other) {
      return debitAccount == other.debitAccount
          && creditAccount == other.creditAccount
          && amount == other.amount;
    }

    /**
     * Returns this transfer with {@code notAfter}, rounded down to a millisecond, as its deadline.
     */
    public Transfer withDeadline(Instant notAfter) {
      return new Transfer(debitAccount, creditAccount, amount, reference, notAfter.toEpochMilli());
    }

    static long packFirstWord(long notAfterMillis, long debitAccount) {
      return notAfterMillis << (Long.SIZE - DEADLINE_BITS)
          | debitAccount >>> (Long.SIZE - SHORT_ACCOUNT_BITS);
    }

    static long packSecondWord(long debitAccount, long creditAccount) {
      return debitAccount << SHORT_ACCOUNT_BITS | creditAccount;
    }

    private static Transfer readWithDeadline(ByteReader body) {
      long high = body.readLong();
      long low = body.readLong();
      return new Transfer(
          (high << (Long.SIZE - SHORT_ACCOUNT_BITS) | low >>> SHORT_ACCOUNT_BITS)
              & SHORT_ACCOUNT_MASK,
          low & SHORT_ACCOUNT_MASK,
          body.readLong(),
          new UUID(body.readLong(), body.readLong()),
          high >>> (Long.SIZE - DEADLINE_BITS));
    }

    private void writeBody(ByteWriter writer) {
      if (notAfterMillis == null) {
        writer.writeByte(TRANSFER).writeLong(debitAccount).writeLong(creditAccount);
      } else {
        writer
            .writeByte(TRANSFER_WITH_DEADLINE)
            .writeLong(packFirstWord(notAfterMillis, debitAccount))
            .writeLong(packSecondWord(debitAccount, creditAccount));
      }
      writer
          .writeLong(amount)
          .writeLong(reference.getMostSignificantBits())
          .writeLong(reference.getLeastSignificantBits());
    }
  }

  /**
   * Consumes its id, which turns an unknown outcome into a known one.
   *
   * @param keyHash only in version 3: the payment id of the cancelled order's idempotency key
   */
  record Cancel(@OmittedIfNull @Nullable UUID keyHash) implements Operation {
    private static final UUID NO_KEY_HASH = new UUID(0, 0);

    public Cancel {
      if (NO_KEY_HASH.equals(keyHash)) {
        throw new IllegalArgumentException("keyHash is 0, expected a nonzero value or none");
      }
    }

    public Cancel() {
      this(null);
    }

    private static Cancel readBody(ByteReader body) {
      UUID keyHash = new UUID(body.readLong(), body.readLong());
      return new Cancel(keyHash.equals(NO_KEY_HASH) ? null : keyHash);
    }

    private void writeBody(ByteWriter writer) {
      writer.writeByte(CANCEL);
      if (keyHash != null) {
        writer
            .writeLong(keyHash.getMostSignificantBits())
            .writeLong(keyHash.getLeastSignificantBits());
      }
    }
  }

  record RegisterGateway(int gatewayId, PublicKey key) implements Operation {}

  record RevokeGateway(int gatewayId) implements Operation {}

  record OpenAccount(long accountId, int currency) implements Operation {}

  /** Needs a proof of possession; see {@link KeyPossession#createRotation}. */
  record RotateAdminKey(PublicKey key) implements Operation {}

  /**
   * 32 bytes of the signature that {@link KeyPossession} describes. It replaces an earlier part.
   */
  record ProveAdminKey(boolean isSecondPart, Digest part) implements Operation {}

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

  record LimitGateway(int gatewayId, GatewayLimits limits) implements Operation {}

  /**
   * One bank's approval to stop or resume the transfers that {@code bank} sends.
   *
   * @param versionMillis the time of the proposal; the latest decision holds
   */
  record ApproveSuspension(int bank, boolean isSuspended, long versionMillis)
      implements Operation {}

  /** One bank's approval of an open account's new credit limit, versioned like a suspension. */
  record ApproveCreditLimit(long accountId, long creditLimit, long versionMillis)
      implements Operation {}

  /** One bank's approval of transfers with a deadline, on a chain that version 0.1.0 started. */
  record ApproveDeadlines() implements Operation {}

  /**
   * Makes {@code token} the gateway's current one, so that entries signed with another are skipped.
   * It applies if {@code previousToken} is current, {@code token} is positive, and no ordinary
   * number from {@code firstSequence} on is used. See {@link Claims}.
   */
  record Claim(int previousToken, int token, long firstSequence) implements Operation {}

  /**
   * Reserves {@code reference} for one idempotency key of the sender, before that key's transfer.
   * It binds only senders that reserve: no transfer is checked against it.
   *
   * @param keyHash as in an {@link Abort}
   * @param attempt one above {@link #FIRST_ATTEMPT} replaces the sender's reservation for another
   *     key, if that has a lower one
   */
  record Reservation(UUID reference, UUID keyHash, long attempt) implements Operation {
    /** The lowest attempt. Unlike any other, another gateway's reservation rejects it. */
    public static final long ONLY_ATTEMPT = 0;

    /** The attempt of a sender that knows no failed holder of the reference. */
    public static final long FIRST_ATTEMPT = 1;
  }

  /**
   * Gives its payment id to an entry of versions 1 to 3, whose receipt then stands for that id. It
   * is a cancel unless {@code oldGatewayId} is of the same bank and has used {@code oldSequence}.
   */
  record Import(int oldGatewayId, long oldSequence) implements Operation {}

  /** Ends the bank's imports, and admits its transfers and cancels. */
  record CompleteImport() implements Operation {}

  /** One bank's approval of a new retention, versioned like a suspension. */
  record ApproveRetention(Retention retention, long versionMillis) implements Operation {}

  /** One bank's approval that {@code bank} may have {@code pageCount} account pages. */
  record ApproveAccountLimit(int bank, int pageCount) implements Operation {
    public static final int ACCOUNTS_PER_PAGE = 512;
    public static final int DEFAULT_PAGE_COUNT = 1 << 15;
    public static final int MAXIMUM_PAGE_COUNT = 1 << 21;

    public static boolean isValidPageCount(long pageCount) {
      return pageCount > DEFAULT_PAGE_COUNT && pageCount <= MAXIMUM_PAGE_COUNT;
    }
  }

  /** Bytes that are no operation. Such an entry is rejected, so it can still have a receipt. */
  record Malformed(String hex) implements Operation {
    /** Returns the operation that these bytes are now, if version 0.1.0 could not decode them. */
    public Operation decodeNewerCode() {
      byte[] bytes = HexFormat.of().parseHex(hex);
      if (bytes.length != LENGTH || !HexFormat.of().formatHex(bytes).equals(hex)) {
        return this;
      }
      Operation decoded = ByteReader.decode(bytes, Operation::read);
      boolean isNewer =
          bytes[0] > LAST_ORIGINAL_CODE
              || (decoded instanceof Cancel cancel && cancel.keyHash() != null);
      return isNewer ? decoded : this;
    }
  }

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
          case CANCEL -> Cancel.readBody(body);
          case REGISTER_GATEWAY -> new RegisterGateway(body.readInt(), body.readKey());
          case REVOKE_GATEWAY -> new RevokeGateway(body.readInt());
          case OPEN_ACCOUNT -> new OpenAccount(body.readLong(), body.readInt());
          case ROTATE_ADMIN_KEY -> new RotateAdminKey(body.readKey());
          case APPROVE_FUNDING_ACCOUNT ->
              new ApproveFundingAccount(body.readLong(), body.readInt(), body.readLong());
          case TRANSFER_WITH_DEADLINE -> Transfer.readWithDeadline(body);
          // The role follows the code, the gateway id and the version.
          case LIMIT_GATEWAY ->
              Byte.toUnsignedInt(bytes[1 + 2 * Integer.BYTES]) < GatewayLimits.Role.values().length
                  ? new LimitGateway(body.readInt(), GatewayLimits.read(body))
                  : null;
          case APPROVE_SUSPENSION ->
              new ApproveSuspension(body.readByte(), body.readByte() != 0, body.readLong());
          case APPROVE_CREDIT_LIMIT ->
              new ApproveCreditLimit(body.readLong(), body.readLong(), body.readLong());
          case APPROVE_DEADLINES -> new ApproveDeadlines();
          case RESERVATION ->
              new Reservation(
                  new UUID(body.readLong(), body.readLong()),
                  new UUID(body.readLong(), body.readLong()),
                  body.readLong());
          case CLAIM -> new Claim(body.readInt(), body.readInt(), body.readLong());
          case PROVE_ADMIN_KEY -> new ProveAdminKey(body.readByte() != 0, Digest.read(body));
          case IMPORT -> new Import(body.readInt(), body.readLong());
          case COMPLETE_IMPORT -> new CompleteImport();
          case APPROVE_RETENTION -> new ApproveRetention(Retention.read(body), body.readLong());
          case APPROVE_ACCOUNT_LIMIT -> new ApproveAccountLimit(body.readByte(), body.readInt());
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
      case Transfer transfer -> transfer.writeBody(writer);
      case Cancel cancel -> cancel.writeBody(writer);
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
      case LimitGateway(int gatewayId, GatewayLimits limits) ->
          writer.writeByte(LIMIT_GATEWAY).writeInt(gatewayId).write(limits);
      case ApproveSuspension(int bank, boolean isSuspended, long versionMillis) ->
          writer
              .writeByte(APPROVE_SUSPENSION)
              .writeByte(bank)
              .writeBoolean(isSuspended)
              .writeLong(versionMillis);
      case ApproveCreditLimit(long accountId, long creditLimit, long versionMillis) ->
          writer
              .writeByte(APPROVE_CREDIT_LIMIT)
              .writeLong(accountId)
              .writeLong(creditLimit)
              .writeLong(versionMillis);
      case ApproveDeadlines unused -> writer.writeByte(APPROVE_DEADLINES);
      case Reservation(UUID reference, UUID keyHash, long attempt) ->
          writer
              .writeByte(RESERVATION)
              .writeLong(reference.getMostSignificantBits())
              .writeLong(reference.getLeastSignificantBits())
              .writeLong(keyHash.getMostSignificantBits())
              .writeLong(keyHash.getLeastSignificantBits())
              .writeLong(attempt);
      case Claim(int previousToken, int token, long firstSequence) ->
          writer.writeByte(CLAIM).writeInt(previousToken).writeInt(token).writeLong(firstSequence);
      case ProveAdminKey(boolean isSecondPart, Digest part) ->
          writer.writeByte(PROVE_ADMIN_KEY).writeBoolean(isSecondPart).write(part);
      case Import(int oldGatewayId, long oldSequence) ->
          writer.writeByte(IMPORT).writeInt(oldGatewayId).writeLong(oldSequence);
      case CompleteImport unused -> writer.writeByte(COMPLETE_IMPORT);
      case ApproveRetention(Retention retention, long versionMillis) ->
          writer.writeByte(APPROVE_RETENTION).write(retention).writeLong(versionMillis);
      case ApproveAccountLimit(int bank, int pageCount) ->
          writer.writeByte(APPROVE_ACCOUNT_LIMIT).writeByte(bank).writeInt(pageCount);
      case Malformed(String hex) -> writer.writeBytes(HexFormat.of().parseHex(hex));
    }
    while (writer.getLength() < end) {
      writer.writeByte(0);
    }
  }
}
