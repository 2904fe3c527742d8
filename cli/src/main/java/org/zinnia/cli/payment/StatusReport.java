package org.zinnia.cli.payment;

import com.google.common.collect.Lists;
import com.google.common.io.CharStreams;
import java.io.IOException;
import java.io.Writer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;
import org.jspecify.annotations.Nullable;
import org.zinnia.node.report.CamtWriter;
import org.zinnia.protocol.entry.Outcome;
import org.zinnia.protocol.receipt.Receipt;

/** The results of a payment message as a pacs.002.001.10 message. */
public final class StatusReport {
  private static final String NAMESPACE = "urn:iso:std:iso:20022:tech:xsd:pacs.002.001.10";

  private static final int CHUNK_RESULT_COUNT = 8_192;
  private static final int TASK_RESULT_COUNT = 512;

  private final Writer output;
  private final XMLStreamWriter writer;

  private StatusReport(Writer output) throws XMLStreamException {
    this.output = output;
    writer = XMLOutputFactory.newDefaultFactory().createXMLStreamWriter(output);
  }

  /** {@code output} must encode UTF-8. */
  public static void writeResults(Writer output, PacsMessage original, List<PaymentResult> results)
      throws IOException {
    try {
      new StatusReport(output).writeDocument(original, results);
    } catch (XMLStreamException exception) {
      throw new IOException(exception.getMessage(), exception);
    }
  }

  private void writeDocument(PacsMessage original, List<PaymentResult> results)
      throws XMLStreamException, IOException {
    writer.writeStartDocument("UTF-8", "1.0");
    startGroup("Document");
    writer.writeDefaultNamespace(NAMESPACE);
    startGroup("FIToFIPmtStsRpt");
    startGroup("GrpHdr");
    writeField("MsgId", UUID.randomUUID().toString().replace("-", ""));
    writeField("CreDtTm", Instant.now().truncatedTo(ChronoUnit.SECONDS).toString());
    writer.writeEndElement();
    startGroup("OrgnlGrpInfAndSts");
    writeField("OrgnlMsgId", original.messageId());
    writeField("OrgnlMsgNmId", original.name());
    writeField("OrgnlNbOfTxs", Integer.toString(results.size()));
    writer.writeEndElement();
    writer.flush();
    for (List<PaymentResult> chunk : Lists.partition(results, CHUNK_RESULT_COUNT)) {
      for (String text :
          Lists.partition(chunk, TASK_RESULT_COUNT).parallelStream()
              .map(StatusReport::formatStatuses)
              .toList()) {
        output.write(text);
      }
    }
    writer.writeEndDocument();
    writer.writeCharacters("\n");
    writer.close();
  }

  private static String formatStatuses(List<PaymentResult> results) {
    StringBuilder text = new StringBuilder();
    try {
      StatusReport fragment = new StatusReport(CharStreams.asWriter(text));
      for (PaymentResult result : results) {
        fragment.writeTransactionStatus(result);
      }
      fragment.writer.flush();
    } catch (XMLStreamException exception) {
      throw new IllegalStateException("cannot format a status in memory", exception);
    }
    return text.toString();
  }

  private void writeTransactionStatus(PaymentResult result) throws XMLStreamException {
    Payment.Identification identification =
        Objects.requireNonNull(result.payment().identification());
    UUID uetr = identification.uetr() == null ? null : UUID.fromString(identification.uetr());
    // The schema admits only a version 4 UUID.
    String validUetr =
        uetr != null && uetr.version() == 4 && uetr.variant() == 2 ? uetr.toString() : null;
    startGroup("TxInfAndSts");
    writeField("OrgnlInstrId", identification.instructionId());
    writeField("OrgnlEndToEndId", identification.endToEndId());
    writeField("OrgnlTxId", identification.transactionId());
    writeField("OrgnlUETR", validUetr);
    writeField("TxSts", result.getStatus().name());
    Receipt receipt = result.result().receipt();
    if (result.failure() != null) {
      writeReason(result.isFinal() ? "AM05" : "NARR", result.failure().name(), null);
    } else if (receipt != null) {
      if (result.getStatus() == PaymentResult.Status.RJCT) {
        writeReason(
            getReasonCode(receipt.outcome()),
            receipt.outcome().name(),
            Objects.toString(result.result().getComparison(), null));
      }
      writeField("ClrSysRef", CamtWriter.formatClearingReference(receipt.content()));
    }
    writer.writeEndElement();
  }

  private void writeReason(String code, String description, @Nullable String comparison)
      throws XMLStreamException {
    writer.writeStartElement("StsRsnInf");
    writer.writeStartElement("Rsn");
    writeField("Cd", code);
    writer.writeEndElement();
    writeField("AddtlInf", description);
    writeField("AddtlInf", comparison);
    writer.writeEndElement();
  }

  private void startGroup(String name) throws XMLStreamException {
    writer.writeCharacters("\n");
    writer.writeStartElement(name);
  }

  /** Writes nothing if {@code text} is null. */
  private void writeField(String name, @Nullable String text) throws XMLStreamException {
    if (text != null) {
      writer.writeStartElement(name);
      writer.writeCharacters(text);
      writer.writeEndElement();
    }
  }

  /** Returns a code of the ISO 20022 list ExternalStatusReason1Code. */
  private static String getReasonCode(Outcome outcome) {
    return switch (outcome) {
      case CANCELLED -> "DS02";
      case REJECTED_INSUFFICIENT_FUNDS -> "AM04";
      case REJECTED_UNKNOWN_ACCOUNT -> "AC01";
      case REJECTED_CURRENCY_MISMATCH -> "AM03";
      case REJECTED_INVALID_AMOUNT -> "AM12";
      case REJECTED_BALANCE_OVERFLOW -> "AM02";
      case REJECTED_DUPLICATE_REPAYMENT -> "AM05";
      case REJECTED_NOT_AUTHORIZED, REJECTED_GATEWAY_REVOKED -> "AG01";
      case REJECTED_LIMIT_EXCEEDED -> "AM14";
      default -> "NARR";
    };
  }
}
