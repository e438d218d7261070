package dev.coppice.client;

import dev.coppice.protocol.message.ClientMessage.ExportReply;
import dev.coppice.protocol.message.CoppiceException;
import it.unimi.dsi.fastutil.floats.FloatArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads snapshots of ID shards. */
final class Exporter {
  private static final int MAX_ATTEMPTS_PER_SHARD = 10;

  private final CoppiceClient client;

  Exporter(CoppiceClient client) {
    this.client = client;
  }

  void exportAllShards(Consumer<PointBatch> consumer) {
    for (int shardIndex = 0; shardIndex < client.getSettings().shardCount(); shardIndex++) {
      exportShard(shardIndex, consumer);
    }
  }

  /** Reads one snapshot, and throws if the node that holds it fails. */
  void exportSnapshot(int shardIndex, Consumer<PointBatch> consumer) {
    AdminSender.ExportPage page = null;
    do {
      page = readPage(shardIndex, page);
      if (page.reply().ids().length > 0) {
        consumer.accept(new PointBatch(page.reply().ids(), page.reply().vectors()));
      }
    } while (page.reply().cursorId() != 0);
  }

  /** After a failure in the middle, opens a new snapshot and skips the ids already delivered. */
  private void exportShard(int shardIndex, Consumer<PointBatch> consumer) {
    var deliveredIds = new LongOpenHashSet();
    AdminSender.ExportPage page = null;
    int attemptCount = 1;
    while (page == null || page.reply().cursorId() != 0) {
      try {
        page = readPage(shardIndex, page);
      } catch (CoppiceException e) {
        if (page == null || attemptCount++ == MAX_ATTEMPTS_PER_SHARD) {
          throw e;
        }
        page = null;
        continue;
      }
      deliverNewRows(page.reply(), deliveredIds, consumer);
    }
  }

  private AdminSender.ExportPage readPage(
      int shardIndex, AdminSender.@Nullable ExportPage previous) {
    return CoppiceClient.await(
        client.submitAdmin(admin -> admin.readExportPage(shardIndex, previous)));
  }

  private void deliverNewRows(
      ExportReply reply, LongSet deliveredIds, Consumer<PointBatch> consumer) {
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
