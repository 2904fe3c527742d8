package org.zinnia.ledger.api;

/** Amounts are minor units. The balance is never below {@code -creditLimit}. */
public record Account(long accountId, int currency, long balance, long creditLimit) {}
