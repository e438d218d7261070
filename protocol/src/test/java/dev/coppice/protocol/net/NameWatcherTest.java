package dev.coppice.protocol.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NameWatcherTest {
  private static final InetAddress CURRENT = InetAddress.ofLiteral("127.0.0.1");
  private static final InetAddress FORMER = InetAddress.ofLiteral("127.0.0.2");

  private final List<String> resolvedHosts = new ArrayList<>();
  private final List<String> staleSessions = new ArrayList<>();
  private final NameWatcher watcher =
      new NameWatcher(
          host -> {
            resolvedHosts.add(host);
            if (host.equals("unknown")) {
              throw new UnknownHostException(host);
            }
            return new InetAddress[] {CURRENT};
          });

  private NameWatcher.Entry addSession(String name, String host, InetAddress peer) {
    var entry = new NameWatcher.Entry(host, peer, () -> staleSessions.add(name));
    watcher.addEntry(entry);
    return entry;
  }

  @Test
  void resolvesEachHostOnceAndReportsOnlyStaleSessions() {
    for (int index = 0; index < 100; index++) {
      addSession("current", "known", CURRENT);
      addSession("unresolved", "unknown", FORMER);
    }
    addSession("stale", "known", FORMER);
    watcher.removeEntry(addSession("ended", "known", FORMER));

    watcher.checkNames();

    assertThat(resolvedHosts).containsExactlyInAnyOrder("known", "unknown");
    assertThat(staleSessions).containsExactly("stale");
  }
}
