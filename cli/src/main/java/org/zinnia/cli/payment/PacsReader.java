package org.zinnia.cli.payment;

import com.google.common.base.Throwables;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import com.prowidesoftware.swift.model.mx.dic.SupplementaryData1;
import java.io.IOException;
import java.io.InputStream;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/** Reads the one payment message of a file, which may be inside any envelope. */
public record PacsReader(BankDirectory banks) {
  private static final long MAXIMUM_FILE_BYTES = 1L << 30;
  private static final int MINIMUM_VERSION = 7;

  /** A clearing house can put its own text around the message name, as in "xsd:sct:pacs.008". */
  private static final Pattern NAMESPACE =
      Pattern.compile(".*[:/]((pacs\\.00[489])\\.001\\.([0-9]{2}))(?![0-9]).*");

  public PacsMessage readMessage(Path file) throws IOException {
    InvalidDataException.require(
        Files.size(file) <= MAXIMUM_FILE_BYTES, "%s is larger than 1 GiB", file);
    return readMessage(file.toString(), MoreFiles.asByteSource(file));
  }

  /** {@code name} stands for {@code source} in error messages. */
  public PacsMessage readMessage(String name, ByteSource source) throws IOException {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // The JDK counts each "&amp;" of a file toward these limits. No other entity can be declared.
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    XMLStreamReader reader = null;
    try (InputStream input = source.openBufferedStream()) {
      reader = factory.createXMLStreamReader(input);
      PacsKind kind = skipToMessage(reader);
      if (kind == null) {
        throw new InvalidDataException("there is no " + PacsKind.NAMES + " message");
      }
      PacsMessage message = readTransactions(reader, kind);
      InvalidDataException.require(
          skipToMessage(reader) == null, "a file can have only one Document, with one message");
      return message;
    } catch (XMLStreamException | ElementException | InvalidDataException exception) {
      int line =
          exception instanceof ElementException failure
              ? failure.getLine()
              : reader == null ? 1 : reader.getLocation().getLineNumber();
      throw new InvalidDataException(
          name + (line > 0 ? ", line " + line : "") + ": " + describeError(exception));
    }
  }

  /** A bulk file of a clearing house has the message element without a Document around it. */
  private static @Nullable PacsKind skipToMessage(XMLStreamReader reader)
      throws XMLStreamException {
    while (reader.hasNext()) {
      InvalidDataException.require(
          reader.next() != XMLStreamConstants.DTD, "a DOCTYPE is not allowed");
      String element = reader.isStartElement() ? reader.getLocalName() : "";
      PacsKind kind = PacsKind.findByMessageElement(element);
      if (kind != null) {
        return kind;
      }
      switch (element) {
        case "Document", "GrpHdr" -> {
          parseNamespace(reader);
          InvalidDataException.require(
              element.equals("Document"),
              "GrpHdr is outside the message element of %s",
              PacsKind.NAMES);
        }
        case "CpyDplct" ->
            throw new InvalidDataException(
                "the application header has CpyDplct, so this message is a copy for information and settles nothing");
        // This header describes another message.
        case "Rltd" -> skipElement(reader);
        default -> {}
      }
    }
    return null;
  }

  private static void skipElement(XMLStreamReader reader) throws XMLStreamException {
    for (int depth = 1; depth > 0; ) {
      reader.next();
      depth += reader.isStartElement() ? 1 : reader.isEndElement() ? -1 : 0;
    }
  }

  private static Matcher parseNamespace(XMLStreamReader reader) {
    Matcher name = NAMESPACE.matcher(String.valueOf(reader.getNamespaceURI()));
    InvalidDataException.require(
        name.matches(),
        "the namespace of %s is %s; expected that of %s",
        reader.getLocalName(),
        reader.getNamespaceURI(),
        PacsKind.NAMES);
    return name;
  }

  private PacsMessage readTransactions(XMLStreamReader reader, PacsKind kind)
      throws XMLStreamException, ElementException {
    reader.nextTag();
    requireElement(reader, "GrpHdr");
    Matcher name = parseNamespace(reader);
    InvalidDataException.require(
        kind.name().equals(name.group(2)), "the message element is not that of %s", name.group(1));
    MessageTypes types =
        MessageTypes.findTypes(name.group(1), kind, Integer.parseInt(name.group(3)));
    String namespace = name.group();
    Supplier<XmlFieldReader> fieldReaders = () -> new XmlFieldReader(namespace, types.message);
    XmlFieldReader fieldReader = fieldReaders.get();
    XmlFields header =
        fieldReader.readElement(new RecordedElement(reader), types.findChildType("GrpHdr"));
    PacsMapping mapping = new PacsMapping(banks, kind, header);
    TransactionPipeline pipeline =
        new TransactionPipeline(
            fieldReaders, types.findChildType(kind.transactionElement()), mapping);
    XmlFields originalGroup = new XmlFields();
    try {
      while (skipToNextTag(reader) == XMLStreamConstants.START_ELEMENT) {
        String element = reader.getLocalName();
        if (element.equals("SplmtryData") || (kind.isReturn() && element.equals("OrgnlGrpInf"))) {
          pipeline.awaitTransactions();
          XmlFields fields =
              fieldReader.readElement(new RecordedElement(reader), types.findChildType(element));
          originalGroup = element.equals("OrgnlGrpInf") ? fields : originalGroup;
        } else {
          requireElement(reader, kind.transactionElement());
          pipeline.addTransaction(new RecordedElement(reader), originalGroup);
        }
      }
    } catch (XMLStreamException | InvalidDataException exception) {
      // The first error of the file can be in a transaction that is still pending.
      pipeline.awaitTransactions();
      throw exception;
    }
    pipeline.awaitTransactions();
    List<Payment> paymentList = pipeline.listPayments();
    mapping.checkControlTotals(paymentList);
    return new PacsMessage(
        name.group(1), header.getIdentifier("MsgId"), mapping.parseCreationTime(), paymentList);
  }

  private static int skipToNextTag(XMLStreamReader reader) throws XMLStreamException {
    reader.next();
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
    if (error.getMessage() == null && error.getCause() != null) {
      return describeError(error.getCause());
    }
    // The parser prefixes the location, and JAXB prints each name with its empty namespace.
    return String.valueOf(error.getMessage())
        .replaceFirst("^ParseError at .*\\RMessage: ", "invalid XML: ")
        .replaceFirst(
            "The markup in the document following the root element.*",
            "there is a second root element; put AppHdr and Document into one envelope element")
        .replaceFirst(
            "Content is not allowed in prolog.*",
            "the file does not start with XML in the encoding that its first line declares")
        .replace("uri:\"\", local:", "")
        .replaceFirst("\\. Expected elements are .*", " for this message version");
  }

  /** The Prowide classes of one message version. */
  private record MessageTypes(Class<?> message) {
    static MessageTypes findTypes(String name, PacsKind kind, int version) {
      InvalidDataException.require(
          version >= MINIMUM_VERSION,
          "%s is too old; expected version %02d or later",
          name,
          MINIMUM_VERSION);
      try {
        return new MessageTypes(
            Class.forName(
                "%s.%sV%02d"
                    .formatted(
                        SupplementaryData1.class.getPackageName(), kind.classPrefix(), version)));
      } catch (ClassNotFoundException exception) {
        throw new InvalidDataException(name + " is newer than this release supports");
      }
    }

    Class<?> findChildType(String element) {
      try {
        Type type = message.getMethod("get" + element).getGenericReturnType();
        return (Class<?>)
            (type instanceof ParameterizedType list ? list.getActualTypeArguments()[0] : type);
      } catch (NoSuchMethodException exception) {
        throw new IllegalStateException(message + " has no element " + element, exception);
      }
    }
  }
}
