package org.zinnia.simulator.gateway;

import io.grpc.Status;
import java.util.List;
import java.util.function.IntSupplier;
import org.zinnia.client.GatewayClient;
import org.zinnia.client.RuntimeCores;
import org.zinnia.client.connection.Caller;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.client.read.PaymentFinder;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.simulator.world.Host;
import org.zinnia.simulator.world.SimulatedConsortium;

/** Processes with the client library, for the scripts of other packages. */
public final class LibraryClients {
  private LibraryClients() {}

  /** Returns the answer of one replica, without the library's choice among several. */
  public static Wire.GetTransferResponse getTransfer(Host host, EntryContent content) {
    int gatewayId = content.gatewayId();
    var principal =
        new Principal(gatewayId, SimulatedConsortium.getGatewayKey(gatewayId).getPublicKey());
    var request =
        Wire.GetTransferRequest.newBuilder().setId(WireCodec.encodeValue(content.id())).build();
    return (Wire.GetTransferResponse)
        new ReplicaApi(host).answerQuery(request, new CallerIdentity(principal, Status.OK, null));
  }

  /** Returns the finder of {@code QueryClient.atBank}, in a new process of a gateway of bank 0. */
  public static PaymentFinder createPinnedFinder(GatewayNetwork network, IntSupplier replicaBank) {
    var caller =
        new Caller(
            RuntimeCores.getCore(new ClientProcess(network, () -> 0).getRuntime()),
            ClientProcess.createCredentials(SimulatedConsortium.getLibraryGatewayId(0, 0)));
    return new PaymentFinder(caller, () -> List.of(replicaBank.getAsInt()), /* isPinned= */ true);
  }

  /** Starts a process without state, on the first side of a fork. */
  public static GatewayClient openClient(GatewayNetwork network, int bank) {
    return GatewayClient.builder(
            new ClientProcess(network, () -> 0).getRuntime(),
            ClientProcess.createCredentials(SimulatedConsortium.getLibraryGatewayId(bank, 0)))
        .open();
  }
}
