package dev.coppice.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Identifies the machine, so that the voters of a group can go to distinct ones. */
public final class MachineId {
  /**
   * Containers share it with their host, and machines that boot from one image do not. The host
   * name and /etc/machine-id can be wrong in both cases.
   */
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  private MachineId() {}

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
