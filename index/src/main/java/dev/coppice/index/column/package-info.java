/**
 * The values of declared fields, in forms that filters can test without parsing payloads. Start at
 * {@link dev.coppice.index.column.Column}. All of it can be recomputed from the payloads.
 */
@NullMarked
package dev.coppice.index.column;

import org.jspecify.annotations.NullMarked;
