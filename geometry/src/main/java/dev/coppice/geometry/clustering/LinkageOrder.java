package dev.coppice.geometry.clustering;

import it.unimi.dsi.fastutil.ints.Int2DoubleMap;
import it.unimi.dsi.fastutil.ints.Int2DoubleOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.PriorityQueue;

/**
 * Orders the vertices of a weighted graph so that densely connected sets are contiguous at every
 * scale: the leaf order of the average-linkage dendrogram. Single linkage would interleave sets
 * that one heavy edge connects.
 */
public final class LinkageOrder {
  /** {@code density} is an upper bound, because joining sets never raises the highest density. */
  private record Link(int first, int second, double density) {}

  private final DisjointSets sets;
  private final IntList[] sequences;

  /** For the root of each set: the total weight of its edges to each other root. */
  private final Int2DoubleOpenHashMap[] weights;

  private final PriorityQueue<Link> links =
      new PriorityQueue<>(
          Comparator.comparingDouble(Link::density)
              .reversed()
              .thenComparingInt(Link::first)
              .thenComparingInt(Link::second));

  public LinkageOrder(int vertexCount) {
    sets = new DisjointSets(vertexCount);
    sequences = new IntList[vertexCount];
    Arrays.setAll(sequences, IntArrayList::of);
    weights = new Int2DoubleOpenHashMap[vertexCount];
    Arrays.setAll(weights, _ -> new Int2DoubleOpenHashMap());
  }

  public void addEdge(int first, int second, double weight) {
    weights[first].addTo(second, weight);
    weights[second].addTo(first, weight);
    links.add(new Link(first, second, weights[first].get(second)));
  }

  public IntList computeOrder() {
    while (!links.isEmpty()) {
      Link link = links.remove();
      int first = sets.findRoot(link.first());
      int second = sets.findRoot(link.second());
      if (first != second) {
        double density =
            weights[first].get(second) / sequences[first].size() / sequences[second].size();
        if (density < link.density()) {
          links.add(new Link(first, second, density));
        } else {
          joinClusters(first, second);
        }
      }
    }
    IntList order = new IntArrayList();
    Arrays.stream(sequences).forEach(order::addAll);
    return order;
  }

  private void joinClusters(int first, int second) {
    int root = sets.unite(first, second);
    int absorbed = first + second - root;
    sequences[root].addAll(sequences[absorbed]);
    sequences[absorbed] = IntList.of();
    weights[root].remove(absorbed);
    weights[absorbed].remove(root);
    for (Int2DoubleMap.Entry edge : weights[absorbed].int2DoubleEntrySet()) {
      weights[root].addTo(edge.getIntKey(), edge.getDoubleValue());
      weights[edge.getIntKey()].addTo(root, weights[edge.getIntKey()].remove(absorbed));
    }
    weights[absorbed] = new Int2DoubleOpenHashMap(0);
  }
}
