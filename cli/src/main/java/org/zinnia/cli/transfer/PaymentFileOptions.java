package org.zinnia.cli.transfer;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.csv.DelimiterConverter;
import org.zinnia.cli.payment.BankDirectory;
import org.zinnia.cli.payment.CsvPaymentReader;
import org.zinnia.cli.payment.PacsMessage;
import org.zinnia.cli.payment.PacsReader;
import org.zinnia.cli.payment.Payment;
import org.zinnia.cli.payment.PaymentResult;
import org.zinnia.cli.payment.ResultsCsv;
import org.zinnia.cli.payment.StatusReport;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.file.DurableFiles;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.TypeConversionException;
import tools.jackson.databind.node.ObjectNode;

/** The options that name a payment file and the files for its results. */
final class PaymentFileOptions {
  /**
   * The transfers of a file.
   *
   * @param message null for a CSV file
   */
  record Content(List<Payment> payments, @Nullable PacsMessage message, Instant createdAt) {}

  /** 'transfer cancel' of version 0.3.0 took sequence numbers in this position. */
  static final class FileConverter implements ITypeConverter<Path> {
    @Override
    public Path convert(String text) {
      if (text.matches("[0-9]+") && Files.notExists(Path.of(text))) {
        throw new TypeConversionException(
            text
                + " is no file, and a transfer has no sequence number; name it by --idempotency-key");
      }
      return Path.of(text);
    }
  }

  @Parameters(
      paramLabel = "FILE",
      converter = FileConverter.class,
      description =
          "A pacs.008, pacs.009 or pacs.004 message if the name ends in .xml, otherwise CSV.")
  private Path file;

  @Option(
      names = "--settlement-accounts",
      paramLabel = "FILE",
      description =
          "CSV with the columns bic, currency, index: the accounts for a message that states none.")
  private @Nullable Path settlementAccountsFile;

  @Option(
      names = "--delimiter",
      converter = DelimiterConverter.class,
      paramLabel = "CHARACTER",
      description =
          "Separates the columns of CSV input. Default: the header's comma, semicolon or tab.")
  private @Nullable Character delimiter;

  @Option(names = "--decimal-comma", description = "CSV amounts are written as 12,50.")
  private boolean hasDecimalComma;

  @Option(
      names = "--results",
      paramLabel = "FILE",
      description = "The result of each transfer, as CSV. Default: FILE.results.csv.")
  private @Nullable Path resultsFile;

  @Option(
      names = "--status-report",
      paramLabel = "FILE",
      description = "The pacs.002 for a message. Default: FILE.pacs002.xml.")
  private @Nullable Path statusReportFile;

  @Option(
      names = "--dry-run",
      description =
          "Validate the file, compare it with the log and print its totals. Send nothing.")
  boolean isDryRun;

  Content readContent(List<Member> members, int bank, @Nullable Instant statedTime)
      throws IOException {
    BankDirectory banks = new BankDirectory(members);
    if (!isXml()) {
      if (settlementAccountsFile != null || statusReportFile != null) {
        throw new CommandException(
            ExitCodes.USAGE,
            "--settlement-accounts and --status-report need a FILE that ends in .xml");
      }
      if (statedTime == null) {
        throw CreationTimeOption.createMissingTimeException();
      }
      List<Payment> payments =
          new CsvPaymentReader(banks, bank, delimiter, hasDecimalComma).readPayments(file);
      payments.forEach(
          payment -> Payment.checkDeadline(payment.id(), payment.transfer(), statedTime));
      return new Content(payments, null, statedTime);
    }
    if (settlementAccountsFile != null) {
      banks.readSettlementAccounts(settlementAccountsFile, delimiter);
    }
    PacsMessage message = new PacsReader(banks).readMessage(file);
    if (statedTime != null && message.creationTime().isExact()) {
      throw new CommandException(
          ExitCodes.USAGE,
          "--created-at is not for this message, whose creation time is its CreDtTm");
    }
    return new Content(message.payments(), message, message.creationTime().selectTime(statedTime));
  }

  /** Detects an unusable output path while nothing has been paid. */
  void checkOutputFiles() throws IOException {
    Set<Path> usedPaths = new HashSet<>(Set.of(file.toRealPath()));
    if (settlementAccountsFile != null) {
      usedPaths.add(settlementAccountsFile.toRealPath());
    }
    for (Path output :
        isXml() ? List.of(getResultsFile(), getStatusReportFile()) : List.of(getResultsFile())) {
      if (Files.exists(output) && !Files.isRegularFile(output)) {
        throw new CommandException(ExitCodes.USAGE, output + " is not a regular file");
      }
      Path target = Files.exists(output) ? output.toRealPath() : output;
      Path directory = Objects.requireNonNull(target.toAbsolutePath().getParent()).toRealPath();
      if (!Files.isWritable(directory) || !usedPaths.add(directory.resolve(target.getFileName()))) {
        throw new CommandException(
            ExitCodes.USAGE,
            output
                + " is not writable or is another file of this command; see --results and --status-report");
      }
      resolveOutput(output);
    }
  }

  /** Adds the name of each file to {@code summary}. */
  void writeResults(Content content, List<PaymentResult> results, ObjectNode summary)
      throws IOException {
    DurableFiles.replaceTextFile(
        resolveOutput(getResultsFile()), output -> ResultsCsv.writeResults(output, results));
    summary.put("results", getResultsFile().toString());
    PacsMessage message = content.message;
    if (message != null) {
      DurableFiles.replaceTextFile(
          resolveOutput(getStatusReportFile()),
          output -> StatusReport.writeResults(output, message, results));
      summary.put("status_report", getStatusReportFile().toString());
    }
  }

  /** A repeated run replaces its earlier output, also after a spreadsheet has saved that. */
  private Path resolveOutput(Path output) throws IOException {
    boolean isResults = output.equals(getResultsFile());
    String pattern = isResults ? "(?s)\\W*id\\W+status\\W+outcome\\W.*" : "(?s).*FIToFIPmtStsRpt.*";
    return DurableFiles.resolveOutput(
        output,
        isResults ? "results" : "pacs.002",
        1024,
        content -> new String(content, StandardCharsets.ISO_8859_1).matches(pattern));
  }

  private boolean isXml() {
    return file.toString().toLowerCase(Locale.ROOT).endsWith(".xml");
  }

  private Path getResultsFile() {
    return resultsFile == null ? Path.of(file + ".results.csv") : resultsFile;
  }

  private Path getStatusReportFile() {
    return statusReportFile == null ? Path.of(file + ".pacs002.xml") : statusReportFile;
  }
}
