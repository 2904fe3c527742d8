package org.zinnia.ledger;

import org.zinnia.protocol.entry.Currency;

/** What never changes about an open account. */
record AccountTerms(int currency, long creditLimit) {
  static final AccountTerms NOT_OPEN = new AccountTerms(0, 0);

  boolean isOpen() {
    return currency != 0;
  }

  boolean isValid() {
    return Currency.isValidCode(currency) && creditLimit >= 0;
  }
}
