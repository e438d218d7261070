package dev.coppice.gateway.message;

import dev.coppice.client.SearchResult;

/** The outcome of one search of a batch. */
public sealed interface SearchOutcome {
  /** The search has a result, which is partial only if the search allowed that. */
  record Success(SearchResult result) implements SearchOutcome {}

  /** The search failed; the others in its batch are not affected. */
  record Failure(ApiError error) implements SearchOutcome {}
}
