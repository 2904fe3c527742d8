package org.zinnia.promises.client;

import java.io.IOException;
import org.zinnia.promises.record.Event;

/**
 * A host of the paying banks. It reports the responses to the consumer that it was created with.
 */
public interface Client {
  String getName();

  boolean supportsAction(Event.Action action, int bank);

  /** Returns at once. */
  void sendRequest(Event.Request request);

  void startProcess() throws IOException;

  /** Sends SIGKILL, and returns when the last response has been reported. */
  void killProcess() throws InterruptedException;
}
