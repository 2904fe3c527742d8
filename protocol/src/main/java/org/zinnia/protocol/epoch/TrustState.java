package org.zinnia.protocol.epoch;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.hash.Digest;

/**
 * The epochs that a client or a node has verified on top of its trust anchor, and any second
 * successor of an epoch that it has seen. Immutable; the owner persists {@link #encode}.
 */
public final class TrustState implements Encodable {
  private static final int FORMAT_VERSION = 1;

  private final int anchorEpoch;
  private final EpochHistory history;
  private final @Nullable EpochRecord conflictingRecord;

  private TrustState(
      int anchorEpoch, EpochHistory history, @Nullable EpochRecord conflictingRecord) {
    this.anchorEpoch = anchorEpoch;
    this.history = history;
    this.conflictingRecord = conflictingRecord;
  }

  public static TrustState of(EpochHistory anchor) {
    return new TrustState(anchor.getEpoch(), anchor, null);
  }

  /** Drops stored records only from the first one that {@code anchor} contradicts. */
  public static TrustState restore(EpochHistory anchor, byte[] stored) {
    return of(anchor).mergeStored(stored);
  }

  /** Returns this state after it has accepted the records of an encoded one. */
  public TrustState mergeStored(byte[] stored) {
    return ByteReader.decode(stored, this::mergeEncoded);
  }

  @Override
  public void write(ByteWriter writer) {
    writer
        .writeByte(FORMAT_VERSION)
        .write(history.getChainId())
        .writeList(history.getRecords())
        .writeOptional(conflictingRecord);
  }

  /**
   * Takes an unverified record of any epoch up to the newest, and returns this instance if it adds
   * nothing. Throws {@link InvalidDataException} if a new record is invalid or skips an epoch.
   */
  public TrustState acceptRecord(EpochRecord record) {
    int epoch = record.getClosedEpoch();
    if (epoch >= history.getEpoch()) {
      return new TrustState(anchorEpoch, history.appendRecord(record), conflictingRecord);
    }
    // An anchor that closes the latest disputed epoch closes the earlier ones too.
    if (isInHistory(record)
        || (conflictingRecord != null && epoch <= conflictingRecord.getClosedEpoch())) {
      return this;
    }
    history.getPrefix(epoch).appendRecord(record);
    return new TrustState(anchorEpoch, history, record);
  }

  public EpochHistory getHistory() {
    return history;
  }

  /** Returns the newest epoch of the supplied anchor. Earlier committees have no say any more. */
  public int getAnchorEpoch() {
    return anchorEpoch;
  }

  /** Returns a valid record whose decision differs from that of the history, or null. */
  public @Nullable EpochRecord getConflictingRecord() {
    return conflictingRecord;
  }

  /** Returns why the owner must stop: an epoch that the anchor leaves open has two successors. */
  public @Nullable String findStopReason() {
    return conflictingRecord == null || conflictingRecord.getClosedEpoch() < anchorEpoch
        ? null
        : describeConflictingRecord(conflictingRecord)
            + " Supply a trust anchor from the consortium that closes this epoch.";
  }

  /** Returns an alarm if an epoch that the anchor closes has a second successor. */
  public @Nullable String findAlarm() {
    return conflictingRecord == null || conflictingRecord.getClosedEpoch() >= anchorEpoch
        ? null
        : describeConflictingRecord(conflictingRecord)
            + " The trust anchor selects the first. Treat the replica keys of this epoch as stolen.";
  }

  /** Reads the start of an encoded state. */
  public static Digest readChainId(ByteReader reader) {
    reader.readVersion("trust state", FORMAT_VERSION);
    return Digest.read(reader);
  }

  private TrustState mergeEncoded(ByteReader reader) {
    Digest chainId = readChainId(reader);
    InvalidDataException.require(
        chainId.equals(history.getChainId()),
        "the stored epoch records are of chain %s, expected %s",
        chainId.toHex(),
        history.getChainId().toHex());
    List<EpochRecord> records = reader.readList("records", Integer.MAX_VALUE, EpochRecord::read);
    EpochRecord storedConflictingRecord = reader.readOptional(EpochRecord::read);
    TrustState state = adoptOmittedRecords(records);
    int lastCommonEpoch = 0;
    for (EpochRecord record : records) {
      state = state.acceptRecord(record);
      if (!state.isInHistory(record)) {
        break;
      }
      lastCommonEpoch++;
    }
    return storedConflictingRecord != null
            && storedConflictingRecord.getClosedEpoch() < lastCommonEpoch
        ? state.acceptRecord(storedConflictingRecord)
        : state;
  }

  /** Saves a compact history the use of its record source, if {@code records} are its own. */
  private TrustState adoptOmittedRecords(List<EpochRecord> records) {
    if (history.hasAllRecords() || records.size() < history.getFirstEpoch()) {
      return this;
    }
    try {
      return new TrustState(
          anchorEpoch,
          history.mergeRecords(records.subList(0, history.getFirstEpoch())),
          conflictingRecord);
    } catch (InvalidDataException exception) {
      // The caller compares each record with the trusted one, and reports the difference.
      return this;
    }
  }

  private boolean isInHistory(EpochRecord record) {
    return record.hasSameDecision(history.getRecords().get(record.getClosedEpoch()));
  }

  private String describeConflictingRecord(EpochRecord conflicting) {
    int epoch = conflicting.getClosedEpoch();
    return "Epoch %d has two successors, with the decision blocks %s and %s."
        .formatted(
            epoch,
            history.getRecords().get(epoch).blockProof().header().computeId().hash().toHex(),
            conflicting.blockProof().header().computeId().hash().toHex());
  }
}
