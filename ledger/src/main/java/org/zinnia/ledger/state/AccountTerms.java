package org.zinnia.ledger.state;

import org.zinnia.protocol.entry.Currency;

/** What no transfer changes about an open account. */
public record AccountTerms(int currency, long creditLimit) {
  static final AccountTerms NOT_OPEN = new AccountTerms(0, 0);

  boolean isOpen() {
    return currency != 0;
  }

  /** Returns an equal element of {@code others}, or this, so that accounts share one object. */
  AccountTerms findEqualInstance(AccountTerms[] others) {
    for (AccountTerms other : others) {
      if (equals(other)) {
        return other;
      }
    }
    return this;
  }

  public boolean isValid() {
    return Currency.isValidCode(currency) && creditLimit >= 0;
  }
}
