package dev.coppice.geometry;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;

/** Checks the cover nodes of a routing tree. Exact answers do not depend on these invariants. */
public final class CoverInvariants {
  private CoverInvariants() {}

  /**
   * Checks the levels, nesting and separation of each ball of each cover node, in time quadratic in
   * the number of siblings.
   *
   * @param nodes a tree or part of one, parents first
   * @return the number of balls checked
   * @throws IllegalStateException naming the first ball that violates an invariant
   */
  public static int checkNodes(List<TreeNode> nodes) {
    Long2ObjectMap<CoverScope> scopesById = new Long2ObjectOpenHashMap<>();
    int ballCount = 0;
    for (TreeNode node : nodes) {
      CoverScope scope = scopesById.getOrDefault(node.id(), CoverScope.ROOT);
      Division division = node.division();
      if (division instanceof Division.Balls balls && balls.isCover()) {
        checkBalls(node.id(), balls, scope);
        ballCount += balls.centerCount();
      }
      for (int index = 0; division != null && index < division.getChildCount(); index++) {
        scopesById.put(node.firstChildId() + index, scope.createChildScope(division, index));
      }
    }
    return ballCount;
  }

  private static void checkBalls(long id, Division.Balls balls, CoverScope scope) {
    for (int ball = 0; ball < balls.centerCount(); ball++) {
      float[] center = balls.copyCenter(ball);
      double radius = balls.radii()[ball];
      if (!scope.canAddBall(center, radius)) {
        throw new IllegalStateException(
            "node id=%d: ball=%d with radius=%s violates an invariant of its scope"
                .formatted(id, ball, radius));
      }
      for (int other = 0; other < ball; other++) {
        double squaredDistance =
            Distance.computeSquaredDistance(center, balls.centers(), other * center.length);
        if (!CoverScope.isSeparated(squaredDistance, radius, balls.radii()[other])) {
          throw new IllegalStateException(
              "node id=%d: ball=%d is not separated from ball=%d".formatted(id, ball, other));
        }
      }
    }
  }
}
