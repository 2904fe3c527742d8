package org.zinnia.storage.payment;

import java.io.IOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.zinnia.storage.disk.Disk;

/** A file of the payment index is missing, unreadable, truncated or has a wrong checksum. */
final class CorruptRunException extends IOException {
  private static final Logger LOGGER = LoggerFactory.getLogger(CorruptRunException.class);
  private static final long serialVersionUID = 1;

  private final transient Path path;

  CorruptRunException(Path path, long offset) {
    super(path + " is corrupt, unreadable or missing at offset " + offset);
    this.path = path;
  }

  Path getPath() {
    return path;
  }

  void reportDamage(Disk disk) {
    disk.getMetrics().corruptionCount.increment();
    LOGGER.error("{}; that part of the payment index is replaced", getMessage());
  }
}
