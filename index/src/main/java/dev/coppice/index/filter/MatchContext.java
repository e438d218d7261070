package dev.coppice.index.filter;

import dev.coppice.index.segment.RowView;

/**
 * What the matchers of one query and view share.
 *
 * @param isSinglePass each matcher is called once, for all rows, and so keeps no bitmap
 */
record MatchContext(RowView view, FilterBuffers buffers, boolean isSinglePass) {}
