package org.zinnia.consensus.api;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.chain.Certificate;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;

/** The name and the encoding of one document in a {@link ChainStore}. */
public record StoredDocument<T>(
    String name, Function<ByteReader, T> decoder, BiConsumer<ByteWriter, T> encoder) {
  public static final StoredDocument<Certificate> COMMIT_CERTIFICATE =
      of("commit-certificate", Certificate::read);
  public static final StoredDocument<Certificate> FINAL_CERTIFICATE =
      of("final-certificate", Certificate::read);
  public static final StoredDocument<Certificate> CHECKPOINT_CERTIFICATE =
      of("checkpoint-certificate", Certificate::read);

  public static <T extends Encodable> StoredDocument<T> of(
      String name, Function<ByteReader, T> decoder) {
    return new StoredDocument<>(name, decoder, ByteWriter::write);
  }

  /** A document that holds a list of at most {@code maximumCount} elements. */
  public static <T extends Encodable> StoredDocument<List<T>> ofList(
      String name, int maximumCount, Function<ByteReader, T> decoder) {
    return new StoredDocument<>(
        name, reader -> reader.readList(name, maximumCount, decoder), ByteWriter::writeList);
  }

  /** Returns the same document with a leading version byte. */
  public StoredDocument<T> withVersion(int formatVersion) {
    return new StoredDocument<>(
        name,
        reader -> {
          reader.readVersion(name, formatVersion);
          return decoder.apply(reader);
        },
        (writer, value) -> encoder.accept(writer.writeByte(formatVersion), value));
  }

  /** Returns null if the document does not exist. */
  public @Nullable T loadValue(ChainStore store) {
    return store.decodeDocument(name, decoder);
  }

  public void saveValue(ChainStore store, T value) {
    Encodable content = writer -> encoder.accept(writer, value);
    store.putDocument(name, content.encode());
  }
}
