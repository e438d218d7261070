package dev.coppice.gateway;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.gateway.message.ApiError;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.gateway.message.MemoryReservation;
import dev.coppice.gateway.message.Request;
import dev.coppice.gateway.message.RequestTarget;
import dev.coppice.gateway.message.Response;
import dev.coppice.gateway.message.Route;
import dev.coppice.gateway.message.WriteRedirect;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.net.MemoryBudget;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state of one HTTP/1.1 connection, owned by its I/O thread.
 *
 * <p>Requests run one at a time, so pipelined requests take effect and are answered in order. While
 * one runs, the messages of later ones wait in a queue, and the socket is not read further.
 */
final class ConnectionHandler extends ChannelInboundHandlerAdapter {
  /** The user event that closes the connection once its current request is answered. */
  static final Object SHUTDOWN_EVENT = new Object();

  private static final Pattern ABSOLUTE_TARGET = Pattern.compile("(?i)https?://([^/?#]*)/?(.*)");
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionHandler.class);

  private enum State {
    IDLE,
    READING_HEADERS,
    READING_BODY,
    PROCESSING,
    WRITING,
    /**
     * A refusal was sent and input is discarded for a while. Closing at once would reset the
     * connection, and a client that is still sending would not see the response.
     */
    DISCARDING,
    CLOSED
  }

  private final NodeAccess node;
  private final RequestFilter filter;
  private final Endpoints endpoints;
  private final WriteTokens tokens;
  private final MemoryBudget budget;
  private final Metrics metrics;
  private final HttpLimits limits;
  private final ArrayDeque<HttpObject> queuedMessages = new ArrayDeque<>();

  private volatile State state = State.IDLE;
  private volatile long stateStartNanos = System.nanoTime();
  private long deadlineNanos;
  private long bodyDeadlineNanos;
  private @Nullable Future<?> deadlineTimer;
  private @Nullable HttpRequest head;
  private @Nullable Route route;
  private @Nullable Request request;
  private boolean isShuttingDown;
  private boolean isInputClosed;

  ConnectionHandler(
      NodeAccess node,
      RequestFilter filter,
      Endpoints endpoints,
      WriteTokens tokens,
      MemoryBudget budget,
      Metrics metrics,
      HttpLimits limits) {
    this.node = node;
    this.filter = filter;
    this.endpoints = endpoints;
    this.tokens = tokens;
    this.budget = budget;
    this.metrics = metrics;
    this.limits = limits;
  }

  /** Returns how long the connection has had no request, or -1 if it has one. Thread-safe. */
  long getIdleNanos(long nowNanos) {
    return state == State.IDLE ? Math.max(0, nowNanos - stateStartNanos) : -1;
  }

  /** Returns the handler that precedes the HTTP decoder and reports the start of a request. */
  ChannelInboundHandlerAdapter createInputObserver() {
    return new ChannelInboundHandlerAdapter() {
      @Override
      public void channelRead(ChannelHandlerContext context, Object bytes) {
        if (state == State.IDLE) {
          setState(State.READING_HEADERS, limits.progressTimeout());
        }
        context.fireChannelRead(bytes);
      }
    };
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    setState(State.IDLE, limits.transferTimeout());
    // One coarse timer costs less than a timer for each request.
    long periodNanos = limits.progressTimeout().toNanos() / 5;
    deadlineTimer =
        context
            .executor()
            .scheduleWithFixedDelay(
                () -> checkDeadline(context), periodNanos, periodNanos, NANOSECONDS);
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    queuedMessages.add((HttpObject) message);
    handleQueuedMessages(context);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (SHUTDOWN_EVENT.equals(event)) {
      isShuttingDown = true;
      if (state == State.IDLE || state == State.DISCARDING) {
        close(context);
      }
    } else if (event instanceof ChannelInputShutdownEvent) {
      isInputClosed = true;
      handleQueuedMessages(context);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (deadlineTimer != null) {
      deadlineTimer.cancel(false);
    }
    if (state == State.PROCESSING) {
      // A worker may be reading the body; the request is released when it completes.
      requireNonNull(request).cancel();
    } else {
      releaseRequest();
    }
    state = State.CLOSED;
    handleQueuedMessages(context);
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    // Resets and failed TLS handshakes are the client's doing.
    if (!(cause instanceof IOException || cause instanceof DecoderException)) {
      LOGGER.warn("Closing the HTTP connection from {}", context.channel().remoteAddress(), cause);
    }
    close(context);
  }

  private void handleQueuedMessages(ChannelHandlerContext context) {
    while (state != State.PROCESSING && state != State.WRITING && !queuedMessages.isEmpty()) {
      HttpObject message = queuedMessages.remove();
      try {
        handleMessage(context, message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    context.channel().config().setAutoRead(queuedMessages.isEmpty());
    if (isInputClosed && request != null) {
      request.recordInputClosed();
    }
    // After a half-close, the requests that arrived completely are still answered.
    if (isInputClosed && state != State.PROCESSING && state != State.WRITING) {
      close(context);
    }
  }

  private void handleMessage(ChannelHandlerContext context, HttpObject message) {
    if (state == State.DISCARDING || state == State.CLOSED) {
      return;
    }
    if (message.decoderResult().isFailure()) {
      Throwable cause = message.decoderResult().cause();
      ErrorCode code =
          cause instanceof TooLongFrameException ? ErrorCode.TOO_LARGE : ErrorCode.INVALID_ARGUMENT;
      String text = "the request is not valid HTTP: " + cause.getMessage();
      refuseAndClose(context, Response.createError(ApiError.create(code, text)));
    } else if (message instanceof HttpRequest newHead) {
      admitRequest(context, newHead);
    } else if (state == State.READING_BODY) {
      appendContent(context, (HttpContent) message);
    }
  }

  private void admitRequest(ChannelHandlerContext context, HttpRequest newHead) {
    head = newHead;
    convertToOriginForm(newHead);
    RequestTarget target = RequestTarget.parse(newHead.uri(), newHead.method());
    route = target.route();
    Response refusal = filter.findRefusal(newHead, target);
    if (refusal != null) {
      if (HttpUtil.getContentLength(newHead, 0L) > 0
          || HttpUtil.isTransferEncodingChunked(newHead)) {
        refuseAndClose(context, refusal);
      } else {
        sendResponse(context, refusal);
      }
      return;
    }
    request = new Request(target, newHead, context.alloc(), new MemoryReservation(budget, limits));
    setState(State.READING_BODY, limits.progressTimeout());
    bodyDeadlineNanos = System.nanoTime() + limits.transferTimeout().toNanos();
    if (HttpUtil.is100ContinueExpected(newHead)) {
      var _ =
          context.writeAndFlush(
              new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
    }
  }

  /** The authority of an absolute-form target replaces the Host header (RFC 9112, 3.2.2). */
  private static void convertToOriginForm(HttpRequest request) {
    if (!request.uri().startsWith("/")) {
      Matcher target = ABSOLUTE_TARGET.matcher(request.uri());
      if (target.matches()) {
        request.setUri("/" + target.group(2)).headers().set(HttpHeaderNames.HOST, target.group(1));
      }
    }
  }

  private void appendContent(ChannelHandlerContext context, HttpContent content) {
    Request currentRequest = requireNonNull(request);
    long previousBytes = currentRequest.getBody().readableBytes();
    long bodyBytes = previousBytes + content.content().readableBytes();
    Response refusal = filter.findSizeRefusal(bodyBytes);
    if (refusal != null) {
      refuseAndClose(context, refusal);
      return;
    }
    try {
      currentRequest.appendContent(content.content());
    } catch (MemoryReservation.ExhaustedException | CoppiceException e) {
      refuseAndClose(context, currentRequest.createRefusal(e));
      return;
    }
    if (content instanceof LastHttpContent) {
      state = State.PROCESSING;
      processRequest(context, currentRequest);
    } else if (bodyBytes / HttpLimits.PROGRESS_BYTES > previousBytes / HttpLimits.PROGRESS_BYTES) {
      setState(State.READING_BODY, limits.progressTimeout());
    }
  }

  private void processRequest(ChannelHandlerContext context, Request currentRequest) {
    var _ =
        endpoints
            .handleRequest(currentRequest, context.executor())
            .thenAcceptAsync(response -> sendResponse(context, response), context.executor());
  }

  private void sendResponse(ChannelHandlerContext context, Response response) {
    if (state == State.CLOSED) {
      releaseRequest();
      return;
    }
    boolean isTruncated =
        response.status() == WriteRedirect.STATUS
            && WriteRedirect.needsTruncatedBody(requireNonNull(head));
    boolean isKeepAlive =
        !isShuttingDown && !isTruncated && HttpUtil.isKeepAlive(requireNonNull(head));
    FullHttpResponse message = createMessage(response, isKeepAlive);
    if (isTruncated) {
      HttpUtil.setContentLength(message, response.body().readableBytes() + 1L);
    }
    setState(State.WRITING, limits.transferTimeout());
    var _ =
        context
            .writeAndFlush(message)
            .addListener(write -> finishResponse(context, write.isSuccess() && isKeepAlive));
  }

  private void finishResponse(ChannelHandlerContext context, boolean isKeepAlive) {
    releaseRequest();
    head = null;
    route = null;
    if (!isKeepAlive || isShuttingDown) {
      state = State.CLOSED;
      close(context);
      return;
    }
    setState(State.IDLE, limits.transferTimeout());
    if (!queuedMessages.isEmpty() || isInputClosed) {
      // A task, because a write can complete inside handleQueuedMessages.
      context.executor().execute(() -> handleQueuedMessages(context));
    }
  }

  private void refuseAndClose(ChannelHandlerContext context, Response response) {
    releaseRequest();
    setState(State.DISCARDING, limits.progressTimeout());
    var _ = context.writeAndFlush(createMessage(response, false));
  }

  private FullHttpResponse createMessage(Response response, boolean isKeepAlive) {
    metrics.countResponse(route, response.status());
    FullHttpResponse message =
        response.toMessage(head == null || !head.method().equals(HttpMethod.HEAD));
    message.headers().set(HttpHeaderNames.CONNECTION, isKeepAlive ? "keep-alive" : "close");
    if (node.getClusterId() != 0) {
      message
          .headers()
          .set(RequestFilter.CLUSTER_ID_HEADER, Ids.formatClusterId(node.getClusterId()));
    }
    String token = tokens.getToken();
    if (token != null) {
      message.headers().set(WriteTokens.HEADER, token);
    }
    return message;
  }

  private void checkDeadline(ChannelHandlerContext context) {
    long nowNanos = System.nanoTime();
    boolean isExpired =
        nowNanos - deadlineNanos > 0
            || (state == State.READING_BODY && nowNanos - bodyDeadlineNanos > 0);
    // A request that is being processed has the routing client's deadline.
    if (!isExpired || state == State.PROCESSING) {
      return;
    }
    if (state == State.READING_HEADERS || state == State.READING_BODY) {
      String message =
          "the request arrived too slowly: the headers and each %d bytes of the body may take %d ms,"
                  .formatted(HttpLimits.PROGRESS_BYTES, limits.progressTimeout().toMillis())
              + " and the whole body %d ms".formatted(limits.transferTimeout().toMillis());
      refuseAndClose(context, Response.createError(new ApiError(408, "REQUEST_TIMEOUT", message)));
    }
    close(context);
  }

  private void setState(State newState, Duration timeout) {
    stateStartNanos = System.nanoTime();
    state = newState;
    deadlineNanos = stateStartNanos + timeout.toNanos();
  }

  private void releaseRequest() {
    if (request != null) {
      request.release();
      request = null;
    }
  }

  private static void close(ChannelHandlerContext context) {
    var _ = context.close();
  }
}
