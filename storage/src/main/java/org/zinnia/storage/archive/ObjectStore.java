package org.zinnia.storage.archive;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;

/**
 * Named, immutable objects. No answer is trusted, nothing is listed or deleted, and every call ends
 * within a time that is proportional to its length. Any thread may call it. {@code toString}
 * returns its address.
 */
public interface ObjectStore {
  /** The version of a store without versions, and the request for an object's newest version. */
  String NEWEST_VERSION = "";

  /** The store has answered, but not with that range of that object. */
  class MissingObjectException extends IOException {
    private static final long serialVersionUID = 1;

    public MissingObjectException(String message) {
      super(message);
    }
  }

  /** An answer that the store also gives for an intact object, if it refuses every request. */
  final class AmbiguousRefusalException extends MissingObjectException {
    private static final long serialVersionUID = 1;

    public AmbiguousRefusalException(String message) {
      super(message);
    }
  }

  /** The bytes of an upload, which may be read several times. */
  interface Content {
    int getLength();

    InputStream openStream() throws IOException;

    static Content wrapBytes(byte[] bytes) {
      return new Content() {
        @Override
        public int getLength() {
          return bytes.length;
        }

        @Override
        public InputStream openStream() {
          return new ByteArrayInputStream(bytes);
        }
      };
    }
  }

  void putObject(String name, Content content) throws IOException;

  /** Fills {@code bytes} from {@code offset} of an object, and returns the version that it read. */
  String readRange(String name, String version, long offset, byte[] bytes) throws IOException;
}
