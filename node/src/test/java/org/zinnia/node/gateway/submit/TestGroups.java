package org.zinnia.node.gateway.submit;

import com.google.protobuf.ByteString;
import java.util.stream.LongStream;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.grpc.WireCodec;
import org.zinnia.node.TestNetwork;
import org.zinnia.node.gateway.common.Principal;
import org.zinnia.protocol.crypto.PublicKey;
import org.zinnia.protocol.crypto.Signature;
import org.zinnia.protocol.crypto.SoftwareSigningKey;
import org.zinnia.protocol.entry.Group;
import org.zinnia.protocol.entry.Horizon;
import org.zinnia.protocol.entry.Operation;

/** Unsigned groups for the tests that need no replica. Each entry has a new payment id. */
final class TestGroups {
  private static final PublicKey KEY = SoftwareSigningKey.generate().getPublicKey();

  private long nextNumber;

  PendingGroup createGroup(int gatewayId, int entryCount) {
    return createGroup(gatewayId, entryCount, /* waitMillis= */ 0);
  }

  PendingGroup createGroup(int gatewayId, int entryCount, int waitMillis) {
    var session = new SubmitSession(new Principal(gatewayId, KEY), null, null);
    session.recordRequest(createRequest(waitMillis));
    nextNumber += entryCount;
    return createGroup(session, nextNumber - entryCount, entryCount);
  }

  /** Returns a request that claims {@code waitMillis}, and whose groups are not decodable. */
  static Wire.SubmitRequest createRequest(int waitMillis) {
    return Wire.SubmitRequest.newBuilder()
        .setGroups(ByteString.copyFrom(new byte[1]))
        .setWaitMillis(waitMillis)
        .build();
  }

  static PendingGroup createGroup(SubmitSession session, long firstNumber, int entryCount) {
    var items =
        LongStream.range(firstNumber, firstNumber + entryCount)
            .mapToObj(
                number ->
                    new Group.Item(TestNetwork.createPaymentId(number), new Operation.Cancel()))
            .toList();
    var group =
        new Group(
            0,
            session.getPrincipal().gatewayId(),
            Horizon.ZERO,
            items,
            Signature.of(new byte[Signature.LENGTH]));
    return PendingGroup.decodeGroups(session, WireCodec.encodeValue(group), 0).getFirst();
  }

  static PendingGroup createRepeat(int gatewayId, long number) {
    return createGroup(new SubmitSession(new Principal(gatewayId, KEY), null, null), number, 1);
  }
}
