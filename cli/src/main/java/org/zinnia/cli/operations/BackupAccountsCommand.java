package org.zinnia.cli.operations;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.zinnia.cli.base.ExitCodes;
import org.zinnia.cli.csv.CsvFile;
import org.zinnia.cli.option.GenesisOption;
import org.zinnia.cli.option.OutputOption;
import org.zinnia.history.audit.StoredChain;
import org.zinnia.ledger.api.Account;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "export-accounts",
    description = {
      "Write the accounts at a backup's last certified block as the table of 'zinnia genesis create'.",
      "A consortium that has lost the data of every replica continues from it on a new chain."
    },
    footer =
        "  zinnia backup export-accounts /backup/monday --genesis genesis.json --output accounts.csv")
final class BackupAccountsCommand extends BackupCommand.BackupVerb {
  private static final List<String> COLUMNS =
      List.of(
          "bic", "index", "currency", "credit_limit_minor_units", "comment", "balance_minor_units");

  @Mixin private GenesisOption genesis;
  @Mixin private OutputOption output;

  @Option(
      names = "--receipts",
      paramLabel = "PATH",
      description =
          "A receipt file, or a directory of them. Those above the backup's height are verified and applied. Can be repeated.")
  private List<Path> receiptPaths = new ArrayList<>();

  @Option(
      names = "--confirmed-receipts",
      paramLabel = "PATH",
      description =
          "Like --receipts, for entries that the sending bank accepts as executed. They are applied even if their signers have retired, or they overdraw an account.")
  private List<Path> confirmedPaths = new ArrayList<>();

  @Option(
      names = "--confirmed-backup",
      description =
          "Every bank accepts the backup as authentic. It is used even if the signers of its last block have retired.")
  private boolean isBackupConfirmed;

  @Override
  public Integer call() throws IOException {
    verifyBackup();
    try (StoredChain chain = StoredChain.open(directory, null, genesis.readHistory());
        CsvFile table = new CsvFile(output.file, COLUMNS)) {
      ReceiptFiles files = new ReceiptFiles();
      LaterReceipts receipts =
          LaterReceipts.applyFiles(
              chain,
              files.listFiles(receiptPaths),
              files.listFiles(confirmedPaths),
              isBackupConfirmed);
      List<Member> members = receipts.getHistory().getMembers();
      long accountCount = 0;
      for (Iterator<Account> accounts = receipts.getAccounts().streamAccounts().iterator();
          accounts.hasNext(); ) {
        Account account = accounts.next();
        int bank = Ids.getAccountBank(account.accountId());
        table.writeRow(
            List.of(
                members.get(bank).bic(),
                Integer.toUnsignedLong((int) account.accountId()),
                account.currency() == LaterAccounts.UNKNOWN_CURRENCY
                    ? ""
                    : Currency.formatCode(account.currency()),
                // A genesis has no balance beyond its credit limit, which a lowered limit can
                // leave.
                Math.max(account.creditLimit(), -account.balance()),
                "bank " + bank,
                account.balance()));
        accountCount++;
      }
      table.publishFile();
      printExport(receipts, accountCount, files.getSkippedPaths());
      return ExitCodes.SUCCESS;
    }
  }

  private void printExport(LaterReceipts receipts, long accountCount, List<Path> skippedPaths) {
    BlockHeader header = receipts.getBackupTip();
    String blockHash = header.computeId().hash().toHex();
    Instant time = Instant.ofEpochMilli(header.timestampMillis());
    ObjectNode json =
        createObject()
            .put("file", output.file.toString())
            .put("account_count", accountCount)
            .put("height", header.height())
            .put("block_hash", blockHash)
            .put("block_time", time.toString())
            .put("receipt_count", receipts.getReceiptCount())
            .put("receipt_height", receipts.getHighestHeader().height())
            .put("missing_entry_count", receipts.countMissingEntries());
    List<String> lines = new ArrayList<>();
    lines.add(
        "Wrote %d accounts to %s, as of block %s at height %d, dated %s."
            .formatted(accountCount, output.file, blockHash, header.height(), time));
    lines.add(
        "Applied %d later receipts. Up to height %d, %d entries have none."
            .formatted(
                receipts.getReceiptCount(),
                receipts.getHighestHeader().height(),
                receipts.countMissingEntries()));
    lines.add("A later transfer is in these balances only if --receipts has its receipt.");
    ArrayNode skipped = json.putArray("skipped_paths");
    for (Path path : skippedPaths) {
      skipped.add(path.toString());
      lines.add("SKIPPED " + path + ": it is not a receipt, and has none.");
    }
    List<String> uncertainAccounts =
        receipts.getAccounts().getUncertainAccounts().stream().map(Ids::formatAccountId).toList();
    uncertainAccounts.forEach(json.putArray("uncertain_accounts")::add);
    if (!uncertainAccounts.isEmpty()) {
      lines.add(
          "The receipts do not prove the terms of accounts %s. Check their credit limits, and fill in any empty currency."
              .formatted(uncertainAccounts));
    }
    printResult(json, lines);
  }
}
