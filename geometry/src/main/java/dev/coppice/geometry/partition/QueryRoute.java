package dev.coppice.geometry.partition;

import dev.coppice.geometry.routing.RoutingTree;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * The cells that a sampled query needs, according to the complete routing tree.
 *
 * @param homeLabel the owner of the leaf that contains the query's center
 * @param visitedLabels the owners of all leaves that the query intersects
 */
record QueryRoute(long homeLabel, LongSet visitedLabels) {
  static QueryRoute find(RoutingTree tree, QueryBall query) {
    LongSet labels = new LongOpenHashSet();
    query.visitLeaves(tree, leaf -> labels.add(leaf.owner()));
    return new QueryRoute(tree.findLeaf(query.center()).owner(), labels);
  }
}
