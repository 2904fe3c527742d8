package org.zinnia.transport;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolver;
import java.net.spi.InetAddressResolverProvider;
import java.util.stream.Stream;

/** Adds a host name with three loopback addresses, of which tests listen only on the last. */
public final class TestResolverProvider extends InetAddressResolverProvider {
  static final String MULTIHOMED_HOST = "multihomed.test";

  @Override
  public InetAddressResolver get(Configuration configuration) {
    return new InetAddressResolver() {
      @Override
      public Stream<InetAddress> lookupByName(String host, LookupPolicy policy)
          throws UnknownHostException {
        return host.equals(MULTIHOMED_HOST)
            ? Stream.of("127.0.0.3", "127.0.0.2", "127.0.0.1").map(InetAddress::ofLiteral)
            : configuration.builtinResolver().lookupByName(host, policy);
      }

      @Override
      public String lookupByAddress(byte[] address) throws UnknownHostException {
        return configuration.builtinResolver().lookupByAddress(address);
      }
    };
  }

  @Override
  public String name() {
    return "test";
  }
}
