package org.zinnia.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.zinnia.ledger.Fixtures.GATEWAY;
import static org.zinnia.ledger.Fixtures.createEntry;
import static org.zinnia.ledger.Fixtures.createGenesis;
import static org.zinnia.protocol.entry.Outcome.REJECTED_MALFORMED;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.entry.Abort;
import org.zinnia.protocol.entry.Operation;

/** Gateways' journals depend on the encoding of an abort, and on its receipt. */
class AbortTest {
  private static final Abort ABORT = new Abort(1, 2, 3);

  @Test
  void keepsItsEncodingAndDecodesAsNoOperation() {
    byte[] bytes = HexFormat.of().parseHex("7f%016x%016x%016x%032x".formatted(1, 2, 3, 0));

    assertThat(ABORT.toOperation().encode()).isEqualTo(bytes);
    assertThat(Abort.fromOperation(ByteReader.decode(bytes, Operation::read))).isEqualTo(ABORT);
    bytes[Operation.LENGTH - 1] = 1;
    assertThat(Abort.fromOperation(ByteReader.decode(bytes, Operation::read))).isNull();
  }

  @Test
  void consumesItsNumberAsAMalformedEntry() {
    var chain = new TestChain(createGenesis());

    assertThat(chain.executeEntries(createEntry(GATEWAY, 0, ABORT.toOperation())))
        .containsExactly(REJECTED_MALFORMED);
    assertThat(chain.ledger.getGateway(GATEWAY).getFirstUnusedSequence()).isOne();
  }
}
