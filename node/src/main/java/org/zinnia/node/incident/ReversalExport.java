package org.zinnia.node.incident;

import java.io.IOException;
import java.io.OutputStream;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.zinnia.consensus.api.ChainHead;
import org.zinnia.history.feed.ReversalScan;
import org.zinnia.ledger.api.DataUnavailableException;
import org.zinnia.node.gateway.common.ChainAccess;
import org.zinnia.node.host.ReplicaHost;
import org.zinnia.node.incident.ChangeCollector.ProofWriter;
import org.zinnia.node.report.ChangedPayment;
import org.zinnia.node.report.ChangedPayments;
import org.zinnia.protocol.codec.InvalidDataException;
import org.zinnia.protocol.document.Documents;
import org.zinnia.protocol.document.ReversalDocument;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** The payments of this replica's bank that one incident changed, as they stand now. */
public final class ReversalExport {
  private static final int MAXIMUM_TABLE_ROW_COUNT = 200;

  private final ReplicaHost host;
  private final ChainHead head;
  private final int epoch;
  private final int bank;
  private final ChangeCollector collector;

  ReversalExport(ReplicaHost host, int epoch, int bank) {
    this.host = host;
    this.epoch = epoch;
    this.bank = bank;
    head = host.getHead();
    collector = new ChangeCollector(host, head, bank);
  }

  /** Writes the counts and the first rows as JSON. */
  public void writeTable(OutputStream output) throws IOException {
    ReversalScan scan = createScan();
    String incompleteReason = scan.findIncompleteReason(epoch);
    ChangedPayments payments = collectPayments(scan, _ -> {});
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("count", payments.getCount());
    json.put("incomplete_reason", incompleteReason);
    json.put("has_bookings", payments.hasBookings()).set("counts", payments.describeCounts());
    ArrayNode rows = json.putArray("payments");
    payments.listPayments().stream()
        .limit(MAXIMUM_TABLE_ROW_COUNT)
        .forEach(payment -> rows.add(collector.describePayment(payment)));
    output.write(Documents.formatJson(json).getBytes(StandardCharsets.UTF_8));
  }

  public void writeCsv(OutputStream output) throws IOException {
    collectPayments(_ -> {}).writeCsv(createWriter(output));
  }

  public void writeNotification(OutputStream output) throws IOException {
    ChangedPayments payments = collectPayments(_ -> {});
    InvalidDataException.require(
        payments.hasBookings(), "incident %d changed no booking of bank %d", epoch, bank);
    payments.writeNotification(createWriter(output));
  }

  /** Writes a ZIP file with the proofs, the CSV file and the notification. */
  public void writeArchive(OutputStream output) throws IOException {
    // Not closed, because that would complete the archive after a failure too.
    ZipOutputStream archive = new ZipOutputStream(output);
    // An opening recurs for each branch that shares its block.
    Set<String> fileNames = new HashSet<>();
    ChangedPayments payments =
        collectPayments(
            proof -> {
              String fileName = ChangedPayment.formatProofFileName(proof.displacedReceipt());
              if (fileNames.add(fileName)) {
                archive.putNextEntry(new ZipEntry(fileName));
                archive.write(Documents.format(ReversalDocument.of(proof, head.history())));
              }
            });
    archive.putNextEntry(new ZipEntry(ChangedPayments.CSV_FILE_NAME));
    payments.writeCsv(createWriter(archive));
    if (payments.hasBookings()) {
      archive.putNextEntry(new ZipEntry(ChangedPayments.NOTIFICATION_FILE_NAME));
      payments.writeNotification(createWriter(archive));
    }
    archive.close();
  }

  private ReversalScan createScan() {
    return new ReversalScan(new ChainAccess(host), head, bank);
  }

  /** Refuses an incomplete list, because a downloaded file cannot be marked as one. */
  private ChangedPayments collectPayments(ProofWriter proofWriter) throws IOException {
    ReversalScan scan = createScan();
    String incompleteReason = scan.findIncompleteReason(epoch);
    if (incompleteReason != null) {
      throw new DataUnavailableException(
          "the list is incomplete: "
              + incompleteReason
              + "; 'zinnia transfer reversals' writes the known part");
    }
    return collectPayments(scan, proofWriter);
  }

  private ChangedPayments collectPayments(ReversalScan scan, ProofWriter proofWriter)
      throws IOException {
    return collector.collectPayments(scan, epoch, epoch, proofWriter);
  }

  private static Writer createWriter(OutputStream output) {
    return new OutputStreamWriter(output, StandardCharsets.UTF_8);
  }
}
