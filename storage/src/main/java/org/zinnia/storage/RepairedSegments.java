package org.zinnia.storage;

import java.util.BitSet;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.storage.log.LogRecord;

/**
 * The segments with a damaged block that was stored again. A segment is immutable, so its damage
 * stays, and a backup's verification must tell it from new damage.
 */
final class RepairedSegments {
  private static final String DOCUMENT_NAME = "repaired-segments";
  private static final int FORMAT_VERSION = 1;

  private RepairedSegments() {}

  static BitSet loadSegments(ChainStore store) {
    BitSet segments =
        store.decodeDocument(
            DOCUMENT_NAME,
            reader -> {
              reader.readVersion(DOCUMENT_NAME, FORMAT_VERSION);
              return BitSet.valueOf(
                  reader.readSizedBytes("segments", LogRecord.MAXIMUM_PAYLOAD_BYTES));
            });
    return segments == null ? new BitSet() : segments;
  }

  static void addSegment(ChainStore store, int segment) {
    BitSet segments = loadSegments(store);
    if (!segments.get(segment)) {
      segments.set(segment);
      store.putDocument(
          DOCUMENT_NAME,
          new ByteWriter()
              .writeByte(FORMAT_VERSION)
              .writeSizedBytes(segments.toByteArray())
              .toBytes());
    }
  }
}
