package org.zinnia.cli.http;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Base64;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.zinnia.client.SubmissionResult;
import org.zinnia.client.grpc.Wire;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * A feed's cursor as text for a URI: a version, the feed's finality, and the library's cursor in
 * gzip. Its checksum detects a cursor that a database column has truncated.
 */
final class CursorCodec {
  private static final int MAXIMUM_DECODED_LENGTH = 1 << 20;

  private CursorCodec() {}

  static String encodeCursor(Wire.EventCursor cursor, SubmissionResult.Finality finality)
      throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      cursor.writeTo(output);
    }
    return getPrefix(finality)
        + Base64.getUrlEncoder().withoutPadding().encodeToString(bytes.toByteArray());
  }

  static Wire.EventCursor decodeCursor(String text, SubmissionResult.Finality finality) {
    String prefix = getPrefix(finality);
    InvalidDataException.require(
        text.startsWith(prefix),
        "the cursor does not start with %s; keep the parameter wait that its feed began with",
        prefix);
    try (InputStream input =
        new GZIPInputStream(
            new ByteArrayInputStream(
                Base64.getUrlDecoder().decode(text.substring(prefix.length()))))) {
      byte[] bytes = input.readNBytes(MAXIMUM_DECODED_LENGTH);
      InvalidDataException.require(
          input.read() < 0, "the cursor exceeds %d bytes", MAXIMUM_DECODED_LENGTH);
      return Wire.EventCursor.parseFrom(bytes);
    } catch (IOException | IllegalArgumentException exception) {
      throw new InvalidDataException("the cursor is truncated or damaged: " + exception);
    }
  }

  private static String getPrefix(SubmissionResult.Finality finality) {
    return finality == SubmissionResult.Finality.FINAL ? "final1." : "saved1.";
  }
}
