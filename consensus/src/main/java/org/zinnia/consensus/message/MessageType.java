package org.zinnia.consensus.message;

import java.util.function.Function;
import org.zinnia.protocol.codec.ByteReader;

/** A message class with its decoder and its {@code code} on the wire, which is never reused. */
public record MessageType(
    int code, Class<? extends Message> messageClass, Function<ByteReader, Message> decoder) {}
