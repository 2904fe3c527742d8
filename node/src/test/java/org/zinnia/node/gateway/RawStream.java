package org.zinnia.node.gateway;

import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.StatusException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.MetadataUtils;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import org.zinnia.client.Credentials;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.io.SocketAddresses;
import org.zinnia.io.TlsIdentity;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.entry.Group;

/**
 * A SubmitTransfers stream without the client library, as a program in another language opens it.
 */
final class RawStream implements AutoCloseable {
  /** Small, so that responses wait for window updates. */
  private static final int FLOW_CONTROL_WINDOW = 4096;

  final BlockingClientCall<Wire.SubmitRequest, Wire.SubmitResponse> call;

  final ManagedChannel channel;

  /** For other calls, unless the server name is that of a submit connection. */
  final GatewayServiceGrpc.GatewayServiceBlockingV2Stub stub;

  RawStream(TestNetwork network, int bank, Credentials credentials) {
    this(network, bank, credentials, TlsIdentity.SERVER_NAME);
  }

  RawStream(TestNetwork network, int bank, Credentials credentials, String serverName) {
    channel = createChannel(network.banks().get(bank), serverName);
    stub = createStub(channel, network, bank, credentials);
    call = stub.submitTransfers();
  }

  /** {@code channel} leads to the replica of {@code bank}. */
  static GatewayServiceGrpc.GatewayServiceBlockingV2Stub createStub(
      ManagedChannel channel, TestNetwork network, int bank, Credentials credentials) {
    var token =
        AccessToken.sign(
            network.genesis().computeChainId(),
            network.banks().get(bank).transportKey().getPublicKey(),
            credentials.gatewayId(),
            Instant.now().plusSeconds(600),
            credentials.key());
    var headers = new Metadata();
    headers.put(AccessToken.HEADER, token.formatHeader());
    return GatewayServiceGrpc.newBlockingV2Stub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  static ManagedChannel createChannel(TestNetwork.Bank bank, String serverName) {
    return createChannel(bank, serverName, bank.gatewayAddress());
  }

  static ManagedChannel createChannel(TestNetwork.Bank bank, String serverName, String address) {
    return createChannelBuilder(bank, serverName, address).build();
  }

  static NettyChannelBuilder createChannelBuilder(
      TestNetwork.Bank bank, String serverName, String address) {
    return NettyChannelBuilder.forAddress(SocketAddresses.resolveAddress(address))
        .overrideAuthority(serverName)
        .flowControlWindow(FLOW_CONTROL_WINDOW)
        .sslContext(TlsIdentity.createGrpcClientContext(bank.transportKey().getPublicKey()));
  }

  void sendGroups(List<Group> groups) throws InterruptedException, StatusException {
    call.write(SubmitMessages.createRequest(groups).build());
  }

  void sendRound(int round, Group... groups) throws InterruptedException, StatusException {
    call.write(SubmitMessages.createRequest(List.of(groups)).setRound(round).build());
  }

  /** Merges the next responses until they answer at least {@code entryCount} entries. */
  Wire.SubmitResponse readAnswers(int entryCount) throws InterruptedException, StatusException {
    var answers = Wire.SubmitResponse.newBuilder();
    while (answers.getBlocksList().stream().mapToInt(Wire.BlockReceipts::getResultsCount).sum()
            + answers.getRefusalsList().stream()
                .mapToInt(refusal -> SubmitMessages.listNumbers(refusal).size())
                .sum()
        < entryCount) {
      answers.mergeFrom(call.read());
    }
    return answers.build();
  }

  /** Returns the next response with a receipt or a refusal. */
  Wire.SubmitResponse readAnswer() throws InterruptedException, StatusException {
    return readAnswers(1);
  }

  /** Sends {@code group} again after each refusal that concerns the replica and not the group. */
  Wire.SubmitResponse submitGroup(Group group) throws InterruptedException, StatusException {
    var transientReasons =
        Set.of(Wire.Refusal.Reason.REASON_NOT_WRITABLE, Wire.Refusal.Reason.REASON_EXPIRED);
    while (true) {
      sendGroups(List.of(group));
      var response = readAnswers(group.items().size());
      if (response.getRefusalsList().stream()
          .noneMatch(refusal -> transientReasons.contains(refusal.getReason()))) {
        return response;
      }
      Thread.sleep(response.getRefusals(0).getRetryAfterMillis());
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
