package org.zinnia.testbed.record;

import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;

/** Converts order numbers to their differences from the previous one of their gateway, and back. */
final class OrderNumbers {
  private final Int2LongOpenHashMap previousByGateway = new Int2LongOpenHashMap();

  long encodeNumber(int gateway, long number) {
    return number - previousByGateway.put(gateway, number);
  }

  long decodeNumber(int gateway, long difference) {
    return previousByGateway.addTo(gateway, difference) + difference;
  }
}
