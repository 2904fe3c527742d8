package org.zinnia.storage;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.zinnia.storage.archive.ObjectStore;
import org.zinnia.storage.disk.FailureLatch;

/** An object store with versions, whose answers a test can delay, refuse or falsify. */
final class MemoryObjectStore implements ObjectStore {
  final Map<String, List<byte[]>> versionsByName = new ConcurrentHashMap<>();
  final AtomicInteger requestCount = new AtomicInteger();
  volatile FailureLatch.FileTask beforeRequest = () -> {};

  /** S3 does this unless the caller may list the bucket. */
  volatile boolean deniesMissingObjects;

  /** Changes the answer to a read. */
  volatile Consumer<byte[]> falsifier = _ -> {};

  @Override
  public void putObject(String name, Content content) throws IOException {
    startRequest();
    try (InputStream input = content.openStream()) {
      byte[] bytes = input.readAllBytes();
      versionsByName.computeIfAbsent(name, _ -> new CopyOnWriteArrayList<>()).add(bytes);
    }
  }

  @Override
  public String readRange(String name, String version, long offset, byte[] bytes)
      throws IOException {
    startRequest();
    List<byte[]> versions = versionsByName.getOrDefault(name, List.of());
    int index = version.isEmpty() ? versions.size() - 1 : Integer.parseInt(version);
    if (versions.isEmpty() || offset + bytes.length > versions.get(index).length) {
      throw deniesMissingObjects
          ? new AmbiguousRefusalException(name + " is denied")
          : new MissingObjectException(name + " is missing");
    }
    System.arraycopy(versions.get(index), (int) offset, bytes, 0, bytes.length);
    falsifier.accept(bytes);
    return Integer.toString(index);
  }

  private void startRequest() throws IOException {
    requestCount.incrementAndGet();
    beforeRequest.run();
  }
}
