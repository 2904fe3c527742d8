package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.UnknownFieldSet;
import io.grpc.stub.StreamObserver;
import java.util.Collections;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Wire;

/** A faulty replica cannot make a response cost much more memory than its limit in bytes. */
@Timeout(60)
class OversizedResponseTest {
  @RegisterExtension final MockCluster cluster = new MockCluster();

  static Stream<Wire.GetStatusResponse.Builder> listResponses() {
    var group = UnknownFieldSet.Field.newBuilder().addGroup(UnknownFieldSet.getDefaultInstance());
    return Stream.of(
        Wire.GetStatusResponse.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().addField(99, group.build()).build()),
        Wire.GetStatusResponse.newBuilder()
            .addAllUnreachableBanks(Collections.nCopies(1_100_000, 0)));
  }

  @ParameterizedTest(name = "{index}")
  @MethodSource("listResponses")
  void rejectsAResponseBeforeParsingIt(Wire.GetStatusResponse.Builder response) {
    assertThatThrownBy(() -> readStatus(response.build()))
        .hasMessageContaining("the response cannot be parsed");
  }

  @Test
  void retainsTheFieldsOfALaterVersion() throws Exception {
    var response =
        Wire.GetStatusResponse.newBuilder()
            .setUnknownFields(UnknownFieldSet.newBuilder().mergeVarintField(99, 1).build())
            .build();

    assertThat(readStatus(response).getUnknownFields()).isEqualTo(response.getUnknownFields());
  }

  private Wire.GetStatusResponse readStatus(Wire.GetStatusResponse response) throws Exception {
    cluster.replaceServer(
        0,
        new GatewayServiceGrpc.GatewayServiceImplBase() {
          @Override
          public void getStatus(
              Wire.GetStatusRequest request, StreamObserver<Wire.GetStatusResponse> responses) {
            responses.onNext(response);
            responses.onCompleted();
          }
        });
    return new QueryClient(cluster.runtime, null).atBank(0).getStatus();
  }
}
