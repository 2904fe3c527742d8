package org.zinnia.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.zinnia.protocol.entry.EntryId;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.hash.Digest;

class EventIdTest {
  private static final Digest HASH = new Digest(1, 2, 3, 4);

  /** Databases store the text, and cursors a sum over the bytes. */
  @Test
  void keepsTheTextAndTheBytesOfAnOldEvent() {
    var id = new EventId(EntryKey.of(Ids.createGatewayId(2, 1), EntryId.ofSequence(7)), HASH);

    assertThat(id).hasToString("2:1/7/" + HASH.toHex());
    assertThat(HexFormat.of().formatHex(id.encode()))
        .isEqualTo("00200001" + "0000000000000007" + HASH.toHex());
  }

  @Test
  void fitsAPaymentOfTheHighestBankInTheColumn() {
    int gatewayId = Ids.createGatewayId(Ids.MAXIMUM_BANK_COUNT - 1, 1);
    EntryId paymentId = EntryId.fromKey("order");

    assertThat(new EventId(EntryKey.of(gatewayId, paymentId), HASH).toString())
        .startsWith("127/" + paymentId.toHex() + "/" + HASH.toHex().substring(0, 48))
        .hasSizeLessThanOrEqualTo(100);
  }
}
