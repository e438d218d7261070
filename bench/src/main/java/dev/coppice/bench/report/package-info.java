/**
 * What each load generator records, and the report that merges those records. The entry point is
 * {@link dev.coppice.bench.report.ReportBuilder}.
 */
@NullMarked
package dev.coppice.bench.report;

import org.jspecify.annotations.NullMarked;
