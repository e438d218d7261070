package dev.coppice.protocol.cluster;

import dev.coppice.geometry.LeafSet;
import dev.coppice.geometry.TreeNode;
import dev.coppice.geometry.routing.OwnerVisitor;
import dev.coppice.geometry.routing.RoutingTree;
import dev.coppice.payload.Condition;
import dev.coppice.payload.Field;
import it.unimi.dsi.fastutil.longs.Long2DoubleLinkedOpenHashMap;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The part of a routing tree in which a query can have neighbors. It is a union of balls. */
public final class QueryRegion {
  /**
   * Contains the matching points whatever their distance from the query.
   *
   * @param boundsDistance whether none of them is nearer to the query than to {@code center}
   */
  private record Ball(float[] center, double maxSquaredRadius, boolean boundsDistance) {
    double getSquaredRadius(double querySquaredRadius) {
      return boundsDistance ? Math.min(querySquaredRadius, maxSquaredRadius) : maxSquaredRadius;
    }
  }

  private final List<Ball> balls;

  private QueryRegion(List<Ball> balls) {
    this.balls = balls;
  }

  public static QueryRegion create(
      CollectionSpec collection, float[] query, @Nullable Condition filter) {
    Field key = collection.partitionKey();
    if (key == null) {
      return new QueryRegion(List.of(new Ball(query, Double.POSITIVE_INFINITY, true)));
    }
    Optional<List<KeyBall>> cover =
        filter == null ? Optional.empty() : KeyBall.findCover(key, filter);
    if (cover.isEmpty()) {
      // The hash spreads the coordination of such queries.
      double[] position = RoutingSpace.locateInteger(Arrays.hashCode(query));
      float[] center = RoutingSpace.createVector(position, query);
      return new QueryRegion(List.of(new Ball(center, Double.POSITIVE_INFINITY, false)));
    }
    // A query that nothing matches still has a home cell.
    List<KeyBall> keyBalls =
        cover.get().isEmpty()
            ? List.of(new KeyBall(RoutingSpace.locateAbsentKey(), 0))
            : cover.get();
    return new QueryRegion(keyBalls.stream().map(ball -> createBall(ball, query)).toList());
  }

  /** Returns the routing vector of the leaf that the query reads first, and always needs. */
  public float[] getHomeVector() {
    return balls.getFirst().center();
  }

  /**
   * Visits the owners of the leaves that can have a matching point within {@code squaredRadius} of
   * the query, with a lower bound on that point's distance. See {@link RoutingTree#findOwners}.
   */
  public void findOwners(
      RoutingTree tree, double squaredRadius, long likelyLeafId, OwnerVisitor visitor) {
    Ball first = balls.getFirst();
    if (balls.size() == 1 && first.boundsDistance()) {
      tree.findOwners(first.center(), first.getSquaredRadius(squaredRadius), likelyLeafId, visitor);
      return;
    }
    var boundsByOwner = new Long2DoubleLinkedOpenHashMap();
    for (Ball ball : balls) {
      tree.findOwners(
          ball.center(),
          ball.getSquaredRadius(squaredRadius),
          TreeNode.ROOT_ID,
          new OwnerVisitor() {
            @Override
            public LeafSet getSkippedLeaves(long owner) {
              return visitor.getSkippedLeaves(owner);
            }

            @Override
            public void visit(long owner, double lowerBound) {
              boundsByOwner.mergeDouble(owner, ball.boundsDistance() ? lowerBound : 0, Math::min);
            }
          });
    }
    for (var entry : boundsByOwner.long2DoubleEntrySet()) {
      visitor.visit(entry.getLongKey(), entry.getDoubleValue());
    }
  }

  /** See {@link RoutingTree#hasEnlargedLeaves}. */
  public boolean hasEnlargedLeaves(RoutingTree tree, long ballChangeCount, double squaredRadius) {
    for (Ball ball : balls) {
      if (tree.hasEnlargedLeaves(
          ballChangeCount, ball.center(), ball.getSquaredRadius(squaredRadius))) {
        return true;
      }
    }
    return false;
  }

  private static Ball createBall(KeyBall keyBall, float[] query) {
    double radius =
        (keyBall.radiusMeters() + RoutingSpace.MAX_VECTOR_METERS)
            * RoutingSpace.getUnitsPerMeter(query.length);
    return new Ball(
        RoutingSpace.createVector(keyBall.center(), query),
        radius * radius,
        keyBall.radiusMeters() == 0 && RoutingSpace.preservesDistances(query));
  }
}
