package dev.coppice.gateway;

import dev.coppice.client.CoppiceClient;
import dev.coppice.gateway.cluster.ClientCluster;
import dev.coppice.gateway.cluster.Cluster;
import dev.coppice.gateway.cluster.ClusterConnector;
import dev.coppice.gateway.cluster.NodeAccess;
import dev.coppice.gateway.cluster.WriteTokens;
import dev.coppice.gateway.message.HttpLimits;
import dev.coppice.protocol.net.DescriptorBudget.Purpose;
import dev.coppice.protocol.net.HostAndPort;
import dev.coppice.protocol.net.MemoryBudget;
import dev.coppice.protocol.net.NodeMemory.Priority;
import dev.coppice.protocol.net.TransportSecurity;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.HttpResponseEncoder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A node's HTTP server. Each connection belongs to one of the I/O threads, which start with their
 * first connection. Worker threads, which exist only while there is work, decode and encode large
 * bodies.
 */
public final class HttpServer implements AutoCloseable {
  /** Longer than the routing client's default timeout, so that a write in flight is answered. */
  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(15);

  /**
   * A single search takes about five times as long on an I/O thread as on the one thread of the
   * routing client, so more I/O threads would wait for that.
   */
  private static final int MAX_IO_THREAD_COUNT = 6;

  private static final int MAX_WORKER_COUNT = 4;
  private static final int WORKER_IDLE_SECONDS = 30;

  private final EventLoopGroup ioThreads =
      new MultiThreadIoEventLoopGroup(
          Math.min(Runtime.getRuntime().availableProcessors(), MAX_IO_THREAD_COUNT),
          new DefaultThreadFactory("http-io"),
          NioIoHandler.newFactory());
  private final ChannelGroup connections = new DefaultChannelGroup(ioThreads.next());
  private final ThreadPoolExecutor workers = createWorkers();
  private final TransportSecurity security;
  private final HttpLimits limits;
  private final NodeAccess node;
  private final ConnectionTable connectionTable;
  private final RequestFilter filter;
  private final MemoryBudget budget;
  private final Metrics metrics;
  private final ClusterConnector connector;
  private final WriteTokens tokens;
  private final Endpoints endpoints;
  private final Channel listener;

  private HttpServer(
      InetSocketAddress address,
      TransportSecurity security,
      NodeAccess node,
      Supplier<Cluster> connectBlocking,
      HttpLimits limits) {
    this.security = security;
    this.limits = limits;
    this.node = node;
    connectionTable = new ConnectionTable(limits.maxConnectionCount(), limits.descriptors());
    filter = new RequestFilter(address.getHostString(), security, node, limits.maxBodyBytes());
    budget = node.getMemory().openAccount(Priority.HTTP_REQUEST, limits.memoryBudgetBytes());
    metrics = new Metrics(budget, node);
    connector = new ClusterConnector(node, connectBlocking);
    tokens = new WriteTokens(node);
    endpoints =
        new Endpoints(node, connector, new WriteEndpoint(connector, tokens), metrics, workers);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(ioThreads)
            .channel(NioServerSocketChannel.class)
            .handler(limits.descriptors().createAcceptFilter(Purpose.HTTP))
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(new ConnectionInitializer())
            .bind(address)
            .awaitUninterruptibly();
    listener = binding.channel();
    if (!binding.isSuccess()) {
      stopThreads();
      throw new UncheckedIOException(
          "cannot listen for HTTP on %s: %s"
              .formatted(
                  new HostAndPort(address.getHostString(), address.getPort()),
                  binding.cause().getMessage()),
          new IOException(binding.cause()));
    }
  }

  /**
   * Listens on {@code listenAddress} ({@code host:port}), with HTTPS and tokens if {@code security}
   * has credentials. The node need not be ready: until it is, data requests fail with status 503.
   *
   * @throws IllegalArgumentException if the address is invalid, or is not a loopback address and
   *     {@code security} has no credentials
   * @throws UncheckedIOException if the address cannot be bound
   */
  public static HttpServer start(
      String listenAddress, TransportSecurity security, NodeAccess node) {
    return start(
        listenAddress,
        security,
        node,
        () -> new ClientCluster(CoppiceClient.connect(node.getClientOptions())),
        HttpLimits.createDefault());
  }

  static HttpServer start(
      String listenAddress,
      TransportSecurity security,
      NodeAccess node,
      Supplier<Cluster> connectBlocking,
      HttpLimits limits) {
    InetSocketAddress address;
    try {
      address = HostAndPort.parse(listenAddress).resolve();
    } catch (UnknownHostException e) {
      throw new IllegalArgumentException("cannot resolve listenAddress=" + listenAddress, e);
    }
    security.checkListenAddress(address);
    return new HttpServer(address, security, node, connectBlocking, limits);
  }

  /** Returns the bound port, which differs from the requested one only if that was 0. */
  public int getPort() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Makes the next request connect again, so that no map of a former node stays in use. */
  public void dropClusterClient() {
    connector.disconnect();
  }

  /**
   * Stops accepting connections, waits up to 15 s for the requests in flight, and stops the
   * threads. Call it while the node still serves, and not on the node's event loop.
   */
  @Override
  public synchronized void close() {
    if (ioThreads.isShuttingDown()) {
      return;
    }
    listener.close().awaitUninterruptibly();
    // An empty task follows the registration of every connection that its thread has been given.
    ioThreads.forEach(thread -> thread.submit(() -> {}).awaitUninterruptibly());
    connections.forEach(
        connection ->
            connection.pipeline().fireUserEventTriggered(ConnectionHandler.SHUTDOWN_EVENT));
    connections.newCloseFuture().awaitUninterruptibly(SHUTDOWN_TIMEOUT.toMillis());
    connections.close().awaitUninterruptibly();
    connector.close();
    stopThreads();
  }

  private void stopThreads() {
    workers.shutdown();
    ioThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  /** The queue is bounded by the connections, because each has one request in flight. */
  private static ThreadPoolExecutor createWorkers() {
    int threadCount = Math.clamp(Runtime.getRuntime().availableProcessors(), 2, MAX_WORKER_COUNT);
    var executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            WORKER_IDLE_SECONDS,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory("http-worker", true),
            // After shutdown no connection is left to answer.
            new ThreadPoolExecutor.DiscardPolicy());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  private final class ConnectionInitializer extends ChannelInitializer<Channel> {
    @Override
    protected void initChannel(Channel channel) {
      var handler = new ConnectionHandler(node, filter, endpoints, tokens, budget, metrics, limits);
      if (!connectionTable.tryAdd(channel, handler)) {
        var _ = channel.close();
        return;
      }
      connections.add(channel);
      security
          .getHttpServerContext()
          .ifPresent(context -> channel.pipeline().addLast(context.newHandler(channel.alloc())));
      channel
          .pipeline()
          .addLast(
              handler.createInputObserver(),
              new HttpRequestDecoder(),
              new HttpResponseEncoder(),
              handler);
    }
  }
}
