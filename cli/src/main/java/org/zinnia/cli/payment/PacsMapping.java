package org.zinnia.cli.payment;

import com.google.common.collect.Comparators;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.IdParser;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/**
 * Maps the transactions of one message to transfers, by the rules of docs/payment-files.md.
 *
 * @param lastSettlementDate the latest IntrBkSttlmDt of the transactions that are mapped so far
 */
record PacsMapping(
    BankDirectory banks,
    PacsKind kind,
    XmlFields header,
    AtomicReference<LocalDate> lastSettlementDate) {

  private static final Pattern LEDGER_ACCOUNT = Pattern.compile("[0-9]+\\s*:\\s*[0-9]+");
  private static final Pattern PLACEHOLDER =
      Pattern.compile("(?i)NOT[ _-]?(PROVIDED|AVAILABLE)|NON?[ _-]?REF|N/?A|NONE|NULL|UNKNOWN|-+");

  private record DerivedKey(String text, @Nullable EncodingDependentId encodingDependentId) {}

  PacsMapping {
    String method = header.getText("SttlmInf/SttlmMtd");
    InvalidDataException.require(
        method.equals("CLRG"),
        "SttlmMtd is %s, so %s; only a message with CLRG settles in the log",
        method,
        switch (method) {
          case "COVE" -> "this message only announces a payment that its pacs.009 cover settles";
          case "INDA", "INGA" -> "the agents settle this message on their own accounts";
          default -> "it is not an ISO 20022 settlement method";
        });
  }

  PacsMapping(BankDirectory banks, PacsKind kind, XmlFields header) {
    this(banks, kind, header, new AtomicReference<>(LocalDate.MIN));
  }

  /** {@code originalGroup} is a pacs.004's OrgnlGrpInf, or empty. */
  Payment createPayment(XmlFields transaction, XmlFields originalGroup) {
    checkSettlementDate(transaction.hasElement("IntrBkSttlmDt") ? transaction : header);
    String amountElement = kind.amountElement();
    BigDecimal amount = Amounts.parseXmlDecimal(amountElement, transaction.getText(amountElement));
    Currency currency = Amounts.parseCurrency(transaction.getText(amountElement + "/@Ccy"));
    Payment.Identification identification = readIdentification(transaction);
    // All returns of a payment have its identifiers, so without RtrId only MsgId tells them apart.
    boolean isUnnamedReturn =
        kind.isReturn()
            && identification.uetr() != null
            && (!transaction.hasElement("RtrId")
                || PLACEHOLDER.matcher(transaction.getIdentifier("RtrId")).matches());
    DerivedKey key = deriveIdempotencyKey(transaction, identification, isUnnamedReturn);
    // Version 0.2.0 used OrgnlTxId for a missing RtrId, so both forms had one key.
    boolean isFormerKeyShared =
        isUnnamedReturn
            || (kind.isReturn()
                && Objects.equals(
                    identification.transactionId(), transaction.findIdentifier("OrgnlTxId")));
    String formerKey =
        isFormerKeyShared ? deriveIdempotencyKey(transaction, identification, false).text : null;
    long debitAccount = findAccount(transaction, kind.debit(), currency);
    long creditAccount = findAccount(transaction, kind.credit(), currency);
    UUID uetr =
        identification.uetr() == null
            ? null
            : Payment.requireReference("UETR", Inputs.parseUetr(identification.uetr()));
    UUID reference = Objects.requireNonNullElse(uetr, Payment.NO_REFERENCE);
    Payment.ReturnDetails returnDetails = null;
    if (kind.isReturn() && uetr != null) {
      reference = Payment.deriveReturnReference(uetr);
      returnDetails = new Payment.ReturnDetails(uetr, List.of(), formerKey);
    } else if (kind.isReturn()) {
      String digest = hashOriginalIdentifiers(transaction, originalGroup, identification);
      reference = Payment.deriveReturnReference(Ids.getAccountBank(creditAccount) + ":" + digest);
      returnDetails =
          new Payment.ReturnDetails(
              null,
              List.of(
                  PacsKind.CUSTOMER_TRANSFER.name() + ":" + digest,
                  PacsKind.INSTITUTION_TRANSFER.name() + ":" + digest),
              null);
    }
    Operation.Transfer transfer =
        new Operation.Transfer(
            debitAccount, creditAccount, Amounts.convertToMinorUnits(amount, currency), reference);
    String id =
        Objects.requireNonNullElse(
            identification.transactionId(),
            Objects.requireNonNullElse(
                identification.instructionId(), identification.endToEndId()));
    return new Payment(
        id, key.text, transfer, currency, identification, returnDetails, key.encodingDependentId);
  }

  /** Call it after the last {@link #createPayment}. */
  MessageTime parseCreationTime() {
    return MessageTime.parseTime(
        header.getText("CreDtTm"), Objects.requireNonNull(lastSettlementDate.get()));
  }

  private Payment.Identification readIdentification(XmlFields transaction) {
    if (!kind.isReturn()) {
      return new Payment.Identification(
          transaction.findIdentifier("PmtId/InstrId"),
          transaction.getIdentifier("PmtId/EndToEndId"),
          transaction.findIdentifier("PmtId/TxId"),
          transaction.findText("PmtId/UETR"));
    }
    return new Payment.Identification(
        transaction.findIdentifier("OrgnlInstrId"),
        Objects.requireNonNullElse(transaction.findIdentifier("OrgnlEndToEndId"), "NOTPROVIDED"),
        transaction.findIdentifier(transaction.hasElement("RtrId") ? "RtrId" : "OrgnlTxId"),
        transaction.findText("OrgnlUETR"));
  }

  /** Returns the digest in the idempotency key that the original has if it lacks a UETR. */
  private static String hashOriginalIdentifiers(
      XmlFields transaction, XmlFields originalGroup, Payment.Identification identification) {
    String transactionId = transaction.findIdentifier("OrgnlTxId");
    String messageId =
        transaction.hasElement("OrgnlGrpInf")
            ? transaction.findIdentifier("OrgnlGrpInf/OrgnlMsgId")
            : originalGroup.findIdentifier("OrgnlMsgId");
    return hashIdentifiers(transactionId == null ? messageId : null, identification, transactionId);
  }

  /** The totals reveal a file that lost, gained or changed a transaction. */
  void checkControlTotals(List<Payment> payments) {
    InvalidDataException.require(
        !payments.isEmpty(), "the message has no %s", kind.transactionElement());
    checkTotal("NbOfTxs", BigDecimal.valueOf(payments.size()));
    BigDecimal sum =
        payments.stream()
            .map(
                payment ->
                    Amounts.convertToDecimal(payment.transfer().amount(), payment.currency()))
            .reduce(BigDecimal.ZERO, BigDecimal::add);
    if (header.hasElement("CtrlSum")) {
      checkTotal("CtrlSum", sum);
    }
    String totalElement = "Ttl" + kind.amountElement();
    if (header.hasElement(totalElement)) {
      checkTotal(totalElement, sum);
      Currency currency = Amounts.parseCurrency(header.getText(totalElement + "/@Ccy"));
      InvalidDataException.require(
          payments.stream().allMatch(payment -> payment.currency().equals(currency)),
          "%s is in %s, but a transaction is not",
          totalElement,
          currency);
    }
  }

  private void checkTotal(String name, BigDecimal actual) {
    String text = header.getText(name);
    InvalidDataException.require(
        Amounts.parseXmlDecimal(name, text).compareTo(actual) == 0,
        "%s is %s, but the transactions give %s",
        name,
        text,
        actual.toPlainString());
  }

  private void checkSettlementDate(XmlFields fields) {
    String text = fields.findText("IntrBkSttlmDt");
    if (text == null) {
      return;
    }
    try {
      LocalDate date = LocalDate.parse(text, DateTimeFormatter.ISO_DATE);
      MessageTime.checkSettlementDate(date);
      lastSettlementDate.accumulateAndGet(date, Comparators::max);
    } catch (DateTimeParseException exception) {
      throw new InvalidDataException("IntrBkSttlmDt is \"" + text + "\"; expected YYYY-MM-DD");
    }
  }

  /**
   * TxId and UETR identify a transaction across messages. The other identifiers are often counters
   * or "NOTPROVIDED", so without those two the key includes MsgId. Changing this derivation would
   * pay resubmitted files again.
   */
  private DerivedKey deriveIdempotencyKey(
      XmlFields transaction, Payment.Identification identification, boolean needsMessageId) {
    String uetr = identification.uetr();
    String transactionId = Objects.toString(identification.transactionId(), "");
    boolean isUnique = !transactionId.isEmpty();
    if (kind.isReturn()) {
      // RtrId can be a counter too, and two banks can use one OrgnlTxId.
      isUnique = transaction.hasElement("RtrId") && transaction.hasElement("OrgnlTxId");
      transactionId += "\0" + Objects.toString(transaction.findIdentifier("OrgnlTxId"), "");
    }
    if (isUnique && uetr == null) {
      for (String element :
          kind.isReturn() ? List.of("RtrId", "OrgnlTxId") : List.of("PmtId/TxId")) {
        String text = transaction.getIdentifier(element);
        InvalidDataException.require(
            !PLACEHOLDER.matcher(text).matches(),
            "%s is \"%s\" and there is no UETR, so a new payment cannot be told from a repeated one; unless the transaction was submitted before, make that element unique or omit it",
            element,
            text);
      }
    }
    boolean hasMessageId = (!isUnique && uetr == null) || needsMessageId;
    String messageId = hasMessageId ? header.getIdentifier("MsgId") : null;
    String key = kind.name() + ":" + hashIdentifiers(messageId, identification, transactionId);
    return new DerivedKey(key, findEncodingDependentId(transaction, identification, messageId));
  }

  /** A return without OrgnlUETR names its original by the identifiers of that payment's key. */
  private @Nullable EncodingDependentId findEncodingDependentId(
      XmlFields transaction, Payment.Identification identification, @Nullable String messageId) {
    EncodingDependentId ownId =
        EncodingDependentId.findFirst(
            /* isCheckedWithOriginal= */ false,
            messageId,
            kind.isReturn() ? transaction.findIdentifier("RtrId") : null);
    return ownId != null
        ? ownId
        : EncodingDependentId.findFirst(
            kind.isReturn() && identification.uetr() == null,
            identification.instructionId(),
            identification.endToEndId(),
            kind.isReturn()
                ? transaction.findIdentifier("OrgnlTxId")
                : identification.transactionId());
  }

  private static String hashIdentifiers(
      @Nullable String messageId,
      Payment.Identification identification,
      @Nullable String transactionId) {
    String parts =
        String.join(
            "\0",
            Objects.toString(messageId, ""),
            Objects.toString(identification.instructionId(), ""),
            identification.endToEndId(),
            Objects.toString(transactionId, ""),
            Objects.toString(identification.uetr(), "").toLowerCase(Locale.ROOT));
    return Digest.compute(parts.getBytes(StandardCharsets.UTF_8)).toHex();
  }

  private long findAccount(XmlFields transaction, PacsKind.Side side, Currency currency) {
    String bic = findSettlingBic(transaction, side.agents());
    for (String element : side.accounts()) {
      String text = transaction.findText(element + "/Id/Othr/Id");
      if (text != null
          && (element.endsWith("AgtAcct")
              ? text.contains(":")
              : LEDGER_ACCOUNT.matcher(text).matches())) {
        long account = IdParser.parseAccountId(text);
        InvalidDataException.require(
            Ids.getAccountBank(account) == banks.findBank(bic),
            "%s %s is not an account of the settling agent %s",
            element,
            text,
            bic);
        return account;
      }
    }
    return banks.findSettlementAccount(bic, currency);
  }

  private String findSettlingBic(XmlFields transaction, List<String> agents) {
    for (String agent : agents) {
      XmlFields fields = transaction.hasElement(agent) ? transaction : header;
      if (fields.hasElement(agent)
          && !isClearingHouse(fields, agent)
          && !isUnlistedSender(fields, agent)) {
        return getBic(fields, agent);
      }
    }
    throw new InvalidDataException("none of " + agents + " names a settling agent");
  }

  /** A SEPA bulk is addressed to the clearing house, which is not a member. */
  private boolean isClearingHouse(XmlFields fields, String agent) {
    return fields == header && agent.equals("InstdAgt") && !banks.isMember(getBic(fields, agent));
  }

  /** The debited bank can only be the gateway's, so the sender's member id need not be listed. */
  private boolean isUnlistedSender(XmlFields fields, String agent) {
    return agent.equals("InstgAgt") && findBic(fields, agent) == null;
  }

  private String getBic(XmlFields fields, String agent) {
    String bic = findBic(fields, agent);
    if (bic != null) {
      return bic;
    }
    BankDirectory.MemberId memberId = findMemberId(fields, agent);
    throw new InvalidDataException(
        memberId == null
            ? agent + " has neither a FinInstnId/BICFI nor a ClrSysMmbId/MmbId"
            : "%s has no FinInstnId/BICFI, and no row of --settlement-accounts has the column %s"
                .formatted(agent, memberId));
  }

  private @Nullable String findBic(XmlFields fields, String agent) {
    String bic = fields.findText(agent + "/FinInstnId/BICFI");
    BankDirectory.MemberId memberId = findMemberId(fields, agent);
    return bic != null || memberId == null ? bic : banks.findBic(memberId);
  }

  private static BankDirectory.@Nullable MemberId findMemberId(XmlFields fields, String agent) {
    String path = agent + "/FinInstnId/ClrSysMmbId/";
    String id = fields.findText(path + "MmbId");
    if (id == null) {
      return null;
    }
    String systemPath =
        path + (fields.hasElement(path + "ClrSysId/Prtry") ? "ClrSysId/Prtry" : "ClrSysId/Cd");
    return new BankDirectory.MemberId(
        fields.hasElement(path + "ClrSysId") ? fields.getText(systemPath) : "", id);
  }
}
