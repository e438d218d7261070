/**
 * Internal: every use of the Vector API. No vector crosses a method boundary, so no inlining
 * decision of the JIT compiler can turn one into a heap object.
 */
@NullMarked
package dev.coppice.index.kernel;

import org.jspecify.annotations.NullMarked;
