package org.zinnia.node.gateway;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.AbstractSniHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.netty.util.concurrent.Promise;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.node.gateway.submit.Intake;
import org.zinnia.node.gateway.submit.SubmitConnection;

/**
 * Reads the TLS server name of each accepted connection. It moves a submit connection to the intake
 * thread, and passes any other to gRPC's acceptor. It belongs in the pipeline of the server
 * channel.
 */
final class ConnectionRouter extends ChannelInboundHandlerAdapter {
  private static final int MAXIMUM_HELLO_BYTES = 16 << 10;
  private static final long HELLO_TIMEOUT_MILLIS = 10_000;

  private final SslContext tlsContext;
  private final Function<Channel, SubmitConnection> submitHandlerFactory;
  private final Intake intake;
  private final CallGuard guard;

  ConnectionRouter(
      SslContext tlsContext,
      Function<Channel, SubmitConnection> submitHandlerFactory,
      Intake intake,
      CallGuard guard) {
    this.tlsContext = tlsContext;
    this.submitHandlerFactory = submitHandlerFactory;
    this.intake = intake;
    this.guard = guard;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel channel = (Channel) message;
    channel.pipeline().addLast(new HelloReader(context));
    context.channel().eventLoop().register(channel);
  }

  /** Holds the ClientHello until the channel is registered again, and then passes it on. */
  private final class HelloReader extends AbstractSniHandler<Boolean> {
    private final ChannelHandlerContext serverContext;
    private @Nullable Runnable onRegistered;

    HelloReader(ChannelHandlerContext serverContext) {
      super(MAXIMUM_HELLO_BYTES, HELLO_TIMEOUT_MILLIS);
      this.serverContext = serverContext;
    }

    @Override
    public void channelRegistered(ChannelHandlerContext context) {
      context.fireChannelRegistered();
      if (onRegistered != null) {
        onRegistered.run();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }

    /** The result says whether it is a submit connection. */
    @Override
    protected Future<Boolean> lookup(ChannelHandlerContext context, @Nullable String serverName) {
      boolean isSubmit = SingleStreamConnection.SERVER_NAME.equals(serverName);
      Promise<Boolean> result = ImmediateEventExecutor.INSTANCE.newPromise();
      onRegistered = () -> result.trySuccess(isSubmit);
      Channel channel = context.channel();
      channel
          .deregister()
          .addListener(
              _ -> {
                if (!channel.isOpen()) {
                  return;
                }
                if (isSubmit) {
                  intake
                      .getLoop()
                      .register(channel)
                      .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
                } else {
                  guard.addConnection(channel);
                  serverContext.fireChannelRead(channel);
                }
              });
      return result;
    }

    @Override
    protected void onLookupComplete(
        ChannelHandlerContext context, @Nullable String serverName, Future<Boolean> isSubmit) {
      if (isSubmit.getNow()) {
        context
            .pipeline()
            .addLast(
                tlsContext.newHandler(context.alloc()),
                submitHandlerFactory.apply(context.channel()));
      }
      context.pipeline().remove(this);
    }
  }
}
