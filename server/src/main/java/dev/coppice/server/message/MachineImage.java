package dev.coppice.server.message;

import dev.coppice.index.StoreManifest;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** A state machine at one log index: its encoded metadata and its point stores. */
public record MachineImage(byte[] metadata, List<StoreManifest> stores) {
  public long[] getFileIds() {
    return stores.stream()
        .flatMapToLong(store -> Arrays.stream(store.getFileIds()))
        .distinct()
        .toArray();
  }

  public MachineImage mapFileIds(LongUnaryOperator mapping) {
    return new MachineImage(
        metadata, stores.stream().map(store -> store.mapFileIds(mapping)).toList());
  }
}
