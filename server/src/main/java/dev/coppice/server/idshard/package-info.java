/** The ID shards, which order the writes to each id and carry them out in the cells. */
@NullMarked
package dev.coppice.server.idshard;

import org.jspecify.annotations.NullMarked;
