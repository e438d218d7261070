package dev.coppice.index.kernel;

import dev.coppice.geometry.CenterFilter;

/** Lets the routing tree filter its centers by {@link ByteCodes}. */
public final class ByteCodeCenterFilters implements CenterFilter.Factory {
  private static final ThreadLocal<ByteCodes.Scratch> SCRATCH =
      ThreadLocal.withInitial(ByteCodes.Scratch::new);

  @Override
  public CenterFilter createFilter(float[] centers, int dimension) {
    var codes = new ByteCodes(centers, dimension);
    return (query, squaredRadius, indexes) -> {
      ByteCodes.Scratch scratch = SCRATCH.get();
      int count = codes.findCandidates(query, squaredRadius, scratch);
      long[] candidates = scratch.getCandidates();
      for (int index = 0; index < count; index++) {
        indexes[index] = (int) candidates[index];
      }
      return count;
    };
  }
}
