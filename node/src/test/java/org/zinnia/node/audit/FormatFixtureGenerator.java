package org.zinnia.node.audit;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.zinnia.client.journal.ClientJournal;
import org.zinnia.client.journal.JournalEntry;
import org.zinnia.client.journal.Retention;
import org.zinnia.history.receipt.ChainReader;
import org.zinnia.node.TestCluster;
import org.zinnia.node.TestNetwork;
import org.zinnia.protocol.entry.Disposition;
import org.zinnia.protocol.entry.Ids;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.hash.Digest;
import org.zinnia.protocol.receipt.Receipt;
import org.zinnia.storage.FileChainStore;

/**
 * Writes the archive that {@link FormatFixtureTest} opens. The arguments are an empty work
 * directory and the new archive file. The archive holds no private key.
 */
final class FormatFixtureGenerator {
  static final int GATEWAY_ID = Ids.createGatewayId(0, 1);

  private FormatFixtureGenerator() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Path.of(arguments[0]);
    Path nodeDirectory = directory.resolve("node0");
    Digest chainId;
    try (TestCluster cluster = RecoveredCluster.start(directory)) {
      chainId = cluster.network.genesis().computeChainId();
      TestNetwork.waitUntil(
          "the summary", () -> cluster.getJson(0, "/v1/incidents/0").hasNonNull("summary"));
      var host = cluster.getHost(0);
      writeJournal(
          nodeDirectory.resolve("journal"),
          chainId,
          new ChainReader(host.getStore(), host.getHead()));
    }
    // Only a sealed segment has an index table.
    try (var store = FileChainStore.open(nodeDirectory.resolve("data"), chainId)) {
      store.sealSegment();
    }
    writeArchive(nodeDirectory, Path.of(arguments[1]));
  }

  /** Writes a final, a saved and an unanswered submission. */
  private static void writeJournal(Path directory, Digest chainId, ChainReader chain) {
    Receipt replayed = chain.findReceipt(GATEWAY_ID, 0);
    Receipt saved = chain.findReceipt(GATEWAY_ID, 2);
    var unanswered = RecoveredCluster.createTransfer(7, "0:0", "1:1", 5);
    var entries =
        List.of(
            new JournalEntry(
                "final", replayed.content(), false, null, Disposition.REPLAYED, Outcome.APPLIED, 1),
            new JournalEntry(
                "saved", saved.content(), false, saved, null, null, JournalEntry.NOT_FINAL),
            new JournalEntry(null, unanswered, true, null, null, null, JournalEntry.NOT_FINAL));
    try (var journal = ClientJournal.open(directory, chainId, GATEWAY_ID, Retention.DEFAULT)) {
      entries.forEach(entry -> journal.appendEntry(entry, () -> {}));
    }
  }

  private static void writeArchive(Path directory, Path archiveFile) throws IOException {
    try (var archive =
        new ZipOutputStream(Files.newOutputStream(archiveFile, StandardOpenOption.CREATE_NEW))) {
      for (String name : List.of("genesis.json", "data", "signer", "journal")) {
        try (var paths = Files.walk(directory.resolve(name))) {
          for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
            archive.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
            Files.copy(file, archive);
          }
        }
      }
    }
  }
}
