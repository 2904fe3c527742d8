package org.zinnia.client;

import org.zinnia.client.connection.RuntimeCore;

/** A simulation has one thread, so its tests call the parts behind the blocking QueryClient. */
public final class RuntimeCores {
  private RuntimeCores() {}

  public static RuntimeCore getCore(ClientRuntime runtime) {
    return runtime.getCore();
  }
}
