package org.zinnia.ledger.state;

import java.util.List;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.committee.BankSet;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Retention;

/**
 * The replicated state that version 4 adds, as a snapshot stores it.
 *
 * @param upgradeHeight of the first block of version 4, or 0 if there is none yet
 * @param retentionVersion of the decision that set {@code retention}, or 0 for the genesis
 * @param entryCount the number of results from the upgrade block on
 * @param pageLimits by bank, up to the last bank whose limit a decision has raised; otherwise 0
 */
public record PaymentRecord(
    long upgradeHeight,
    BankSet importingBanks,
    Retention retention,
    long retentionVersion,
    long entryCount,
    HorizonState horizon,
    List<Integer> pageLimits)
    implements Encodable {
  /** A snapshot omits this value, so that the states of versions 1 to 3 keep their roots. */
  public static final PaymentRecord DEFAULT = createInitial(Retention.DEFAULT);

  static PaymentRecord createInitial(Retention retention) {
    return new PaymentRecord(0, BankSet.EMPTY, retention, 0, 0, HorizonState.INITIAL, List.of());
  }

  public static PaymentRecord read(ByteReader reader) {
    long upgradeHeight = reader.readCounter("upgradeHeight");
    BankSet importingBanks = BankSet.read(reader);
    Retention retention = Retention.read(reader);
    InvalidDataException.require(retention.isValid(), "invalid %s", retention);
    long retentionVersion = reader.readLong();
    long entryCount = reader.readCounter("entryCount");
    HorizonState horizon = HorizonState.read(reader);
    List<Integer> pageLimits = reader.hasRemaining() ? readPageLimits(reader) : List.of();
    if (reader.hasRemaining()) {
      horizon = horizon.withLoweredExpiries(readLoweredExpiries(reader));
    }
    return new PaymentRecord(
        upgradeHeight,
        importingBanks,
        retention,
        retentionVersion,
        entryCount,
        horizon,
        pageLimits);
  }

  private static List<Integer> readPageLimits(ByteReader reader) {
    List<Integer> limits =
        reader.readList("pageLimits", Ids.MAXIMUM_BANK_COUNT, ByteReader::readInt);
    InvalidDataException.require(
        limits.isEmpty() ? reader.hasRemaining() : limits.getLast() != 0,
        "pageLimits=%s is not canonical",
        limits);
    return limits;
  }

  private static List<Long> readLoweredExpiries(ByteReader reader) {
    List<Long> expiries =
        reader.readList(
            "loweredExpiries", HorizonState.MAXIMUM_LOWERED_EXPIRY_COUNT, ByteReader::readLong);
    InvalidDataException.require(!expiries.isEmpty(), "loweredExpiries is present but empty");
    return expiries;
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeLong(upgradeHeight)
        .write(importingBanks)
        .write(retention)
        .writeLong(retentionVersion)
        .writeLong(entryCount)
        .write(horizon);
    List<Long> loweredExpiries = horizon.loweredExpiries();
    if (!pageLimits.isEmpty() || !loweredExpiries.isEmpty()) {
      writer.writeList(pageLimits, ByteWriter::writeInt);
    }
    if (!loweredExpiries.isEmpty()) {
      writer.writeList(loweredExpiries, ByteWriter::writeLong);
    }
  }

  /** At height 0 the chain can still start at version 4, which needs no import. */
  public boolean isImportComplete(int bank, long height) {
    return upgradeHeight == 0 ? height == 0 : !importingBanks.contains(bank);
  }
}
