package org.zinnia.cli.payment;

import java.math.BigDecimal;
import java.util.Currency;
import java.util.regex.Pattern;
import org.zinnia.cli.base.Inputs;
import org.zinnia.protocol.codec.InvalidDataException;

/** Exact conversion between decimal amounts and the minor units of ISO 4217. */
final class Amounts {
  private static final Pattern PLAIN_DECIMAL = Pattern.compile("[0-9]{1,30}(\\.[0-9]{1,30})?");

  private static final Pattern XML_DECIMAL =
      Pattern.compile("[+-]?([0-9]{1,30}(\\.[0-9]{0,30})?|\\.[0-9]{1,30})");

  private Amounts() {}

  static Currency parseCurrency(String text) {
    Currency currency =
        Currency.getInstance(
            org.zinnia.protocol.entry.Currency.formatCode(Inputs.parseCurrency(text)));
    InvalidDataException.require(
        currency.getDefaultFractionDigits() >= 0, "currency %s has no minor unit", currency);
    return currency;
  }

  /**
   * Parses an amount that a person or a spreadsheet wrote. Excess decimals are refused even if they
   * are zeros, because "1.000" is one thousand in many countries.
   */
  static long parseCell(String text, boolean hasDecimalComma, Currency currency) {
    String decimal = hasDecimalComma ? text.replace('.', '?').replace(',', '.') : text;
    InvalidDataException.require(
        PLAIN_DECIMAL.matcher(decimal).matches(),
        "amount is \"%s\"; expected a positive number such as %s, without digit grouping, symbol or exponent (see --decimal-comma)",
        text,
        hasDecimalComma ? "1234,50" : "1234.50");
    BigDecimal amount = new BigDecimal(decimal);
    InvalidDataException.require(
        amount.scale() <= currency.getDefaultFractionDigits(),
        "amount is \"%s\", but %s has %d decimals",
        text,
        currency,
        currency.getDefaultFractionDigits());
    return convertToMinorUnits(amount, currency);
  }

  /** Parses an xs:decimal, which unlike {@link BigDecimal} has no exponent. */
  static BigDecimal parseXmlDecimal(String name, String text) {
    InvalidDataException.require(
        XML_DECIMAL.matcher(text).matches(),
        "%s is \"%s\"; expected a decimal number such as 1234.50",
        name,
        text);
    return new BigDecimal(text);
  }

  static long convertToMinorUnits(BigDecimal amount, Currency currency) {
    int decimalCount = currency.getDefaultFractionDigits();
    InvalidDataException.require(
        amount.signum() > 0, "amount %s is not positive", amount.toPlainString());
    try {
      return amount.movePointRight(decimalCount).longValueExact();
    } catch (ArithmeticException exception) {
      throw new InvalidDataException(
          "amount %s %s has more than %d decimals or exceeds %s"
              .formatted(
                  amount.toPlainString(),
                  currency,
                  decimalCount,
                  convertToDecimal(Long.MAX_VALUE, currency)));
    }
  }

  static BigDecimal convertToDecimal(long minorUnits, Currency currency) {
    return BigDecimal.valueOf(minorUnits, currency.getDefaultFractionDigits());
  }
}
