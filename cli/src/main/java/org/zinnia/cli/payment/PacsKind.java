package org.zinnia.cli.payment;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The ISO 20022 messages that move money, with the names that differ between them.
 *
 * @param classPrefix the name of the message's Prowide class, without its version
 */
record PacsKind(
    String name,
    String messageElement,
    String classPrefix,
    String transactionElement,
    String amountElement,
    Side debit,
    Side credit) {

  /** Paths below a transaction. The first that is present in each list applies. */
  record Side(List<String> agents, List<String> accounts) {}

  private static final List<String> DEBIT_ACCOUNTS = List.of("DbtrAgtAcct", "DbtrAcct");
  private static final List<String> CREDIT_ACCOUNTS = List.of("CdtrAgtAcct", "CdtrAcct");

  static final PacsKind CUSTOMER_TRANSFER =
      new PacsKind(
          "pacs.008",
          "FIToFICstmrCdtTrf",
          "FIToFICustomerCreditTransfer",
          "CdtTrfTxInf",
          "IntrBkSttlmAmt",
          new Side(List.of("InstgAgt", "DbtrAgt"), DEBIT_ACCOUNTS),
          new Side(List.of("InstdAgt", "IntrmyAgt1", "CdtrAgt"), CREDIT_ACCOUNTS));

  static final PacsKind INSTITUTION_TRANSFER =
      new PacsKind(
          "pacs.009",
          "FICdtTrf",
          "FinancialInstitutionCreditTransfer",
          "CdtTrfTxInf",
          "IntrBkSttlmAmt",
          new Side(List.of("InstgAgt", "DbtrAgt", "Dbtr"), DEBIT_ACCOUNTS),
          new Side(List.of("InstdAgt", "IntrmyAgt1", "CdtrAgt", "Cdtr"), CREDIT_ACCOUNTS));

  /** RtrChain has the roles of the return, and OrgnlTxRef those of the returned payment. */
  static final PacsKind RETURN =
      new PacsKind(
          "pacs.004",
          "PmtRtr",
          "PaymentReturn",
          "TxInf",
          "RtrdIntrBkSttlmAmt",
          new Side(
              List.of(
                  "InstgAgt",
                  "RtrChain/DbtrAgt",
                  "RtrChain/Dbtr/Agt",
                  "OrgnlTxRef/CdtrAgt",
                  "OrgnlTxRef/Cdtr/Agt"),
              listReturnAccounts(DEBIT_ACCOUNTS, CREDIT_ACCOUNTS)),
          new Side(
              List.of(
                  "InstdAgt",
                  "RtrChain/IntrmyAgt1",
                  "RtrChain/CdtrAgt",
                  "RtrChain/Cdtr/Agt",
                  "OrgnlTxRef/DbtrAgt",
                  "OrgnlTxRef/Dbtr/Agt"),
              listReturnAccounts(CREDIT_ACCOUNTS, DEBIT_ACCOUNTS)));

  static final String NAMES = "pacs.008, pacs.009 or pacs.004";

  static @Nullable PacsKind findByMessageElement(String element) {
    return Stream.of(CUSTOMER_TRANSFER, INSTITUTION_TRANSFER, RETURN)
        .filter(kind -> kind.messageElement.equals(element))
        .findFirst()
        .orElse(null);
  }

  boolean isReturn() {
    return equals(RETURN);
  }

  private static List<String> listReturnAccounts(List<String> own, List<String> original) {
    return Stream.concat(
            own.stream().map("RtrChain/"::concat), original.stream().map("OrgnlTxRef/"::concat))
        .toList();
  }
}
