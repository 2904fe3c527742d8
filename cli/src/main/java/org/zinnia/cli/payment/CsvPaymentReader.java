package org.zinnia.cli.payment;

import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Currency;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.Inputs;
import org.zinnia.cli.csv.CsvTable;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.entry.Operation;

/**
 * Reads one transfer from each row. An account is a BIC and an index, because a spreadsheet turns
 * "0:75" into the time of day "1:15".
 */
public record CsvPaymentReader(
    BankDirectory banks, int bank, @Nullable Character delimiter, boolean hasDecimalComma) {
  private static final Pattern SCIENTIFIC_NOTATION =
      Pattern.compile("[0-9]([.,][0-9]+)?[Ee]\\+[0-9]+");

  public List<Payment> readPayments(Path file) throws IOException {
    return readPayments(file.toString(), MoreFiles.asByteSource(file));
  }

  /** {@code name} stands for {@code source} in error messages. */
  public List<Payment> readPayments(String name, ByteSource source) throws IOException {
    PaymentList payments = new PaymentList();
    new CsvTable(
            List.of("id", "debit_index", "credit_bic", "credit_index", "amount", "currency"),
            List.of("reference", "not_after"),
            delimiter)
        .visitRows(name, source, this::parsePayment, payments::addPaymentWithUniqueReference);
    InvalidDataException.require(payments.getCount() > 0, "%s has no transfers", name);
    return payments.listPayments();
  }

  private Payment parsePayment(CsvTable.Row row) {
    String id = parseId(row.getText("id"));
    Currency currency = Amounts.parseCurrency(row.getText("currency"));
    String reference = row.cells().getOrDefault("reference", "");
    Operation.Transfer transfer =
        new Operation.Transfer(
            BankDirectory.parseAccount(row, bank, "debit_index"),
            BankDirectory.parseAccount(
                row, banks.findBank(row.getText("credit_bic")), "credit_index"),
            Amounts.parseCell(row.getText("amount"), hasDecimalComma, currency),
            reference.isEmpty()
                ? Payment.NO_REFERENCE
                : Payment.requireReference(
                    "reference", Inputs.parseReference("reference", reference)));
    String notAfter = row.cells().getOrDefault("not_after", "");
    return new Payment(
        id,
        id,
        notAfter.isEmpty() ? transfer : Payment.addDeadline(transfer, "not_after", notAfter),
        currency,
        null,
        null,
        null);
  }

  /** An id that changes between two saves of a file is a second payment. */
  private static String parseId(String text) {
    InvalidDataException.require(
        text.length() <= 256
            && text.chars().allMatch(character -> character >= ' ' && character <= '~'),
        "id \"%s\" is not 1 to 256 printable ASCII characters, so another encoding could change it",
        text);
    InvalidDataException.require(
        !SCIENTIFIC_NOTATION.matcher(text).matches(),
        "id \"%s\" is a number that a spreadsheet has rounded; format the column as text",
        text);
    return text;
  }
}
