/** Resolves the name of a collection for each request, and sends changes to the directory. */
@NullMarked
package dev.coppice.client.collection;

import org.jspecify.annotations.NullMarked;
