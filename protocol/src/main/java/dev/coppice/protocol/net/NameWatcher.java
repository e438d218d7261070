package dev.coppice.protocol.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the sessions whose host name no longer resolves to their peer. A stale name can lead to
 * another node, which would keep the session open indefinitely.
 *
 * <p>One pass serves all sessions of the process, with one lookup per name. Thread-safe.
 */
final class NameWatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(NameWatcher.class);
  private static final long INTERVAL_SECONDS = 5;

  /** Looks up all addresses of a host. */
  interface Resolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  /** {@code onStale} runs on the watcher's thread, in each pass until the entry is removed. */
  record Entry(String host, InetAddress peer, Runnable onStale) {}

  /** Starts its thread when the first session connects to a name. */
  static final NameWatcher PROCESS = startWatcher();

  private final Resolver resolver;
  private final Set<Entry> entries = ConcurrentHashMap.newKeySet();

  NameWatcher(Resolver resolver) {
    this.resolver = resolver;
  }

  private static NameWatcher startWatcher() {
    var watcher = new NameWatcher(InetAddress::getAllByName);
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("name-watcher").daemon().factory())
            .scheduleWithFixedDelay(
                watcher::checkNames, INTERVAL_SECONDS, INTERVAL_SECONDS, SECONDS);
    return watcher;
  }

  void addEntry(Entry entry) {
    entries.add(entry);
  }

  void removeEntry(Entry entry) {
    entries.remove(entry);
  }

  void checkNames() {
    Map<String, List<InetAddress>> addressesByHost = new HashMap<>();
    // An entry that is added during the pass may be newer than the lookup of its host.
    for (Entry entry : List.copyOf(entries)) {
      List<InetAddress> addresses =
          addressesByHost.computeIfAbsent(entry.host(), this::findAddresses);
      if (!addresses.isEmpty() && !addresses.contains(entry.peer())) {
        entry.onStale().run();
      }
    }
  }

  private List<InetAddress> findAddresses(String host) {
    try {
      return List.of(resolver.resolveHost(host));
    } catch (UnknownHostException failure) {
      LOGGER.debug("Keeping the connections to host={}, which does not resolve", host, failure);
      return List.of();
    }
  }
}
