package dev.coppice.index.filter;

import dev.coppice.index.column.QuantizedBox;
import dev.coppice.payload.GeoBox;
import org.jspecify.annotations.Nullable;

/**
 * A set of locations, as far as their quantized coordinates tell.
 *
 * @param outer has every location of the set
 * @param inner has only locations of the set
 * @param ellipses decide most locations between the two boxes of a small circle, 64 at a time
 * @param circle decides nearly all others; null for a box
 */
record Region(
    QuantizedBox outer,
    QuantizedBox inner,
    @Nullable Ellipses ellipses,
    @Nullable CircleBounds circle) {
  static final Region EVERYWHERE = new Region(QuantizedBox.WORLD, QuantizedBox.WORLD, null, null);

  static Region ofBox(GeoBox box) {
    return new Region(QuantizedBox.enclose(box), QuantizedBox.inscribe(box), null, null);
  }
}
