package dev.coppice.index.column;

/** Stands for a column that was too large to build. Filters on its field parse the payloads. */
public final class OmittedColumn extends Column {
  OmittedColumn(Chunks chunks, ColumnLayout layout) {
    super(chunks, layout);
  }
}
