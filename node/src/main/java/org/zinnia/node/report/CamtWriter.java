package org.zinnia.node.report;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import java.io.IOException;
import java.io.Writer;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.zinnia.history.incident.Reversal;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.EntryContent;
import org.zinnia.protocol.entry.EntryKey;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/** Streams one camt.053 or camt.054 message. The caller writes at least one account. */
public final class CamtWriter {
  /** An ISO 20022 amount has at most 18 digits, and a ledger amount up to 19. */
  private static final long MAXIMUM_AMOUNT = 999_999_999_999_999_999L;

  public enum MessageType {
    STATEMENT("camt.053.001.08", "BkToCstmrStmt", "Stmt"),
    NOTIFICATION("camt.054.001.08", "BkToCstmrDbtCdtNtfctn", "Ntfctn");

    private final String definition;
    private final String rootName;
    private final String accountName;

    MessageType(String definition, String rootName, String accountName) {
      this.definition = definition;
      this.rootName = rootName;
      this.accountName = accountName;
    }
  }

  /**
   * One side of a transfer.
   *
   * @param isDebitSide whether the account is the transfer's debit account
   * @param isReversal whether the booking undoes the transfer
   * @param code the proprietary bank transaction code
   * @param hasHashedReference whether AcctSvcrRef has a hash of {@code content} in place of its
   *     sequence number, which several reverted transfers can share. A payment id is always hashed.
   * @param useQualifier distinguishes the uses of one payment id in AcctSvcrRef, unless it is 0
   */
  public record Booking(
      EntryContent content,
      boolean isDebitSide,
      boolean isReversal,
      @Nullable Instant time,
      String code,
      boolean hasHashedReference,
      long useQualifier) {}

  /** The balances of a statement, in minor units. */
  public record Balances(Instant openingTime, long opening, Instant closingTime, long closing) {}

  private final Writer output;
  private final MessageType type;
  private String currencyCode = "";
  private int decimalCount;

  public CamtWriter(Writer output, MessageType type) throws IOException {
    this(output, type, null);
  }

  /**
   * Every value is an id, a number or a constant, so none needs escaping.
   *
   * @param note text for the group header, of at most 500 characters and without markup
   */
  public CamtWriter(Writer output, MessageType type, @Nullable String note) throws IOException {
    this.output = output;
    this.type = type;
    output.write("<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n");
    output.write("<Document xmlns=\"urn:iso:std:iso:20022:tech:xsd:" + type.definition + "\">\n");
    output.write("<" + type.rootName + ">\n");
    writeLine(
        formatElement(
            "GrpHdr",
            formatElement("MsgId", formatHex(UUID.randomUUID())),
            formatElement("CreDtTm", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString()),
            note == null ? "" : formatElement("AddtlInf", note)));
  }

  /** Returns the decimals of ISO 4217, or 0 if it defines no minor unit for {@code currency}. */
  public static int getDecimalCount(int currency) {
    try {
      return Math.max(
          0,
          java.util.Currency.getInstance(Currency.formatCode(currency)).getDefaultFractionDigits());
    } catch (IllegalArgumentException exception) {
      return 0;
    }
  }

  /**
   * Returns {@code ClrSysRef}, of at most 35 characters: the bank as 3 decimal digits and the
   * payment id, or {@code BANK:INDEX/SEQUENCE}.
   */
  public static String formatClearingReference(EntryContent content) {
    EntryKey key = content.getKey();
    return key.id().isSequence()
        ? key.toString()
        : String.format(Locale.ROOT, "%03d%s", key.getBank(), key.id().toHex());
  }

  /**
   * Returns {@link Booking#useQualifier} for a transfer that {@code header}'s block has applied. An
   * id executes again only once the horizon has passed its previous use, so two uses differ in the
   * horizon. Release 0.4.0 has exported the blocks of earlier versions without a qualifier.
   */
  public static long getUseQualifier(BlockHeader header) {
    return header.hasFlag(BlockHeader.RULES_V5) ? header.getHorizon().height() : 0;
  }

  /** Throws {@link InvalidDataException} if a balance has more than 18 digits. */
  public void startAccount(long accountId, int currency, @Nullable Balances balances)
      throws IOException {
    currencyCode = Currency.formatCode(currency);
    decimalCount = getDecimalCount(currency);
    writeLine("<" + type.accountName + ">" + formatElement("Id", formatHex(UUID.randomUUID())));
    if (balances != null) {
      writeLine(
          formatElement(
              "FrToDt",
              formatElement("FrDtTm", balances.openingTime.toString()),
              formatElement("ToDtTm", balances.closingTime.toString())));
    }
    writeLine(formatElement("Acct", formatAccount(accountId), formatElement("Ccy", currencyCode)));
    if (balances != null) {
      writeBalance(accountId, "OPBD", balances.opening, balances.openingTime);
      writeBalance(accountId, "CLBD", balances.closing, balances.closingTime);
    }
  }

  /** Divides an amount of more than 18 digits into several entries. */
  public void writeBooking(Booking booking) throws IOException {
    Operation.Transfer transfer = (Operation.Transfer) booking.content.operation();
    String clearingReference = formatClearingReference(booking.content);
    // With a part index, either form has at most the schema's 35 characters.
    String entryReference =
        (booking.hasHashedReference || !booking.content.id().isSequence()
                ? hashBooking(booking).substring(0, 30)
                : clearingReference)
            + (booking.isDebitSide ? "/D" : "/C")
            + (booking.isReversal ? "R" : "");
    long remaining = transfer.amount();
    for (int partIndex = 0; remaining > 0; partIndex++) {
      long amount = Math.min(remaining, MAXIMUM_AMOUNT);
      remaining -= amount;
      writeLine(
          formatElement(
              "Ntry",
              formatAmount(amount, booking.isDebitSide != booking.isReversal),
              booking.isReversal ? formatElement("RvslInd", "true") : "",
              formatElement("Sts/Cd", "BOOK"),
              booking.time == null ? "" : formatElement("BookgDt/DtTm", booking.time.toString()),
              formatElement("AcctSvcrRef", entryReference + (partIndex == 0 ? "" : partIndex)),
              formatElement("BkTxCd/Prtry/Cd", booking.code),
              formatDetails(transfer, clearingReference)));
    }
  }

  public void finishAccount() throws IOException {
    writeLine("</" + type.accountName + ">");
  }

  /** Flushes the output, and leaves it open. */
  public void finishMessage() throws IOException {
    writeLine("</" + type.rootName + ">\n</Document>");
    output.flush();
  }

  /** A bank books each entry once by this value, so it must not change for an exported entry. */
  private static String hashBooking(Booking booking) {
    EntryContent content = Reversal.omitGateway(booking.content);
    // A statement's lines have no deadline, and a notification of the same credit must match them.
    if (!booking.isReversal && content.operation() instanceof Operation.Transfer transfer) {
      content =
          new EntryContent(
              content.gatewayId(),
              content.id(),
              new Operation.Transfer(
                  transfer.debitAccount(),
                  transfer.creditAccount(),
                  transfer.amount(),
                  transfer.reference()));
    }
    byte[] qualifier =
        booking.useQualifier == 0 ? new byte[0] : Longs.toByteArray(booking.useQualifier);
    return Digest.compute(Bytes.concat(content.encode(), qualifier)).toHex();
  }

  private void writeBalance(long accountId, String code, long balance, Instant time)
      throws IOException {
    InvalidDataException.require(
        balance >= -MAXIMUM_AMOUNT && balance <= MAXIMUM_AMOUNT,
        "the balance %d of account %s has more than the 18 digits of ISO 20022; use CSV",
        balance,
        Ids.formatAccountId(accountId));
    writeLine(
        formatElement(
            "Bal",
            formatElement("Tp/CdOrPrtry/Cd", code),
            formatAmount(Math.abs(balance), balance < 0),
            formatElement("Dt/DtTm", time.toString())));
  }

  private String formatAmount(long amount, boolean isDebit) {
    return "<Amt Ccy=\""
        + currencyCode
        + "\">"
        + BigDecimal.valueOf(amount, decimalCount).toPlainString()
        + "</Amt>"
        + formatElement("CdtDbtInd", isDebit ? "DBIT" : "CRDT");
  }

  private static String formatDetails(Operation.Transfer transfer, String clearingReference) {
    UUID reference = transfer.reference();
    // The schema admits only a version 4 UUID.
    boolean isUetr = reference.version() == 4 && reference.variant() == 2;
    return formatElement(
        "NtryDtls/TxDtls",
        formatElement(
            "Refs",
            isUetr ? formatElement("UETR", reference.toString()) : "",
            formatElement("TxId", formatHex(reference)),
            formatElement("ClrSysRef", clearingReference)),
        formatElement(
            "RltdPties",
            formatElement("DbtrAcct", formatAccount(transfer.debitAccount())),
            formatElement("CdtrAcct", formatAccount(transfer.creditAccount()))));
  }

  private static String formatAccount(long accountId) {
    return formatElement("Id/Othr/Id", Ids.formatAccountId(accountId));
  }

  private static String formatHex(UUID value) {
    return value.toString().replace("-", "");
  }

  /** {@code path} names nested elements, separated by slashes. */
  private static String formatElement(String path, String... children) {
    int slashIndex = path.indexOf('/');
    String name = slashIndex < 0 ? path : path.substring(0, slashIndex);
    String content =
        slashIndex < 0
            ? String.join("", children)
            : formatElement(path.substring(slashIndex + 1), children);
    return "<" + name + ">" + content + "</" + name + ">";
  }

  private void writeLine(String line) throws IOException {
    output.write(line + "\n");
  }
}
