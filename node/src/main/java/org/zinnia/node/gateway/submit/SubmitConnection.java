package org.zinnia.node.gateway.submit;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import io.grpc.Status;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2Settings;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.zinnia.client.grpc.BoundedParser;
import org.zinnia.client.grpc.GatewayServiceGrpc;
import org.zinnia.client.grpc.Limits;
import org.zinnia.client.grpc.SingleStreamConnection;
import org.zinnia.client.grpc.Wire;
import org.zinnia.client.tls.AccessToken;
import org.zinnia.node.gateway.common.Authenticator;
import org.zinnia.node.gateway.common.CallerIdentity;
import org.zinnia.node.gateway.common.FairPool;
import org.zinnia.node.gateway.common.Principal;

/** Serves one SubmitTransfers call on a connection of its own. Intake thread only. */
public final class SubmitConnection extends SingleStreamConnection<Wire.SubmitRequest>
    implements ResponseStream {
  /** A batch interval of a replica's capacity, in entries that are signed alone. */
  static final int WINDOW_BYTES = 1 << 20;

  private static final String PATH =
      "/" + GatewayServiceGrpc.getSubmitTransfersMethod().getFullMethodName();
  private static final String IDENTITY_ENCODING = "identity";
  private static final ByteBuf PREFACE = Http2CodecUtil.connectionPrefaceBuf();
  private static final Escaper MESSAGE_ESCAPER = new PercentEscaper("-_.,:;=", false);

  /** The caller closes first, because closing with unread input resets the connection. */
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final Authenticator authenticator;
  private final Intake intake;
  private final FairPool<SubmitConnection> requestBytes;
  private final Consumer<Principal> onAuthenticated;
  private @Nullable SubmitSession session;
  private @Nullable Status unsentStatus;
  private boolean hasPreface;
  private boolean hasHeaders;
  private boolean isFinished;

  public SubmitConnection(
      Authenticator authenticator,
      Intake intake,
      FairPool<SubmitConnection> requestBytes,
      Consumer<Principal> onAuthenticated) {
    super(
        BoundedParser.createRequestParser(GatewayServiceGrpc.getSubmitTransfersMethod()),
        WINDOW_BYTES,
        Limits.MAXIMUM_REQUEST_BYTES);
    this.authenticator = authenticator;
    this.intake = intake;
    this.requestBytes = requestBytes;
    this.onAuthenticated = onAuthenticated;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    startConnection(context, new Http2Settings().maxConcurrentStreams(1));
  }

  @Override
  public void sendResponse(Wire.SubmitResponse response) {
    if (!isFinished) {
      sendMessage(response);
    }
  }

  @Override
  public void closeStream(Status status) {
    if (!isFinished) {
      isFinished = true;
      unsentStatus = status;
      // The status would wait behind the unread responses, which hold their memory meanwhile.
      closeAfter(isReady() ? CLOSE_TIMEOUT_SECONDS : 0, status);
      onWritable();
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (hasPreface) {
      super.decode(context, input, output);
    } else if (input.readableBytes() >= PREFACE.readableBytes()) {
      hasPreface = true;
      if (!input.readSlice(PREFACE.readableBytes()).equals(PREFACE)) {
        closeConnection(Status.INTERNAL.withDescription("the HTTP/2 preface is invalid"));
      }
    }
  }

  @Override
  protected void onHeaders(Http2Headers headers, boolean endsStream) {
    if (hasHeaders) {
      return;
    }
    hasHeaders = true;
    sendHeaders(
        new DefaultHttp2Headers()
            .status("200")
            .add("content-type", CONTENT_TYPE)
            .add("grpc-accept-encoding", IDENTITY_ENCODING),
        false);
    sendGoAway();
    if (!PATH.equals(String.valueOf(headers.path()))) {
      closeStream(Status.UNIMPLEMENTED.withDescription(SERVER_NAME + " serves only " + PATH));
      return;
    }
    if (!IDENTITY_ENCODING.contentEquals(headers.get("grpc-encoding", IDENTITY_ENCODING))) {
      closeStream(
          Status.UNIMPLEMENTED.withDescription(
              SERVER_NAME + " accepts only the grpc-encoding " + IDENTITY_ENCODING));
      return;
    }
    CharSequence authorization = headers.get(AccessToken.HEADER.name());
    CallerIdentity caller =
        authenticator.identifyCaller(authorization == null ? null : authorization.toString(), null);
    if (caller.principal() == null) {
      closeStream(caller.failure());
    } else {
      session = new SubmitSession(caller.principal(), this, intake);
      session.start();
      onAuthenticated.accept(caller.principal());
    }
  }

  @Override
  protected void onMessage(Wire.SubmitRequest request) {
    if (!isFinished) {
      Objects.requireNonNull(session).onNext(request);
    }
  }

  @Override
  protected void onEndOfStream() {
    Objects.requireNonNull(session).onCompleted();
  }

  @Override
  protected void onWritable() {
    Status status = unsentStatus;
    if (status != null && !hasUnsent()) {
      unsentStatus = null;
      sendHeaders(
          new DefaultHttp2Headers()
              .addInt(STATUS_HEADER, status.getCode().value())
              .add(
                  MESSAGE_HEADER,
                  MESSAGE_ESCAPER.escape(Objects.requireNonNullElse(status.getDescription(), ""))),
          true);
    } else if (session != null && !isFinished) {
      session.onReady();
    }
  }

  @Override
  protected void onStreamFailure(Status status) {
    closeStream(status);
    closeSession();
  }

  @Override
  protected void onBufferResized(int byteCount) {
    FairPool.Owner owner =
        session == null
            ? CallerIdentity.createAnonymousOwner(null)
            : session.getPrincipal().getOwner();
    for (SubmitConnection evicted : requestBytes.putHolder(this, owner, byteCount)) {
      Status status =
          Status.RESOURCE_EXHAUSTED.withDescription(
              "the replica has too many buffered request bytes; retry");
      evicted.closeStream(status);
      evicted.closeConnection(status);
    }
  }

  @Override
  protected void onClosed(Status status) {
    requestBytes.removeHolder(this);
    isFinished = true;
    unsentStatus = null;
    closeSession();
  }

  private void closeSession() {
    if (session != null) {
      intake.closeSession(session);
    }
  }
}
