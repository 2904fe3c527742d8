package org.zinnia.ledger.api;

/** Amounts are minor units. No transfer takes the balance below {@code -creditLimit}. */
public record Account(long accountId, int currency, long balance, long creditLimit) {}
