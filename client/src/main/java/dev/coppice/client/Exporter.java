package dev.coppice.client;

import dev.coppice.protocol.message.ClientMessage.ExportReply;
import dev.coppice.protocol.message.CoppiceException;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;

/**
 * Reads a snapshot of each ID shard. If a node fails in the middle of a shard, the export opens a
 * new snapshot and skips the ids that it has already delivered.
 */
final class Exporter {
  private static final int MAX_ATTEMPTS_PER_SHARD = 10;

  private final CoppiceClient client;
  private final Consumer<PointBatch> consumer;

  Exporter(CoppiceClient client, Consumer<PointBatch> consumer) {
    this.client = client;
    this.consumer = consumer;
  }

  void exportAllShards() {
    for (int shardIndex = 0; shardIndex < client.getSettings().shardCount(); shardIndex++) {
      exportShard(shardIndex);
    }
  }

  private void exportShard(int shardIndex) {
    var deliveredIds = new LongOpenHashSet();
    AdminSender.ExportPage page = null;
    int attemptCount = 1;
    while (page == null || page.reply().cursorId() != 0) {
      AdminSender.ExportPage previous = page;
      try {
        page =
            CoppiceClient.await(
                client.submitAdmin(admin -> admin.readExportPage(shardIndex, previous)));
      } catch (CoppiceException e) {
        if (previous == null || attemptCount++ == MAX_ATTEMPTS_PER_SHARD) {
          throw e;
        }
        page = null;
        continue;
      }
      deliverNewRows(page.reply(), deliveredIds);
    }
  }

  private void deliverNewRows(ExportReply reply, LongSet deliveredIds) {
    int dimension = client.getSettings().dimension();
    var ids = new LongArrayList(reply.ids().length);
    var vectors = new FloatArrayList(reply.vectors().length);
    for (int row = 0; row < reply.ids().length; row++) {
      if (deliveredIds.add(reply.ids()[row])) {
        ids.add(reply.ids()[row]);
        vectors.addElements(vectors.size(), reply.vectors(), row * dimension, dimension);
      }
    }
    if (!ids.isEmpty()) {
      consumer.accept(new PointBatch(ids.toLongArray(), vectors.toFloatArray()));
    }
  }
}
