package org.zinnia.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.UUID;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.h2.jdbcx.JdbcDataSource;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Operation;
import org.zinnia.protocol.hash.Digest;

/** The replicas, journals and results that upgrade/OldBank.java.txt left with an old release. */
public record OldBankFixture(Path directory) {
  /**
   * A line of orders.csv.
   *
   * @param result the outcome, gateway and sequence number of the final receipt; or UNPAID,
   *     CANCEL_REQUESTED, or CONFLICT for a key that another order has too
   */
  public record OldResult(String key, Operation.Transfer transfer, String result) {}

  public static OldBankFixture extractArchive(int version, Path directory) throws IOException {
    try (var archive =
        new ZipInputStream(
            OldBankFixture.class.getResourceAsStream("/upgrade/format-" + version + "-bank.zip"))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        if (!entry.isDirectory()) {
          Path file = directory.resolve(entry.getName());
          Files.createDirectories(file.getParent());
          Files.copy(archive, file);
        }
      }
    }
    return new OldBankFixture(directory);
  }

  public Digest readChainId() throws IOException {
    return Documents.readAnchor(directory.resolve("genesis.json")).getChainId();
  }

  public List<OldResult> readResults() throws IOException {
    return Files.readAllLines(directory.resolve("orders.csv")).stream()
        .map(line -> line.split(",", -1))
        .map(
            cells ->
                new OldResult(
                    cells[0],
                    new Operation.Transfer(
                        Ids.createAccountId(0, 0),
                        Ids.createAccountId(1, 0),
                        Long.parseLong(cells[1]),
                        UUID.fromString(cells[2])),
                    cells[3]))
        .toList();
  }

  public boolean hasOrderTable() {
    return Files.exists(directory.resolve("orders.sql"));
  }

  public JdbcDataSource getDatabase() {
    var database = new JdbcDataSource();
    database.setURL("jdbc:h2:" + directory.resolve("database"));
    return database;
  }

  /** Loads the order table, and writes database.properties for it. */
  public void restoreDatabase() throws IOException, SQLException {
    try (Connection connection = getDatabase().getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("DROP ALL OBJECTS");
      statement.execute("RUNSCRIPT FROM '" + directory.resolve("orders.sql") + "'");
    }
    Files.writeString(
        directory.resolve("database.properties"),
        "url=%s\ndriver_jar=%s\n"
            .formatted(
                getDatabase().getURL(),
                JdbcDataSource.class
                    .getProtectionDomain()
                    .getCodeSource()
                    .getLocation()
                    .getPath()));
  }
}
