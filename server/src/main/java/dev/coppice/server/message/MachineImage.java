package dev.coppice.server.message;

/** A state machine at one log index: its encoded metadata and its point stores. */
public record MachineImage(byte[] metadata, List<StoreManifest> stores) {
  public long[] getFileIds() {
    return stores.stream().flatMapToLong(store -> Arrays.stream(store.getFileIds())).distinct().toArray();
  }

  public MachineImage mapFileIds(LongUnaryOperator mapping) {
    return new MachineImage(metadata, stores.stream().map(store -> store.mapFileIds(mapping)).toList());
  }
}
