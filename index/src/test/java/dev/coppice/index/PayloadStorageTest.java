package dev.coppice.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.coppice.index.segment.RowSource;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class PayloadStorageTest {
  private final InMemorySegmentStorage files = new InMemorySegmentStorage();
  private final SegmentCatalog catalog = new SegmentCatalog(files);

  @Test
  void damageToAnyByteNeverChangesAPayload() {
    var store = new PointStore(1, false, catalog);
    for (int id = 0; id < 8; id++) {
      store.insert(id, id, new float[] {id}, 0, createPayload(id));
    }
    MaintenanceTask flush = store.startFlush();
    flush.run();
    store.finishMaintenance(flush);
    MemorySegment file = files.mapWritable(files.getFileIds()[0]);
    int detectedCount = 0;
    for (long offset = 0; offset < file.byteSize(); offset++) {
      byte original = file.get(ValueLayout.JAVA_BYTE, offset);
      file.set(ValueLayout.JAVA_BYTE, offset, (byte) (original ^ 0x82));
      for (int id = 0; id < 8; id++) {
        try {
          assertThat(store.find(id).payload()).isEqualTo(createPayload(id));
        } catch (CorruptSegmentException _) {
          detectedCount++;
        }
      }
      file.set(ValueLayout.JAVA_BYTE, offset, original);
    }
    assertThat(detectedCount).isPositive();
  }

  @Test
  void largePayloadsFlushEarlyAndLimitTheSizeOfSegments() {
    var store = new PointStore(1, false, catalog, new StoreOptions(1024, 8192));
    for (int id = 0; id < 300; id++) {
      store.insert(id, 1, new float[] {id}, 0, new byte[RowSource.MAX_PAYLOAD_BYTES]);
      StoreFixtures.runMaintenance(store, false);
      assertThat(store.getBufferedBytes()).isLessThan(1024 * 512);
    }
    StoreFixtures.runMaintenance(store, true);
    for (long fileId : files.getFileIds()) {
      assertThat(files.map(fileId).byteSize()).isLessThan(8192 * 520);
    }
    assertThat(store.getRowCount()).isEqualTo(300);
  }

  @Test
  void refusesAPayloadAboveTheLimit() {
    var store = new PointStore(1, false, catalog);
    byte[] payload = new byte[RowSource.MAX_PAYLOAD_BYTES + 1];
    assertThatThrownBy(() -> store.insert(1, 1, new float[1], 0, payload))
        .hasMessageContaining("size=65537");
    assertThat(store.getRowCount()).isZero();
  }

  private static byte[] createPayload(int id) {
    return Integer.toString(id).repeat(id % 4).getBytes(StandardCharsets.UTF_8);
  }
}
