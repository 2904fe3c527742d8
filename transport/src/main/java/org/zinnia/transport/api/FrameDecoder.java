package org.zinnia.transport.api;

import java.nio.ByteBuffer;
import org.zinnia.protocol.crypto.PublicKey;

/** Decodes the messages that arrive on one event loop. Confined to that loop. */
public interface FrameDecoder<MessageT> {
  /** Throws a {@link RuntimeException} if {@code frame} is malformed. */
  MessageT decodeFrame(PublicKey peer, ByteBuffer frame);
}
