package org.zinnia.history.incident;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.api.ChainStore;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;

/** Records that are stored as documents of the chain store: a version byte, then JSON. */
public final class JsonDocuments {
  private static final int FORMAT_VERSION = 1;

  private JsonDocuments() {}

  public static <T> @Nullable T load(ChainStore store, String name, Class<T> type) {
    return store.decodeDocument(
        name,
        reader -> {
          reader.readVersion(name, FORMAT_VERSION);
          byte[] json = reader.readSizedBytes(name, Documents.MAXIMUM_LENGTH);
          return RecordMapper.fromJson(Documents.parseJson(json), type);
        });
  }

  public static byte[] encode(Record value) {
    return new ByteWriter()
        .writeByte(FORMAT_VERSION)
        .writeString(RecordMapper.toJson(value).toString())
        .toBytes();
  }
}
