package dev.coppice.index.filter;

/** What bounds tell about whether some values satisfy a condition. */
enum Side {
  INSIDE,
  OUTSIDE,
  UNKNOWN
}
