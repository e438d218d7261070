package dev.coppice.server.write;

import dev.coppice.index.CorruptSegmentException;
import dev.coppice.index.RowCursor;
import dev.coppice.index.Snapshot;
import dev.coppice.payload.Field;
import dev.coppice.payload.FieldReader;
import dev.coppice.protocol.cluster.CollectionRecord;
import dev.coppice.protocol.cluster.FieldDeclarations;
import dev.coppice.protocol.message.ClientMessage.RedirectReply;
import dev.coppice.protocol.message.ErrorCode;
import dev.coppice.protocol.message.Message;
import dev.coppice.protocol.rpc.Request;
import dev.coppice.protocol.runtime.Workers;
import dev.coppice.server.idshard.IdShard;
import dev.coppice.server.message.CatalogMessage.FenceConflict;
import dev.coppice.server.message.CatalogMessage.FieldCheckRunning;
import dev.coppice.server.message.CatalogMessage.FieldConflict;
import dev.coppice.server.message.CatalogMessage.RecordCommitted;
import dev.coppice.server.message.CatalogMessage.RecordUpdate;
import dev.coppice.server.replica.Replica;
import dev.coppice.server.runtime.NodeContext;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The part of an ID shard's leader that commits its collection's records, and checks the stored
 * payloads against a pending field.
 *
 * <p>A record goes into an ordinary batch, and the leader has one batch in flight. So each payload
 * was either accepted under the record, or is in a snapshot that is taken after the record applies.
 */
final class RecordUpdates {
  /** The rows that occupy a worker at a time. */
  private static final int CHECK_SLICE_ROW_COUNT = 16_384;

  private record Waiter(RecordUpdate update, Request request) {}

  /** The check of one declaration. Its result stays valid for as long as that is pending. */
  private static final class FieldCheck {
    final FieldDeclarations declarations;
    @Nullable Message result;

    /** Answered by the result, or by the next request's arrival or tick. */
    @Nullable Request request;

    FieldCheck(FieldDeclarations declarations) {
      this.declarations = declarations;
    }

    void sendReply() {
      if (request != null) {
        request.reply(result == null ? new FieldCheckRunning() : result);
        request = null;
      }
    }
  }

  private static final RecordCommitted COMMITTED = new RecordCommitted(new long[0]);

  private final NodeContext context;
  private final Replica replica;
  private final IdShard shard;
  private final List<Waiter> waiters = new ArrayList<>();
  private @Nullable FieldCheck check;

  RecordUpdates(NodeContext context, Replica replica) {
    this.context = context;
    this.replica = replica;
    shard = (IdShard) replica.getMachine();
  }

  void addRequest(RecordUpdate update, Request request) {
    // A batch would prove to a later repair that the refill has ended.
    if (context.map().getRecovery().isRebuilding(replica.getGroupId())) {
      request.replyError(ErrorCode.UNAVAILABLE, "the ID shard is being rebuilt");
      return;
    }
    waiters.add(new Waiter(update, request));
    answerRequests();
  }

  /** Returns the record that the next batch must have, if any. */
  @Nullable CollectionRecord findDueRecord() {
    CollectionRecord record = null;
    for (Waiter waiter : waiters) {
      record = CollectionRecord.chooseLater(record, waiter.update().record());
    }
    return record;
  }

  /** Call it after each batch. */
  void answerRequests() {
    CollectionRecord committed = shard.getRecord();
    for (Iterator<Waiter> iterator = waiters.iterator();
        committed != null && iterator.hasNext(); ) {
      Waiter waiter = iterator.next();
      if (waiter.update().record().version() > committed.version()) {
        continue;
      }
      iterator.remove();
      if (waiter.update().checksField()) {
        checkField(waiter.update().record().fields(), committed.fields(), waiter.request());
      } else if (waiter.update().checksFence() && shard.getImport() == null) {
        waiter.request().reply(new FenceConflict());
      } else {
        waiter.request().reply(COMMITTED);
      }
    }
  }

  void tick() {
    if (check != null) {
      check.sendReply();
    }
  }

  void close() {
    tick();
    check = null;
    waiters.forEach(waiter -> waiter.request().reply(new RedirectReply(0, null)));
    waiters.clear();
  }

  private void checkField(
      FieldDeclarations requested, FieldDeclarations committed, Request request) {
    Field field = committed.pending();
    if (field == null || !committed.equals(requested)) {
      request.replyError(ErrorCode.INVALID_ARGUMENT, "the declaration has already ended");
      return;
    }
    tick();
    FieldCheck current = check;
    if (current == null || !current.declarations.equals(committed)) {
      current = new FieldCheck(committed);
      check = current;
      Snapshot snapshot = shard.getRows().acquireSnapshot();
      checkSlice(current, snapshot, snapshot.openCursor(), new FieldReader(List.of(field)));
    }
    current.request = request;
    if (current.result != null) {
      current.sendReply();
    }
  }

  private void checkSlice(
      FieldCheck current, Snapshot snapshot, RowCursor rows, FieldReader reader) {
    context
        .workers()
        .<Runnable>submit(
            Workers.Lane.COPY,
            () -> {
              try {
                Message result = readSlice(rows, reader);
                return () -> {
                  current.result = result;
                  if (result == null && current.equals(check)) {
                    checkSlice(current, snapshot, rows, reader);
                  } else {
                    snapshot.release();
                    current.sendReply();
                  }
                };
              } catch (CorruptSegmentException corruption) {
                return () -> {
                  snapshot.release();
                  replica.dropAsCorrupt(corruption);
                };
              }
            },
            Runnable::run);
  }

  /** Returns the result of the check, or null if rows remain. */
  private static @Nullable Message readSlice(RowCursor rows, FieldReader reader) {
    for (int count = 0; count < CHECK_SLICE_ROW_COUNT; count++) {
      if (!rows.next()) {
        return COMMITTED;
      }
      if (reader.read(rows.getPayload()) != null) {
        return new FieldConflict(rows.getId());
      }
    }
    return null;
  }
}
