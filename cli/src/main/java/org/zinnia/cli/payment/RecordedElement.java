package org.zinnia.cli.payment;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import javax.xml.XMLConstants;
import javax.xml.namespace.NamespaceContext;
import javax.xml.namespace.QName;
import javax.xml.stream.Location;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.stream.util.StreamReaderDelegate;
import org.jspecify.annotations.Nullable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The events of one element, which another thread can read while the parser continues. It has only
 * the methods that JAXB calls, and declares only the prefix that an {@code xsi:type} uses.
 */
final class RecordedElement extends StreamReaderDelegate implements Location {
  private record Attribute(QName name, String value) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Event(
      int type,
      int line,
      @Nullable String namespace,
      String name,
      List<Attribute> attributes,
      @Nullable QName typePrefix,
      char[] text) {}

  /** Bounds the memory of an element that is not checked yet. A transaction has some hundreds. */
  private static final int MAXIMUM_EVENT_COUNT = 100_000;

  private static final char[] NO_TEXT = {};

  private final List<Event> events = new ArrayList<>();
  private int index;

  /** Reads {@code parser} from a start tag to its end tag. */
  RecordedElement(XMLStreamReader parser) throws XMLStreamException {
    for (int depth = 0, type = parser.getEventType(); ; type = parser.next()) {
      if (events.size() == MAXIMUM_EVENT_COUNT) {
        throw new InvalidDataException(
            events.getFirst().name + " has more than " + MAXIMUM_EVENT_COUNT + " tags and texts");
      }
      if (type == START_ELEMENT || type == END_ELEMENT) {
        events.add(recordTag(parser));
        depth += type == START_ELEMENT ? 1 : -1;
        if (depth == 0) {
          return;
        }
      } else if (type == CHARACTERS || type == CDATA) {
        int start = parser.getTextStart();
        char[] text =
            Arrays.copyOfRange(parser.getTextCharacters(), start, start + parser.getTextLength());
        events.add(new Event(type, events.getLast().line, null, "", List.of(), null, text));
      }
    }
  }

  private static Event recordTag(XMLStreamReader parser) {
    List<Attribute> attributes = List.of();
    QName typePrefix = null;
    if (parser.isStartElement() && parser.getAttributeCount() > 0) {
      attributes =
          IntStream.range(0, parser.getAttributeCount())
              .mapToObj(i -> new Attribute(parser.getAttributeName(i), parser.getAttributeValue(i)))
              .toList();
      String type = parser.getAttributeValue(XMLConstants.W3C_XML_SCHEMA_INSTANCE_NS_URI, "type");
      if (type != null) {
        String prefix = type.substring(0, Math.max(0, type.indexOf(':'))).strip();
        typePrefix = new QName(parser.getNamespaceURI(prefix), "", prefix);
      }
    }
    return new Event(
        parser.getEventType(),
        parser.getLocation().getLineNumber(),
        parser.getNamespaceURI(),
        parser.getLocalName(),
        attributes,
        typePrefix,
        NO_TEXT);
  }

  int getEventCount() {
    return events.size();
  }

  /** After the end tag, it stays there and returns {@link #END_DOCUMENT}. */
  @Override
  public int next() {
    return index + 1 < events.size() ? events.get(++index).type : END_DOCUMENT;
  }

  @Override
  public int getEventType() {
    return events.get(index).type;
  }

  @Override
  public String getLocalName() {
    return events.get(index).name;
  }

  @Override
  public @Nullable String getNamespaceURI() {
    return events.get(index).namespace;
  }

  @Override
  public String getNamespaceURI(int namespaceIndex) {
    return Objects.requireNonNull(events.get(index).typePrefix).getNamespaceURI();
  }

  @Override
  public String getPrefix() {
    return "";
  }

  @Override
  public int getNamespaceCount() {
    return events.get(index).typePrefix == null ? 0 : 1;
  }

  @Override
  public String getNamespacePrefix(int namespaceIndex) {
    return Objects.requireNonNull(events.get(index).typePrefix).getPrefix();
  }

  @Override
  public @Nullable NamespaceContext getNamespaceContext() {
    return null;
  }

  @Override
  public int getAttributeCount() {
    return events.get(index).attributes.size();
  }

  @Override
  public QName getAttributeName(int attributeIndex) {
    return events.get(index).attributes.get(attributeIndex).name;
  }

  @Override
  public String getAttributeNamespace(int attributeIndex) {
    return getAttributeName(attributeIndex).getNamespaceURI();
  }

  @Override
  public String getAttributeLocalName(int attributeIndex) {
    return getAttributeName(attributeIndex).getLocalPart();
  }

  @Override
  public String getAttributePrefix(int attributeIndex) {
    return getAttributeName(attributeIndex).getPrefix();
  }

  @Override
  public String getAttributeType(int attributeIndex) {
    return "CDATA";
  }

  @Override
  public String getAttributeValue(int attributeIndex) {
    return events.get(index).attributes.get(attributeIndex).value;
  }

  @Override
  public @Nullable String getAttributeValue(@Nullable String namespace, String localName) {
    for (Attribute attribute : events.get(index).attributes) {
      if (attribute.name.getLocalPart().equals(localName)
          && (namespace == null || attribute.name.getNamespaceURI().equals(namespace))) {
        return attribute.value;
      }
    }
    return null;
  }

  @Override
  public char[] getTextCharacters() {
    return events.get(index).text;
  }

  @Override
  public int getTextStart() {
    return 0;
  }

  @Override
  public int getTextLength() {
    return events.get(index).text.length;
  }

  @Override
  public @Nullable Object getProperty(String name) {
    return null;
  }

  @Override
  public Location getLocation() {
    return this;
  }

  @Override
  public int getLineNumber() {
    return events.get(index).line;
  }

  @Override
  public int getColumnNumber() {
    return -1;
  }

  @Override
  public int getCharacterOffset() {
    return -1;
  }

  @Override
  public @Nullable String getPublicId() {
    return null;
  }

  @Override
  public @Nullable String getSystemId() {
    return null;
  }
}
