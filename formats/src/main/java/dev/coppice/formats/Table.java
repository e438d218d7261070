package dev.coppice.formats;

import java.util.ArrayList;
import java.util.List;

/** A text table with aligned columns. Integers get digit grouping, and empty values a dash. */
public final class Table {
  private static final String RIGHT_ALIGNMENT_PREFIX = ">";

  private final List<List<String>> rows = new ArrayList<>();
  private final boolean[] isRightAligned;
  private final int[] widths;

  /** Creates a table. A heading that starts with {@code >} aligns its column to the right. */
  public Table(String... headings) {
    isRightAligned = new boolean[headings.length];
    widths = new int[headings.length];
    addRow();
    for (int column = 0; column < headings.length; column++) {
      isRightAligned[column] = headings[column].startsWith(RIGHT_ALIGNMENT_PREFIX);
      extendRow(headings[column].substring(isRightAligned[column] ? 1 : 0));
    }
  }

  public void addRow(Object... values) {
    rows.add(new ArrayList<>());
    extendRow(values);
  }

  /** Appends values to the last row. */
  public void extendRow(Object... values) {
    List<String> row = rows.getLast();
    for (Object value : values) {
      String text =
          value instanceof Integer || value instanceof Long
              ? String.format("%,d", ((Number) value).longValue())
              : value.toString();
      widths[row.size()] = Math.max(widths[row.size()], text.length());
      row.add(text.isEmpty() ? "-" : text);
    }
  }

  @Override
  public String toString() {
    var text = new StringBuilder();
    for (List<String> row : rows) {
      var line = new StringBuilder();
      for (int column = 0; column < row.size(); column++) {
        String value = row.get(column);
        String padding = " ".repeat(widths[column] - value.length());
        line.append("  ").append(isRightAligned[column] ? padding + value : value + padding);
      }
      text.append(line.toString().stripTrailing()).append(System.lineSeparator());
    }
    return text.toString();
  }
}
