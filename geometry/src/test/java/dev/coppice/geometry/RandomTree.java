package dev.coppice.geometry;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** A random routing tree over vectors of one awkward kind, with a reference router. */
public final class RandomTree {
  private static final int[] DIMENSIONS = {1, 2, 3, 7, 64};
  private static final int KIND_COUNT = 6;

  public final SplittableRandom random;
  public final int dimension;
  public final List<Long> leafIds = new ArrayList<>(List.of(TreeNode.ROOT_ID));
  private final int kind;
  private final Map<Long, TreeNode> nodesById = new LinkedHashMap<>();
  private long nextId = 1;

  public RandomTree(int seed) {
    random = new SplittableRandom(seed);
    kind = seed % KIND_COUNT;
    dimension = DIMENSIONS[seed / KIND_COUNT % DIMENSIONS.length];
    nodesById.put(TreeNode.ROOT_ID, TreeNode.createLeaf(TreeNode.ROOT_ID, 1));
  }

  public List<TreeNode> getNodes() {
    return List.copyOf(nodesById.values());
  }

  /** Refines the leaf of a random vector, and returns the new records. */
  public List<TreeNode> refineLeaf() {
    int centerCount = 2 + random.nextInt(random.nextInt(5) == 0 ? 70 : 4);
    float[] centers = new float[centerCount * dimension];
    double[] radii = new double[centerCount];
    for (int center = 0; center < centerCount; center++) {
      float[] vector = createVector();
      System.arraycopy(vector, 0, centers, center * dimension, dimension);
      double scale = random.nextBoolean() ? 0.5 : 1;
      radii[center] =
          center > 0 && random.nextInt(3) == 0
              ? radii[center - 1]
              : scale * Math.sqrt(Distance.computeSquaredDistance(vector, createVector()));
    }
    Division division =
        random.nextBoolean()
            ? new Division.Balls(centers, radii, random.nextBoolean())
            : new Division.NearestCenter(centers, centerCount);
    return refine(random.nextBoolean() ? findLeafId(createVector()) : leafIds.getLast(), division);
  }

  /** Refines the last remainder by balls of widely differing radii, and returns the new records. */
  public List<TreeNode> appendBalls(List<float[]> centers) {
    float[] rows = new float[centers.size() * dimension];
    double[] radii = new double[centers.size()];
    for (int ball = 0; ball < radii.length; ball++) {
      float[] center = centers.get(ball);
      System.arraycopy(center, 0, rows, ball * dimension, dimension);
      radii[ball] =
          Math.pow(random.nextDouble(), 1 + 20.0 / dimension)
              * Math.sqrt(Distance.computeSquaredDistance(center, createVector()));
    }
    return refine(leafIds.getLast(), new Division.Balls(rows, radii, random.nextBoolean()));
  }

  /** Returns a copy in which about a tenth of the components have moved toward a random vector. */
  public float[] mutateVector(float[] vector) {
    float[] result = vector.clone();
    float[] target = createVector();
    for (int count = 0; count <= dimension / 10; count++) {
      int axis = random.nextInt(dimension);
      double share = Math.pow(random.nextDouble(), 1 + 20.0 / dimension);
      result[axis] = (float) ((1 - share) * result[axis] + share * target[axis]);
    }
    return result;
  }

  private List<TreeNode> refine(long id, Division division) {
    leafIds.remove(id);
    List<TreeNode> records = new ArrayList<>();
    records.add(new TreeNode(id, nodesById.get(id).version() + 1, 1, division, nextId));
    for (int index = 0; index < division.getChildCount(); index++) {
      leafIds.add(nextId);
      records.add(TreeNode.createLeaf(nextId++, 1));
    }
    records.forEach(node -> nodesById.put(node.id(), node));
    return records;
  }

  public float[] createVector() {
    float[] vector = new float[dimension];
    for (int axis = 0; axis < dimension; axis++) {
      vector[axis] =
          switch (kind) {
            case 0 -> (float) random.nextGaussian();
            case 1 -> random.nextInt(-2, 3);
            case 2 -> (float) random.nextDouble(-1, 1) * Float.MAX_VALUE;
            case 3 -> random.nextInt(-4, 5) * Float.MIN_VALUE;
            case 4 -> 1e20f + random.nextInt(4) * Math.ulp(1e20f);
            default -> Math.scalb((float) random.nextInt(-3, 4), random.nextInt(-140, 120));
          };
    }
    return vector;
  }

  /** Routes by the definition of each division. */
  public long findLeafId(float[] vector) {
    TreeNode node = nodesById.get(TreeNode.ROOT_ID);
    while (!node.isLeaf()) {
      node = nodesById.get(node.firstChildId() + findChildIndex(node.division(), vector));
    }
    return node.id();
  }

  private int findChildIndex(Division division, float[] vector) {
    int nearest = division.centerCount();
    double nearestDistance = Double.POSITIVE_INFINITY;
    for (int index = 0; index < division.centerCount(); index++) {
      double distance =
          Distance.computeSquaredDistance(vector, division.centers(), index * dimension);
      if (division instanceof Division.Balls balls) {
        if (distance > balls.radii()[index] * balls.radii()[index]) {
          continue;
        }
        if (!balls.isCover()) {
          return index;
        }
      }
      if (distance < nearestDistance) {
        nearest = index;
        nearestDistance = distance;
      }
    }
    return nearest;
  }
}
