package org.zinnia.client.grpc;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.IOException;
import java.io.InputStream;
import java.util.Objects;

/**
 * Counts the elements of a message in its encoded form, and parses it only below a limit. Protobuf
 * has no such limit, and an element of two bytes can occupy 200 after parsing. Thread-safe.
 */
public final class BoundedParser<T> {
  /** A retained unknown field occupies as much memory as this many small messages. */
  private static final int UNKNOWN_FIELD_WEIGHT = 4;

  private final Descriptor descriptor;
  private final Parser<? extends Message> parser;
  private final int maximumElementCount;

  private BoundedParser(
      Descriptor descriptor, Parser<? extends Message> parser, int maximumElementCount) {
    this.descriptor = descriptor;
    this.parser = parser;
    this.maximumElementCount = maximumElementCount;
  }

  /** Discards unknown fields, because a request can wait in a queue. */
  public static <T> BoundedParser<T> createRequestParser(MethodDescriptor<T, ?> method) {
    Message prototype = getPrototype(method.getRequestMarshaller());
    return new BoundedParser<>(
        prototype.getDescriptorForType(),
        DiscardUnknownFieldsParser.wrap(prototype.getParserForType()),
        Limits.MAXIMUM_REQUEST_ELEMENT_COUNT);
  }

  /** Retains unknown fields, because a caller stores an event cursor whole. */
  public static <T> BoundedParser<T> createResponseParser(MethodDescriptor<?, T> method) {
    Message prototype = getPrototype(method.getResponseMarshaller());
    return new BoundedParser<>(
        prototype.getDescriptorForType(),
        prototype.getParserForType(),
        Limits.MAXIMUM_RESPONSE_ELEMENT_COUNT);
  }

  /** The result writes like {@code writer}, and throws {@code failure} for an invalid message. */
  public MethodDescriptor.Marshaller<T> createMarshaller(
      MethodDescriptor.Marshaller<T> writer, Status failure) {
    return new MethodDescriptor.Marshaller<>() {
      @Override
      public InputStream stream(T message) {
        return writer.stream(message);
      }

      @Override
      public T parse(InputStream stream) {
        try {
          return parseMessage(stream.readAllBytes());
        } catch (IOException exception) {
          throw failure
              .withDescription(failure.getDescription() + ": " + exception.getMessage())
              .withCause(exception)
              .asRuntimeException();
        }
      }
    };
  }

  @SuppressWarnings("unchecked") // The parser is that of a prototype of T.
  T parseMessage(byte[] bytes) throws IOException {
    countElements(CodedInputStream.newInstance(bytes), descriptor, 0);
    return (T) parser.parseFrom(bytes);
  }

  private static Message getPrototype(MethodDescriptor.Marshaller<?> marshaller) {
    return (Message)
        Objects.requireNonNull(
            ((MethodDescriptor.PrototypeMarshaller<?>) marshaller).getMessagePrototype());
  }

  /** Returns {@code count} plus the elements of one message. No message type contains itself. */
  private int countElements(CodedInputStream input, Descriptor type, int count) throws IOException {
    int highestNumber = 0;
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int wireType = WireFormat.getTagWireType(tag);
      int number = WireFormat.getTagFieldNumber(tag);
      FieldDescriptor field = type.findFieldByNumber(number);
      if (wireType == WireFormat.WIRETYPE_START_GROUP
          || wireType == WireFormat.WIRETYPE_END_GROUP) {
        throw new InvalidProtocolBufferException("field " + number + " is a group");
      } else if (field == null) {
        int startOffset = input.getTotalBytesRead();
        input.skipField(tag);
        count += UNKNOWN_FIELD_WEIGHT + input.getTotalBytesRead() - startOffset;
      } else if (wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        count = countContent(input, field, count + 1);
      } else {
        input.skipField(tag);
        // A singular number is a part of its message's object.
        count += field.isRepeated() || number <= highestNumber ? 1 : 0;
      }
      highestNumber = Math.max(highestNumber, number);
      checkCount(count);
    }
    return count;
  }

  private int countContent(CodedInputStream input, FieldDescriptor field, int count)
      throws IOException {
    int outerLimit = input.pushLimit(input.readRawVarint32());
    if (field.getType() == FieldDescriptor.Type.MESSAGE) {
      count = countElements(input, field.getMessageType(), count);
    }
    while (field.isPackable() && !input.isAtEnd()) {
      input.readRawVarint64();
      checkCount(++count);
    }
    input.skipRawBytes(input.getBytesUntilLimit());
    input.popLimit(outerLimit);
    return count;
  }

  private void checkCount(int count) throws InvalidProtocolBufferException {
    if (count > maximumElementCount) {
      throw new InvalidProtocolBufferException(
          "it has more than " + maximumElementCount + " elements");
    }
  }
}
