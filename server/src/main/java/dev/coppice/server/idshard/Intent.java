package dev.coppice.server.idshard;

import org.jspecify.annotations.Nullable;

/**
 * A committed write that the cells may not have applied yet.
 *
 * @param newVector null for a delete
 * @param oldVector null if the id was absent
 */
record Intent(
    long id,
    long version,
    float @Nullable [] newVector,
    long oldVersion,
    float @Nullable [] oldVector) {}
