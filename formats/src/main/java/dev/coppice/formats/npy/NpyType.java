package dev.coppice.formats.npy;

import java.util.Locale;

/** The supported element types of a .npy file. */
public enum NpyType {
  FLOAT16('f', 2),
  FLOAT32('f', 4),
  FLOAT64('f', 8),
  INT8('i', 1),
  INT16('i', 2),
  UINT16('u', 2),
  INT32('i', 4),
  UINT32('u', 4),
  INT64('i', 8),
  UINT64('u', 8),
  UINT8('u', 1);

  private final char kind;
  private final int byteCount;

  NpyType(char kind, int byteCount) {
    this.kind = kind;
    this.byteCount = byteCount;
  }

  public boolean isFloatingPoint() {
    return kind == 'f';
  }

  int getByteCount() {
    return byteCount;
  }

  /** Returns NumPy's type string without the byte order, such as {@code f4}. */
  String getCode() {
    return "" + kind + byteCount;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
