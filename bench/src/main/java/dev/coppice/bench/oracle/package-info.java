/**
 * Checks search answers and reads against a write history by brute force. It shares no search code
 * with the product. The entry point is {@link dev.coppice.bench.oracle.Oracle}.
 */
@NullMarked
package dev.coppice.bench.oracle;

import org.jspecify.annotations.NullMarked;
