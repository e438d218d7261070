/** Point storage and exact search within one replica. */
@NullMarked
package dev.coppice.index;

import org.jspecify.annotations.NullMarked;
