package dev.coppice.protocol.net;

import java.io.IOException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements {@link dev.coppice.protocol.runtime.Connection#probeListener}. */
final class ListenerProbe {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListenerProbe.class);
  private static final int CONNECT_TIMEOUT_MILLIS = 2000;

  /** A TCP proxy accepts every connection, and closes it if its target refuses. */
  private static final int CLOSE_TIMEOUT_MILLIS = 1000;

  private ListenerProbe() {}

  /** Runs {@code onDone} on {@code loop}. */
  static void start(String address, EventLoop loop, Consumer<Boolean> onDone) {
    Thread.startVirtualThread(
        () -> {
          boolean isListening = isListening(address);
          try {
            loop.execute(() -> onDone.accept(isListening));
          } catch (RejectedExecutionException _) {
            LOGGER.debug("The event loop was closed while probing {}", address);
          }
        });
  }

  private static boolean isListening(String address) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(HostAndPort.parse(address).resolve(), CONNECT_TIMEOUT_MILLIS);
      socket.setSoTimeout(CLOSE_TIMEOUT_MILLIS);
      try {
        return socket.getInputStream().read() >= 0;
      } catch (SocketTimeoutException _) {
        return true;
      }
    } catch (IOException | IllegalArgumentException _) {
      return false;
    }
  }
}
