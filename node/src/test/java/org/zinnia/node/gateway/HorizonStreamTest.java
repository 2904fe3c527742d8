package org.zinnia.node.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.node.TestNetwork.createPaymentId;
import static org.zinnia.node.TestNetwork.waitUntil;
import static org.zinnia.node.gateway.Gateways.createTransfer;
import static org.zinnia.node.gateway.SubmitMessages.listReceipts;
import static org.zinnia.node.gateway.SubmitMessages.listRefusals;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.zinnia.client.Credentials;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.hook.MessageInterceptor;
import org.zinnia.node.hook.NodeHooks;
import org.zinnia.protocol.chain.BlockProof;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.entry.Retention;
import org.zinnia.protocol.epoch.BlockVerdict;
import org.zinnia.transport.api.SocketHook;

/** The retention is one entry and a millisecond, and the replicas' clocks jump by minutes. */
@Timeout(120)
class HorizonStreamTest {
  private static final Operation TRANSFER = createTransfer(0, 1, 1);

  private volatile Duration clockOffset = Duration.ZERO;
  private long fillerCount;

  @Test
  void provesEachHorizonAndForgetsAnIdOnlyWithItsSignature(@TempDir Path directory)
      throws Exception {
    var retention = new Retention(1, 1);
    try (var cluster =
        new TestCluster(directory, TestNetwork.generate(4).withRetention(retention))) {
      var hooks =
          new NodeHooks(
              SocketHook.NONE,
              MessageInterceptor.NONE,
              false,
              () -> {},
              () -> Instant.now().plus(clockOffset));
      for (int index = 0; index < 4; index++) {
        cluster.startNode(index, Map.of(), hooks);
      }
      cluster.waitUntilActive(0);
      var gateways = new Gateways(cluster.network);
      Credentials payer = gateways.getGateway(0);
      Group original = gateways.signGroup(payer, 0, TRANSFER);
      try (var stream = new RawStream(cluster.network, 0, payer)) {
        var first = stream.submitGroup(original);
        long height = listReceipts(first).getFirst().blockProof().header().height();
        forgetHeight(cluster, height);

        var refused = stream.submitGroup(original);
        assertThat(listRefusals(refused)).containsExactly("0 WRONG_HORIZON");
        Horizon horizon = verifyHorizon(cluster, refused);
        assertThat(horizon.height())
            .isGreaterThanOrEqualTo(cluster.getHost(0).getHead().payments().forgottenHeight());
        try (var late = new RawStream(cluster.network, 0, payer)) {
          late.sendGroups(List.of());
          assertThat(verifyHorizon(cluster, late.call.read()).height())
              .isGreaterThanOrEqualTo(horizon.height());
        }

        var lookup =
            Wire.FindPaymentsRequest.newBuilder().setIds(WireCodec.encodeValue(createPaymentId(0)));
        var absent = stream.stub.findPayments(lookup.build());
        assertThat(absent.getBlocksList()).isEmpty();
        assertThat(absent.getForgottenHeight()).isGreaterThanOrEqualTo(height);
        var remembered = stream.stub.findPayments(lookup.setWithForgotten(true).build());
        assertThat(remembered.getBlocksCount())
            .isEqualTo(remembered.getForgottenHeight() < height ? 1 : 0);

        var second = stream.submitGroup(gateways.signItems(payer, 0, horizon, original.items()));
        assertThat(listReceipts(second).getFirst().blockProof().header().height())
            .isGreaterThan(height);
        var status = stream.stub.getStatus(Wire.GetStatusRequest.getDefaultInstance());
        assertThat(WireCodec.decodeValue(status.getRetention(), Retention::read))
            .isEqualTo(retention);
        assertThat(WireCodec.decodeValue(status.getHorizon(), Horizon::read).height())
            .isGreaterThanOrEqualTo(horizon.height());
        assertThat(status.getIndexComplete()).isTrue();
      }
    }
  }

  private void forgetHeight(TestCluster cluster, long height) {
    while (cluster.getHost(0).getHead().payments().forgottenHeight() < height) {
      for (int count = 0; count < 3; count++) {
        cluster.commitEntry(
            0, new EntryContent(Ids.createAdminId(1), fillerCount++, new Operation.Cancel()));
      }
      Horizon previous = cluster.getHost(0).getHead().payments().horizon();
      clockOffset = clockOffset.plusSeconds(61);
      waitUntil(
          "the next horizon",
          () -> !cluster.getHost(0).getHead().payments().horizon().equals(previous));
    }
  }

  private static Horizon verifyHorizon(TestCluster cluster, Wire.SubmitResponse response) {
    BlockProof proof = WireCodec.decodeValue(response.getHorizonProof(), BlockProof::read);
    assertThat(cluster.getHost(0).getHead().history().verifyBlockProof(proof))
        .isEqualTo(BlockVerdict.SAVED);
    return proof.header().getHorizon();
  }
}
