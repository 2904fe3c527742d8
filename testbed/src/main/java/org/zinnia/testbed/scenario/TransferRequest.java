package org.zinnia.testbed.scenario;

/** One transfer to send at {@code offsetMicros} after the start. Ids are testbed numbers. */
public record TransferRequest(
    long offsetMicros, int gateway, int debitAccount, int creditAccount, long amount) {}
