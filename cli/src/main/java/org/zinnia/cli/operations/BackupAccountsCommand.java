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
import org.zinnia.ledger.snapshot.LedgerSnapshot;
import org.zinnia.protocol.chain.BlockHeader;
import org.zinnia.protocol.committee.Member;
import org.zinnia.protocol.entry.Currency;
import org.zinnia.protocol.entry.Ids;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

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

  @Override
  public Integer call() throws IOException {
    verifyBackup();
    try (StoredChain chain = StoredChain.open(directory, null, genesis.readHistory());
        CsvFile table = new CsvFile(output.file, COLUMNS)) {
      LedgerSnapshot state = chain.computeNewestState();
      BlockHeader header = chain.readCommittedBlock(state.getHeight()).getHeader();
      LaterReceipts receipts = new LaterReceipts(state, header);
      receipts.addFiles(receiptPaths, chain.history());
      List<Member> members = chain.history().getMembers();
      long accountCount = 0;
      for (Iterator<Account> accounts = receipts.streamAccounts().iterator();
          accounts.hasNext(); ) {
        Account account = accounts.next();
        int bank = Ids.getAccountBank(account.accountId());
        table.writeRow(
            List.of(
                bank < members.size() ? members.get(bank).bic() : "",
                Integer.toUnsignedLong((int) account.accountId()),
                Currency.formatCode(account.currency()),
                // A genesis has no balance beyond its credit limit, which a lowered limit can
                // leave.
                Math.max(account.creditLimit(), -account.balance()),
                "bank " + bank,
                account.balance()));
        accountCount++;
      }
      table.publishFile();
      Instant time = Instant.ofEpochMilli(header.timestampMillis());
      printResult(
          createObject()
              .put("file", output.file.toString())
              .put("account_count", accountCount)
              .put("height", header.height())
              .put("block_hash", header.computeId().hash().toHex())
              .put("block_time", time.toString())
              .put("receipt_count", receipts.getReceiptCount())
              .put("receipt_height", receipts.getHighestHeader().height())
              .put("missing_entry_count", receipts.countMissingEntries()),
          "Wrote %d accounts to %s, as of block %s at height %d, dated %s."
              .formatted(
                  accountCount,
                  output.file,
                  header.computeId().hash().toHex(),
                  header.height(),
                  time),
          "Applied %d later receipts. Up to height %d, %d entries have none."
              .formatted(
                  receipts.getReceiptCount(),
                  receipts.getHighestHeader().height(),
                  receipts.countMissingEntries()),
          "A later transfer is in these balances only if --receipts has its receipt.");
      return ExitCodes.SUCCESS;
    }
  }
}
