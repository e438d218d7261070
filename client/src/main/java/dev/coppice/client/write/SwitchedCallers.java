package dev.coppice.client.write;

import it.unimi.dsi.fastutil.objects.Object2ObjectLinkedOpenHashMap;

/**
 * The recent callers with undated retries that have written through an alias since its last switch.
 * Such a caller sends one write at a time, so its later writes cannot have begun in a former
 * target.
 */
public final class SwitchedCallers {
  private static final int CAPACITY = 2048;

  private record LastWrite(long bindingVersion, long sequence) {}

  private final Object2ObjectLinkedOpenHashMap<String, LastWrite> writesByClientId =
      new Object2ObjectLinkedOpenHashMap<>(0);

  /** Records an acknowledged write that was sent after the end of the switch. */
  public void recordWrite(String clientId, long sequence, long bindingVersion) {
    writesByClientId.putAndMoveToLast(clientId, new LastWrite(bindingVersion, sequence));
    if (writesByClientId.size() > CAPACITY) {
      writesByClientId.removeFirst();
    }
  }

  /** Returns whether the write is known to have begun after the switch. */
  public boolean followsSwitch(String clientId, long sequence, long bindingVersion) {
    LastWrite last = writesByClientId.get(clientId);
    return last != null && last.bindingVersion() == bindingVersion && last.sequence() <= sequence;
  }
}
