package org.zinnia.ledger.state;

import org.zinnia.protocol.entry.Currency;

/** What no transfer changes about an open account. */
public record AccountTerms(int currency, long creditLimit) {
  static final AccountTerms NOT_OPEN = new AccountTerms(0, 0);

  boolean isOpen() {
    return currency != 0;
  }

  public boolean isValid() {
    return Currency.isValidCode(currency) && creditLimit >= 0;
  }
}
