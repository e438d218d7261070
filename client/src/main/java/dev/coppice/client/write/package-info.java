/** Sends the rows of a write to one ID shard, with a token from while its caller waited. */
@NullMarked
package dev.coppice.client.write;

import org.jspecify.annotations.NullMarked;
