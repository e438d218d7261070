package dev.coppice.client;

import dev.coppice.payload.Condition;
import dev.coppice.payload.Fields;
import dev.coppice.protocol.message.Limits;
import dev.coppice.protocol.message.SearchOptions;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query whose filter and cursor have been checked against its collection. */
record BoundQuery(Query query, SearchCursor cursor, @Nullable SearchOptions options) {
  static BoundQuery create(Query query, long collectionId, Fields fields) {
    QueryOptions options = query.options();
    SearchCursor cursor = SearchCursor.parse(options.cursor(), collectionId);
    if (options.equals(QueryOptions.NONE)) {
      return new BoundQuery(query, cursor, null);
    }
    Limits.checkMaxCellCount(options.maxCellCount(), query.allowPartial());
    Condition filter =
        options.filter() == null ? null : Limits.bindFilter(options.filter(), fields);
    if (cursor.skippedId() != null) {
      var skip = new Condition.Not(new Condition.HasId(new long[] {cursor.skippedId()}));
      filter = filter == null ? skip : new Condition.All(List.of(filter, skip));
    }
    return new BoundQuery(
        query,
        cursor,
        new SearchOptions(
            filter,
            cursor.after(),
            options.payloadSelection(),
            options.isProfiled(),
            options.maxCellCount()));
  }
}
