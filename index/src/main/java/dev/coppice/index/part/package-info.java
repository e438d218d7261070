/** Internal: groups similar rows into parts, and builds the model and the codes of each part. */
@NullMarked
package dev.coppice.index.part;

import org.jspecify.annotations.NullMarked;
