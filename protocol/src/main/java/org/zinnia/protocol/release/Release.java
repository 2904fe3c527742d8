package org.zinnia.protocol.release;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.Properties;
import java.util.regex.Pattern;
import org.zinnia.protocol.codec.ByteReader;
import org.zinnia.protocol.codec.ByteWriter;
import org.zinnia.protocol.codec.Encodable;
import org.zinnia.protocol.codec.InvalidDataException;

/**
 * The name of a release, such as "0.4.0", and its version of the peer protocol. Nodes with
 * different protocol versions refuse each other.
 */
public record Release(String name, int protocolVersion) implements Encodable {
  public static final int MAXIMUM_PROTOCOL_VERSION = 255;

  /** The class path resource that {@link #CURRENT} is read from. */
  public static final String RESOURCE_NAME = "org/zinnia/protocol/release/release.properties";

  private static final int MAXIMUM_NAME_LENGTH = 32;
  private static final Pattern NAME = Pattern.compile("[0-9A-Za-z.+_-]+");

  /** The release of this process. */
  public static final Release CURRENT = readResource();

  /** Throws {@link InvalidDataException} for a name that would need escaping in a log or page. */
  public Release {
    InvalidDataException.require(
        name.length() <= MAXIMUM_NAME_LENGTH && NAME.matcher(name).matches(),
        "a release name must match %s and have at most %d characters",
        NAME,
        MAXIMUM_NAME_LENGTH);
    requireVersion(protocolVersion);
  }

  public static Release read(ByteReader reader) {
    return new Release(reader.readString("name", MAXIMUM_NAME_LENGTH), reader.readByte());
  }

  /** Throws {@link InvalidDataException} unless {@code protocolVersion} has an encoding. */
  public static void requireVersion(int protocolVersion) {
    InvalidDataException.require(
        protocolVersion > 0 && protocolVersion <= MAXIMUM_PROTOCOL_VERSION,
        "protocol version %d is outside 1..%d",
        protocolVersion,
        MAXIMUM_PROTOCOL_VERSION);
  }

  @Override
  public void write(ByteWriter writer) {
    writer.writeString(name).writeByte(protocolVersion);
  }

  @Override
  public String toString() {
    return name + " (protocol " + protocolVersion + ")";
  }

  private static Release readResource() {
    try (InputStream input =
        Objects.requireNonNull(Release.class.getResourceAsStream("/" + RESOURCE_NAME))) {
      Properties properties = new Properties();
      properties.load(input);
      return new Release(
          properties.getProperty("name", ""),
          Integer.parseInt(properties.getProperty("protocol_version", "0")));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
