package dev.coppice.client;

import dev.coppice.protocol.message.CoppiceException;
import dev.coppice.protocol.message.LookupMessage.ExportReply;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.concurrent.atomic.AtomicBoolean;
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
      deliverBatch(shardIndex, page, createBatch(page.reply()), consumer);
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
      deliverBatch(shardIndex, page, collectNewRows(page.reply(), deliveredIds), consumer);
    }
  }

  private AdminSender.ExportPage readPage(
      int shardIndex, AdminSender.@Nullable ExportPage previous) {
    return CoppiceClient.await(
        client.submitAdmin(admin -> admin.readExportPage(shardIndex, previous)));
  }

  /** Renews the cursor of {@code page} while {@code consumer} runs, and releases it on a throw. */
  private void deliverBatch(
      int shardIndex,
      AdminSender.ExportPage page,
      PointBatch batch,
      Consumer<PointBatch> consumer) {
    if (batch.ids().length == 0) {
      return;
    }
    if (page.reply().cursorId() == 0) {
      consumer.accept(batch);
      return;
    }
    var isInUse = new AtomicBoolean(true);
    var _ = client.submitAdmin(admin -> admin.startCursorRenewal(shardIndex, page, isInUse::get));
    try {
      consumer.accept(batch);
    } catch (Throwable failure) {
      try {
        CoppiceClient.await(client.submitAdmin(admin -> admin.releaseCursor(shardIndex, page)));
      } catch (RuntimeException releaseFailure) {
        failure.addSuppressed(releaseFailure);
      }
      throw failure;
    } finally {
      isInUse.set(false);
    }
  }

  private static PointBatch createBatch(ExportReply reply) {
    return new PointBatch(reply.ids(), reply.vectors(), reply.payloads());
  }

  private static PointBatch collectNewRows(ExportReply reply, LongSet deliveredIds) {
    var rows = new IntArrayList(reply.ids().length);
    for (int row = 0; row < reply.ids().length; row++) {
      if (deliveredIds.add(reply.ids()[row])) {
        rows.add(row);
      }
    }
    return createBatch(reply).selectRows(rows);
  }
}
