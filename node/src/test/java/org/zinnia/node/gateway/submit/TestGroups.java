package org.zinnia.node.gateway.submit;

import java.util.stream.LongStream;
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
    nextNumber += entryCount;
    return createGroup(
        new SubmitSession(new Principal(gatewayId, KEY), null, null),
        nextNumber - entryCount,
        entryCount);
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
