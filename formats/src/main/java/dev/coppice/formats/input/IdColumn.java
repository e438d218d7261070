package dev.coppice.formats.input;

/** The column, key or array that holds the ids of a file. */
public record IdColumn(String name, Origin origin) {
  /** Why the column counts as the ids. */
  public enum Origin {
    /** --id-column names it, or it has the format's own name for ids. */
    DECLARED,
    /** Its name resembles that of an id, as drive_id does. */
    ID_LIKE_NAME,
    /** It is a data frame's index, which usually holds row numbers. */
    FRAME_INDEX,
    /** The file has no header, and one more column than components. */
    POSITION
  }

  /** Returns the option that declares this column. */
  public String formatOption() {
    return "--id-column " + Columns.quoteArgument(name);
  }
}
