/** Keeps a write whose caller has stopped waiting from replacing one that started later. */
@NullMarked
package dev.coppice.server.write.order;

import org.jspecify.annotations.NullMarked;
