/**
 * Internal: the client's side of a search. It checks a query, sends it to a replica of its home
 * cell, and converts the reply. {@link dev.coppice.client.search.SearchSender} is the entry point.
 */
@NullMarked
package dev.coppice.client.search;

import org.jspecify.annotations.NullMarked;
