package org.zinnia.cli.payment;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import jakarta.xml.bind.JAXBContext;
import jakarta.xml.bind.JAXBException;
import jakarta.xml.bind.Unmarshaller;
import java.util.ArrayDeque;
import java.util.Deque;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.util.StreamReaderDelegate;

/** Checks one element at a time against its Prowide class, and collects its {@link XmlFields}. */
final class XmlFieldReader extends StreamReaderDelegate {
  private record OpenElement(String path, StringBuilder text) {}

  /** Creating a context takes far longer than reading a small message. */
  private static final LoadingCache<Class<?>, JAXBContext> CONTEXTS =
      CacheBuilder.newBuilder()
          .build(
              new CacheLoader<>() {
                @Override
                public JAXBContext load(Class<?> messageType) throws JAXBException {
                  return JAXBContext.newInstance(messageType);
                }
              });

  private final String namespace;
  private final Unmarshaller unmarshaller;
  private final Deque<OpenElement> openElements = new ArrayDeque<>();
  private XmlFields fields = new XmlFields();

  XmlFieldReader(String namespace, Class<?> messageType) {
    this.namespace = namespace;
    try {
      unmarshaller = CONTEXTS.getUnchecked(messageType).createUnmarshaller();
      // By default an unknown element is skipped, and a misspelled account would select the
      // default.
      unmarshaller.setEventHandler(_ -> false);
    } catch (JAXBException exception) {
      throw new IllegalStateException("cannot create a reader for " + messageType, exception);
    }
  }

  XmlFields readElement(RecordedElement element, Class<?> type) throws ElementException {
    setParent(element);
    fields = new XmlFields();
    openElements.push(new OpenElement("", new StringBuilder()));
    try {
      unmarshaller.unmarshal(this, type);
    } catch (JAXBException exception) {
      throw new ElementException(element, exception);
    }
    return fields;
  }

  /** The Prowide classes are shared by all messages, so their elements have no namespace. */
  @Override
  public String getNamespaceURI() {
    return namespace.equals(super.getNamespaceURI()) ? "" : "other:" + super.getNamespaceURI();
  }

  @Override
  public int next() throws XMLStreamException {
    int event = super.next();
    OpenElement element = openElements.peek();
    if (element == null) {
      return event;
    }
    if (event == START_ELEMENT) {
      String path = element.path.isEmpty() ? getLocalName() : element.path + "/" + getLocalName();
      openElements.push(new OpenElement(path, new StringBuilder()));
      String currency = getAttributeValue(null, "Ccy");
      if (currency != null) {
        fields.putValue(path + "/@Ccy", currency);
      }
    } else if (event == CHARACTERS || event == CDATA) {
      element.text.append(getTextCharacters(), getTextStart(), getTextLength());
    } else if (event == END_ELEMENT) {
      fields.putValue(openElements.pop().path, element.text.toString().strip());
    }
    return event;
  }
}
