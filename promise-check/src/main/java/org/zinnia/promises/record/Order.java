package org.zinnia.promises.record;

/**
 * One row of a bank's orders.
 *
 * @param id the paying bank and the payment id of {@code key}, as {@code bank/hex}
 */
public record Order(String key, String id, long createdMillis, Transfer transfer) {}
