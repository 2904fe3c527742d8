package org.zinnia.storage.archive;

import java.io.IOException;

/** An archived file cannot be read now. Nothing in the data directory is damaged. */
public class ArchiveUnavailableException extends IOException {
  private static final long serialVersionUID = 1;

  /** The object store was not asked, because {@link ArchiveWaits} forbids it on this thread. */
  public static final class WaitForbiddenException extends ArchiveUnavailableException {
    private static final long serialVersionUID = 1;

    WaitForbiddenException(String objectName) {
      super("this thread may not wait for object " + objectName);
    }
  }

  public ArchiveUnavailableException(String message) {
    super(message);
  }

  ArchiveUnavailableException(IOException cause) {
    super(cause.getMessage(), cause);
  }

  /** Has the kind of {@code original}. */
  public ArchiveUnavailableException(String message, ArchiveUnavailableException original) {
    super(message, original.getCause());
  }

  /** Returns whether the store has answered, but not with the object's content. */
  public boolean isObjectLost() {
    return getCause() instanceof ObjectStore.MissingObjectException;
  }
}
