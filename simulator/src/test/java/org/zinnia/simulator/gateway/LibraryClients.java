package org.zinnia.simulator.gateway;

import org.zinnia.client.GatewayClient;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Processes with the client library, for the scripts of other packages. */
public final class LibraryClients {
  private LibraryClients() {}

  /** Starts a process without state, on the first side of a fork. */
  public static GatewayClient openClient(GatewayNetwork network, int bank) {
    return GatewayClient.builder(
            new ClientProcess(network, () -> 0).getRuntime(),
            ClientProcess.createCredentials(SimulatedConsortium.getLibraryGatewayId(bank, 0)))
        .open();
  }
}
