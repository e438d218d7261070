package dev.coppice.bench.workload;

import dev.coppice.index.MaintenanceTask;
import dev.coppice.index.MappedFileStorage;
import dev.coppice.index.PointStore;
import dev.coppice.index.SegmentCatalog;
import dev.coppice.index.Snapshot;
import dev.coppice.index.search.Neighbors;
import dev.coppice.index.search.ScanQuery;
import dev.coppice.index.search.ScanResult;
import dev.coppice.index.search.Searcher;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Adapts the index module. Each build has its own copy of this class, and is compiled apart. */
public final class IndexCellStores implements CellStores {
  private final Searcher searcher = new Searcher();
  private final PointStore[] stores;
  private long scannedRowCount;

  /** Creates empty stores whose files go to {@code directory}. */
  public IndexCellStores(int dimension, int cellCount, Path directory) {
    var catalog = new SegmentCatalog(new MappedFileStorage(directory));
    Searcher.warmUp(dimension, catalog);
    stores = new PointStore[cellCount];
    Arrays.setAll(stores, _ -> new PointStore(dimension, true, catalog));
  }

  /** Creates stores with the index module whose classes are in {@code build}. */
  static CellStores loadBuild(Path build, int dimension, int cellCount, Path directory)
      throws Exception {
    URL[] urls = {
      build.toUri().toURL(),
      locateClass(IndexCellStores.class),
      locateClass(MappedFileStorage.class)
    };
    var loader =
        new URLClassLoader(urls) {
          @Override
          protected Class<?> loadClass(String name, boolean resolves)
              throws ClassNotFoundException {
            if (!name.startsWith("dev.coppice.index.")
                && !name.equals(IndexCellStores.class.getName())) {
              return super.loadClass(name, resolves);
            }
            Class<?> loaded = findLoadedClass(name);
            return loaded != null ? loaded : findClass(name);
          }
        };
    return loader
        .loadClass(IndexCellStores.class.getName())
        .asSubclass(CellStores.class)
        .getConstructor(int.class, int.class, Path.class)
        .newInstance(dimension, cellCount, directory);
  }

  private static URL locateClass(Class<?> type) {
    return type.getProtectionDomain().getCodeSource().getLocation();
  }

  @Override
  public void insertRow(int cell, long id, float[] vector) {
    stores[cell].insert(id, 1, vector, 0);
  }

  @Override
  public void removeRow(int cell, long id) {
    stores[cell].remove(id, 1);
  }

  @Override
  public void runMaintenance(int cell, int scanCount, boolean isIdle) {
    stores[cell].recordScans(scanCount);
    for (MaintenanceTask task; (task = stores[cell].startMaintenance(isIdle)) != null; ) {
      task.run();
      stores[cell].finishMaintenance(task);
    }
  }

  @Override
  public List<Answer> searchCell(int cell, List<float[]> queries, int k, double[] squaredRadii) {
    List<ScanQuery> scans = new ArrayList<>(queries.size());
    for (int index = 0; index < queries.size(); index++) {
      scans.add(new ScanQuery(queries.get(index), k, squaredRadii[index]));
    }
    Snapshot snapshot = stores[cell].acquireSharedSnapshot();
    ScanResult result = searcher.search(snapshot, scans);
    snapshot.release();
    scannedRowCount += result.scannedRowCount();
    List<Answer> answers = new ArrayList<>(queries.size());
    for (Neighbors found : result.neighbors()) {
      answers.add(new Answer(found.ids(), found.squaredDistances(), found.squaredRadius()));
    }
    return answers;
  }

  @Override
  public long getScannedRowCount() {
    return scannedRowCount;
  }

  @Override
  public long getByteCount() {
    return Arrays.stream(stores).mapToLong(PointStore::getByteCount).sum();
  }

  @Override
  public void close() {
    Arrays.stream(stores).forEach(PointStore::close);
  }
}
