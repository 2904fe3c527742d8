package org.zinnia.protocol.epoch;

/** Supplies the epoch records that a compact trust anchor or a document omits. It can block. */
@FunctionalInterface
public interface RecordSource {
  RecordSource NONE =
      (anchor, recordCount) -> {
        throw new MissingRecordsException(
            "the epoch records before epoch %d are required; 'zinnia trust records' writes them to a file"
                .formatted(recordCount));
      };

  /** Returns a source of the records of {@code history}, which has been merged with the anchor. */
  static RecordSource ofHistory(EpochHistory history) {
    return (anchor, recordCount) ->
        recordCount <= history.getEpoch() ? history : NONE.loadHistory(anchor, recordCount);
  }

  /**
   * Returns {@code anchor} merged with at least {@code recordCount} records from epoch 0, or throws
   * {@link MissingRecordsException}. The summary of {@code anchor} can be false.
   */
  EpochHistory loadHistory(EpochHistory anchor, int recordCount);
}
