package org.zinnia.testbed.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.zinnia.protocol.entry.EntryId;

class OrderTest {
  private static final ClusterShape SHAPE = new ClusterShape(4, 16, 40, 2000);

  @Property
  void recognizesAnOrderOnlyFromItsOwnBank(
      @ForAll @IntRange(max = 11) int gateway, @ForAll @LongRange(max = 1L << 27) long number) {
    var order = new Order(gateway, number);
    EntryId id = order.computeId();

    assertThat(Order.fromEntry(SHAPE, SHAPE.toGatewayId(gateway + 4), id)).isEqualTo(order);
    assertThat(Order.fromEntry(SHAPE, SHAPE.toGatewayId(gateway + 1), id)).isNull();
    assertThat(Order.fromEntry(SHAPE, SHAPE.toGatewayId(gateway), EntryId.fromKey("key " + number)))
        .isNull();
  }
}
