package org.zinnia.cli.base;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.epoch.MissingRecordsException;

/** The start of a command that a supervisor restarts after every failure but a usage error. */
public final class ServiceStart {
  /** Reads the configuration, the genesis and the keys. */
  @FunctionalInterface
  public interface Step<T> {
    T runStep() throws IOException;
  }

  private ServiceStart() {}

  /**
   * Reports an invalid or unreadable file, key or PIN as a usage error. A restart cannot fix that,
   * and repeated attempts with a wrong PIN lock the token.
   */
  public static <T> T runStart(Step<T> step) throws IOException {
    try {
      return step.runStep();
    } catch (MissingRecordsException outage) {
      throw outage;
    } catch (InvalidDataException | IllegalArgumentException exception) {
      throw new CommandException(ExitCodes.USAGE, String.valueOf(exception.getMessage()));
    } catch (AccessDeniedException exception) {
      throw new CommandException(ExitCodes.USAGE, exception.getMessage() + ": permission denied");
    }
  }
}
