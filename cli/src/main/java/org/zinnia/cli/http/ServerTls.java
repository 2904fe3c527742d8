package org.zinnia.cli.http;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLException;
import org.zinnia.cli.base.CommandException;
import org.zinnia.cli.base.ExitCodes;

/** Loads the gateway's certificate and key. */
final class ServerTls {
  private ServerTls() {}

  /** Netty accepts a key of another certificate, so a handshake in memory tests the pair. */
  static SslContext createContext(Path certificateFile, Path keyFile) throws IOException {
    InputStream certificates = new ByteArrayInputStream(Files.readAllBytes(certificateFile));
    InputStream key = new ByteArrayInputStream(Files.readAllBytes(keyFile));
    SslContext context;
    try {
      context = SslContextBuilder.forServer(certificates, key).build();
    } catch (IllegalArgumentException | SSLException exception) {
      throw new CommandException(
          ExitCodes.USAGE,
          "cannot use --tls-certificate %s with --tls-key %s: %s"
              .formatted(certificateFile, keyFile, exception.getMessage()));
    }
    if (!canCompleteHandshake(context)) {
      throw new CommandException(
          ExitCodes.USAGE,
          "a TLS handshake fails with --tls-key %s; expected the key of the first certificate in %s"
              .formatted(keyFile, certificateFile));
    }
    return context;
  }

  private static boolean canCompleteHandshake(SslContext serverContext) throws SSLException {
    // A client that trusts every certificate still verifies the server's handshake signature.
    // The JDK's client offers more signature algorithms than that of BoringSSL, such as P-521.
    SslHandler clientHandler =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    SslHandler serverHandler = serverContext.newHandler(ByteBufAllocator.DEFAULT);
    clientHandler.setHandshakeTimeoutMillis(0);
    serverHandler.setHandshakeTimeoutMillis(0);
    EmbeddedChannel client = new EmbeddedChannel(clientHandler);
    EmbeddedChannel server = new EmbeddedChannel(serverHandler);
    try {
      while (!client.outboundMessages().isEmpty()) {
        forwardRecords(client, server);
        forwardRecords(server, client);
      }
      return clientHandler.handshakeFuture().isSuccess();
    } catch (DecoderException _) {
      return false;
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static void forwardRecords(EmbeddedChannel source, EmbeddedChannel destination) {
    while (!source.outboundMessages().isEmpty()) {
      destination.writeInbound(source.<Object>readOutbound());
    }
  }
}
