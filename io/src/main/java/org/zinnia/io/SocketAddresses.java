package org.zinnia.io;

import java.net.InetSocketAddress;
import java.net.URI;
import java.net.URISyntaxException;
import org.zinnia.protocol.codec.InvalidDataException;

/** Conversions of "host:port" addresses. An IPv6 host is in square brackets. */
public final class SocketAddresses {
  private SocketAddresses() {}

  /** Returns an unresolved address, or throws {@link InvalidDataException}. */
  public static InetSocketAddress parseAddress(String text) {
    try {
      URI uri = new URI(null, text, null, null, null).parseServerAuthority();
      InvalidDataException.require(
          uri.getPort() >= 0 && uri.getUserInfo() == null,
          "address \"%s\" is not of the form host:port",
          text);
      return InetSocketAddress.createUnresolved(uri.getHost(), uri.getPort());
    } catch (URISyntaxException | IllegalArgumentException exception) {
      throw new InvalidDataException("address \"%s\" is not of the form host:port".formatted(text));
    }
  }

  /** Can block on a name lookup. The result is unresolved if the lookup fails. */
  public static InetSocketAddress resolveAddress(String text) {
    InetSocketAddress address = parseAddress(text);
    return new InetSocketAddress(address.getHostString(), address.getPort());
  }
}
