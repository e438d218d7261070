package dev.coppice.geometry.clustering;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;
import java.util.List;

/** Union-find over {@code 0..count-1}. A set is represented by its smallest element. */
public final class DisjointSets {
  private final int[] parents;

  public DisjointSets(int count) {
    parents = new int[count];
    Arrays.setAll(parents, index -> index);
  }

  public int findRoot(int element) {
    int current = element;
    while (parents[current] != current) {
      parents[current] = parents[parents[current]];
      current = parents[current];
    }
    return current;
  }

  /** Joins the sets of two elements and returns the root of the union. */
  public int unite(int first, int second) {
    int firstRoot = findRoot(first);
    int secondRoot = findRoot(second);
    int root = Math.min(firstRoot, secondRoot);
    parents[Math.max(firstRoot, secondRoot)] = root;
    return root;
  }

  /** Returns the sets, ordered by their roots. */
  public List<IntList> listSets() {
    IntList[] sets = Vectors.createIndexLists(parents.length);
    for (int element = 0; element < parents.length; element++) {
      sets[findRoot(element)].add(element);
    }
    return Arrays.stream(sets).filter(set -> !set.isEmpty()).toList();
  }
}
