package org.zinnia.node.incident;

import org.jspecify.annotations.Nullable;
import org.zinnia.consensus.port.ChainStore;
import org.zinnia.node.ReplicaHost;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.RecordMapper;

/** Records that are stored as documents of the chain store: a version byte, then JSON. */
final class JsonDocuments {
  private static final int FORMAT_VERSION = 1;

  private JsonDocuments() {}

  static <T> @Nullable T load(ChainStore store, String name, Class<T> type) {
    return store.decodeDocument(
        name,
        reader -> {
          reader.readVersion(name, FORMAT_VERSION);
          byte[] json = reader.readSizedBytes(name, Documents.MAXIMUM_LENGTH);
          return RecordMapper.fromJson(Documents.parseJson(json), type);
        });
  }

  /** Returns when the core thread, which is the store's only writer, has queued the write. */
  static void save(ReplicaHost host, String name, Record value) {
    byte[] document =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeString(RecordMapper.toJson(value).toString())
            .toBytes();
    host.runOnCore(_ -> host.getStore().putDocument(name, document)).join();
  }
}
