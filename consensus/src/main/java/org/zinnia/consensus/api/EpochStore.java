package org.zinnia.consensus.api;

import java.util.ArrayList;
import java.util.List;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.EpochRecord;
import org.zinnia.protocol.epoch.TrustState;

/** The verified epoch records, which it keeps as documents of a {@link ChainStore}. */
public final class EpochStore {
  private final ChainStore store;
  private TrustState trust;

  /** Adds the stored records to {@code initialTrust}, and stores those that only it has. */
  public EpochStore(ChainStore store, TrustState initialTrust) {
    this.store = store;
    trust = initialTrust;
    List<EpochRecord> stored = loadRecords(store);
    for (EpochRecord record : stored) {
      int epoch = record.getClosedEpoch();
      InvalidDataException.require(
          epoch >= trust.getHistory().getEpoch()
              || record.hasSameDecision(trust.getHistory().getRecords().get(epoch)),
          "the data directory follows another successor of epoch %d than the trusted one. Keep it as evidence, and run `zinnia node rejoin` with an empty one",
          epoch);
      trust = trust.acceptRecord(record);
    }
    trust.getHistory().getRecords().stream().skip(stored.size()).forEach(this::saveRecord);
  }

  /** Returns the stored records from epoch 0 on, without verifying them. */
  public static List<EpochRecord> loadRecords(ChainStore store) {
    List<EpochRecord> records = new ArrayList<>();
    EpochRecord record;
    while ((record = getDocument(records.size()).loadValue(store)) != null) {
      records.add(record);
    }
    return records;
  }

  public TrustState getTrust() {
    return trust;
  }

  /**
   * Verifies and stores the record that closes the current epoch, or a second successor of an
   * earlier one. Returns false if the record adds nothing.
   */
  public boolean acceptRecord(EpochRecord record) {
    TrustState previous = trust;
    trust = previous.acceptRecord(record);
    if (trust.getHistory().getEpoch() > previous.getHistory().getEpoch()) {
      saveRecord(record);
    }
    return !trust.equals(previous);
  }

  private void saveRecord(EpochRecord record) {
    getDocument(record.getClosedEpoch()).saveValue(store, record);
  }

  private static StoredDocument<EpochRecord> getDocument(int closedEpoch) {
    return StoredDocument.of("epoch-" + closedEpoch, EpochRecord::read);
  }
}
