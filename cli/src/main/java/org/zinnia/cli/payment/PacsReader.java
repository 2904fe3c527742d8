package org.zinnia.cli.payment;

import com.google.common.base.Throwables;
import com.prowidesoftware.swift.model.mx.dic.SupplementaryData1;
import jakarta.xml.bind.JAXBException;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.ParameterizedType;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.zinnia.protocol.codec.InvalidDataException;

/** Reads the one pacs.008 or pacs.009 Document of a file, which may be inside any envelope. */
public record PacsReader(BankDirectory banks, int gatewayId) {
  private static final long MAXIMUM_FILE_BYTES = 1L << 30;
  private static final int MINIMUM_VERSION = 7;
  private static final Pattern NAMESPACE =
      Pattern.compile(".*:xsd:(pacs\\.00([89])\\.001\\.([0-9]{2}))");

  public PacsMessage readMessage(Path file) throws IOException {
    InvalidDataException.require(
        Files.size(file) <= MAXIMUM_FILE_BYTES, "%s is larger than 1 GiB", file);
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // The JDK counts each "&amp;" of a file toward these limits. No other entity can be declared.
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    XMLStreamReader reader = null;
    try (InputStream input = new BufferedInputStream(Files.newInputStream(file))) {
      reader = factory.createXMLStreamReader(input);
      InvalidDataException.require(
          skipToDocument(reader), "there is no ISO 20022 Document element");
      PacsMessage message = readDocument(reader);
      InvalidDataException.require(!skipToDocument(reader), "a file can have only one Document");
      return message;
    } catch (XMLStreamException | JAXBException | InvalidDataException exception) {
      int line = reader == null ? 1 : reader.getLocation().getLineNumber();
      throw new InvalidDataException(
          file + (line > 0 ? ", line " + line : "") + ": " + describeError(exception));
    }
  }

  private static boolean skipToDocument(XMLStreamReader reader) throws XMLStreamException {
    while (reader.hasNext()) {
      InvalidDataException.require(
          reader.next() != XMLStreamConstants.DTD, "a DOCTYPE is not allowed");
      if (reader.isStartElement() && reader.getLocalName().equals("Document")) {
        return true;
      }
    }
    return false;
  }

  private PacsMessage readDocument(XMLStreamReader reader)
      throws XMLStreamException, JAXBException {
    String namespace = String.valueOf(reader.getNamespaceURI());
    Matcher name = NAMESPACE.matcher(namespace);
    InvalidDataException.require(
        name.matches(),
        "the namespace of Document is %s; expected that of pacs.008 or pacs.009",
        namespace);
    boolean isCustomerTransfer = name.group(2).equals("8");
    MessageTypes types =
        MessageTypes.findTypes(name.group(1), isCustomerTransfer, Integer.parseInt(name.group(3)));
    XmlFieldReader fieldReader = new XmlFieldReader(reader, namespace, types.message);
    reader.nextTag();
    requireElement(reader, isCustomerTransfer ? "FIToFICstmrCdtTrf" : "FICdtTrf");
    reader.nextTag();
    requireElement(reader, "GrpHdr");
    XmlFields header = fieldReader.readElement(types.header);
    PacsMapping mapping = new PacsMapping(banks, gatewayId, isCustomerTransfer, header);
    PaymentList payments = new PaymentList();
    while (skipToTag(reader) == XMLStreamConstants.START_ELEMENT) {
      if (reader.getLocalName().equals("SplmtryData")) {
        fieldReader.readElement(SupplementaryData1.class);
        continue;
      }
      requireElement(reader, "CdtTrfTxInf");
      try {
        payments.addPayment(mapping.createPayment(fieldReader.readElement(types.transaction)));
      } catch (InvalidDataException exception) {
        throw new InvalidDataException(
            "transaction " + (payments.getCount() + 1) + ": " + exception.getMessage());
      }
    }
    InvalidDataException.require(
        reader.nextTag() == XMLStreamConstants.END_ELEMENT, "a Document can have only one message");
    List<Payment> paymentList = payments.listPayments();
    mapping.checkControlTotals(paymentList);
    return new PacsMessage(name.group(1), header.getIdentifier("MsgId"), paymentList);
  }

  private static int skipToTag(XMLStreamReader reader) throws XMLStreamException {
    InvalidDataException.require(
        !reader.isCharacters() || reader.isWhiteSpace(), "unexpected text between elements");
    return reader.isStartElement() || reader.isEndElement()
        ? reader.getEventType()
        : reader.nextTag();
  }

  private static void requireElement(XMLStreamReader reader, String name) {
    InvalidDataException.require(
        reader.isStartElement() && reader.getLocalName().equals(name),
        "expected the element %s, found %s",
        name,
        reader.getLocalName());
  }

  private static String describeError(Throwable error) {
    if (Throwables.getRootCause(error) instanceof NumberFormatException) {
      return "expected a decimal number such as 1234.50";
    }
    if (error instanceof JAXBException && error.getMessage() == null && error.getCause() != null) {
      return describeError(error.getCause());
    }
    // The parser prefixes the location, and JAXB prints each name with its empty namespace.
    return String.valueOf(error.getMessage())
        .replaceFirst("^ParseError at .*\\RMessage: ", "invalid XML: ")
        .replace("uri:\"\", local:", "")
        .replaceFirst("\\. Expected elements are .*", " for this message version");
  }

  /** The Prowide classes of one message version. */
  private record MessageTypes(Class<?> message, Class<?> header, Class<?> transaction) {
    static MessageTypes findTypes(String name, boolean isCustomerTransfer, int version) {
      InvalidDataException.require(
          version >= MINIMUM_VERSION,
          "%s is too old; expected version %02d or later",
          name,
          MINIMUM_VERSION);
      try {
        Class<?> message =
            Class.forName(
                "%s.%sV%02d"
                    .formatted(
                        SupplementaryData1.class.getPackageName(),
                        isCustomerTransfer
                            ? "FIToFICustomerCreditTransfer"
                            : "FinancialInstitutionCreditTransfer",
                        version));
        ParameterizedType transactions =
            (ParameterizedType) message.getMethod("getCdtTrfTxInf").getGenericReturnType();
        return new MessageTypes(
            message,
            message.getMethod("getGrpHdr").getReturnType(),
            (Class<?>) transactions.getActualTypeArguments()[0]);
      } catch (ClassNotFoundException | NoSuchMethodException exception) {
        throw new InvalidDataException(name + " is newer than this release supports");
      }
    }
  }
}
