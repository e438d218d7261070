package dev.coppice.formats.reader;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link PointSource} was read.
 *
 * @param idSource describes where the ids come from
 * @param ignoredColumns up to 100 columns, keys, datasets or arrays that were not read
 * @param skippedFiles the data files in a directory or glob that were not read because of their
 *     names
 * @param isHeaderMissing whether the first row of a CSV file counts as a point without an option
 * @param overwriteOption present if the ids are row numbers that no option asked for. Every file
 *     has those, so they may replace other points only with this option.
 */
public record SourceSummary(
    long distinctIdCount,
    String idSource,
    List<String> ignoredColumns,
    List<String> skippedFiles,
    boolean isHeaderMissing,
    @Nullable String overwriteOption) {}
