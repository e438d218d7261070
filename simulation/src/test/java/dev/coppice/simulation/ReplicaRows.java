package dev.coppice.simulation;

import dev.coppice.index.Row;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.protocol.cluster.Ids;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.replica.Replica;
import java.util.ArrayList;
import java.util.List;

/**
 * The rows that one replica of a cell or an ID shard has applied.
 *
 * @param lastVersion that of an ID shard, or 0
 */
record ReplicaRows(long groupId, long lastVersion, List<Row> rows) {
  static List<ReplicaRows> readAll(SimulatedMachine machine) {
    return machine.getReplicas().stream()
        .filter(replica -> replica.getGroupId() != Ids.DIRECTORY)
        .map(
            replica ->
                readReplica(replica, machine.getNode().getContext().getSettings().dimension()))
        .toList();
  }

  static ReplicaRows readReplica(Replica replica, int dimension) {
    var rows = new ArrayList<Row>();
    Snapshot snapshot = replica.getMachine().getStores().getFirst().acquireSnapshot();
    for (RowCursor cursor = snapshot.openCursor(); cursor.next(); ) {
      float[] vector = new float[dimension];
      cursor.copyVector(vector, 0);
      rows.add(new Row(cursor.getId(), cursor.getVersion(), vector, cursor.getPayload()));
    }
    snapshot.release();
    long lastVersion = replica.getMachine() instanceof IdShard shard ? shard.getLastVersion() : 0;
    return new ReplicaRows(replica.getGroupId(), lastVersion, rows);
  }

  boolean hasRow(Row row) {
    return rows.stream().anyMatch(each -> each.id() == row.id() && each.version() == row.version());
  }
}
