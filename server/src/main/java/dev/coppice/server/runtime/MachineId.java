package dev.coppice.server.runtime;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.coppice.protocol.net.HostAndPort;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Identifies the machine, so that the voters of a group can go to distinct ones. */
public final class MachineId {
  /**
   * Containers share it with their host, and machines that boot from one image do not. The host
   * name and /etc/machine-id can be wrong in both cases.
   */
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private static final Path NETWORK_NAMESPACE = Path.of("/proc/self/ns/net");

  private MachineId() {}

  /**
   * Identifies the socket at {@code listenAddress} among those of all machines and containers,
   * until the next reboot. Returns 0 if the machine or the network namespace is unknown.
   */
  public static long computeSocketId(String listenAddress) {
    try {
      InetSocketAddress address = HostAndPort.parse(listenAddress).resolve();
      String description =
          "%s %s %s %d"
              .formatted(
                  Files.readString(BOOT_ID),
                  Files.readSymbolicLink(NETWORK_NAMESPACE),
                  address.getAddress().getHostAddress(),
                  address.getPort());
      return UUID.nameUUIDFromBytes(description.getBytes(UTF_8)).getMostSignificantBits();
    } catch (IOException _) {
      return 0;
    }
  }

  /**
   * Returns the id, which changes when the machine reboots, or an empty string if it is unknown.
   */
  public static String read() {
    try {
      return Files.readString(BOOT_ID).strip();
    } catch (IOException _) {
      return "";
    }
  }
}
