/**
 * Payloads, the types of their fields, and filters on them. Knows neither the network nor vectors.
 *
 * <p>{@link dev.coppice.payload.Filter} is what a user writes. Binding it to a collection's {@link
 * dev.coppice.payload.Fields} gives a {@link dev.coppice.payload.Condition}, which names the type
 * of each field, so that a node evaluates it without knowing the declarations.
 */
@NullMarked
package dev.coppice.payload;

import org.jspecify.annotations.NullMarked;
