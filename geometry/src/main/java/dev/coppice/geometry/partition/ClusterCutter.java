package dev.coppice.geometry.partition;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import dev.coppice.geometry.clustering.CenterOffsets;
import dev.coppice.geometry.clustering.Enclosure;
import dev.coppice.geometry.clustering.KMeans;
import dev.coppice.geometry.clustering.Probe;
import dev.coppice.geometry.clustering.Vectors;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;

/** Cuts a cluster that is too large for one cell. The cluster may span several leaves. */
final class ClusterCutter {
  private static final int CANDIDATE_COUNT = 4;
  private static final int MAX_TRAINING_COUNT = 4096;
  private static final int TRAINING_COUNT_PER_CENTER = 128;

  /** A center outlives a purge, so it must not be a copy of one probe. */
  private static final int BALL_CENTER_PROBE_COUNT = 8;

  /** A cut that misses the requested share by more than this is used only as a last resort. */
  private static final double SHARE_TOLERANCE = 0.03;

  /** A leaf with less of the cluster than this stays whole, so that a cut adds few nodes. */
  private static final double MIN_LEAF_SHARE = 0.002;

  /** A two-way division with its results on the training probes. */
  private record Candidate(Division division, double shareError, int visitCount) {}

  private ClusterCutter() {}

  /**
   * Cuts {@code leaves} in two so that about {@code share} of their weight is in the first part,
   * and returns the leaves of both parts. A part has no weight if the members are identical.
   */
  static List<List<Region>> cutInTwo(List<Region> leaves, double share, RandomGenerator random) {
    List<Probe> training = sampleMembers(leaves, MAX_TRAINING_COUNT, random);
    List<Candidate> candidates = new ArrayList<>();
    for (int index = 0; index < CANDIDATE_COUNT; index++) {
      candidates.add(evaluateDivision(fitBisector(training, share, random), training, share));
    }
    if (candidates.stream().allMatch(candidate -> candidate.shareError() > SHARE_TOLERANCE)) {
      for (int index = 0; index < CANDIDATE_COUNT; index++) {
        candidates.add(evaluateDivision(fitBall(training, share, random), training, share));
      }
    }
    candidates.sort(
        Comparator.<Candidate>comparingDouble(each -> Math.max(each.shareError(), SHARE_TOLERANCE))
            .thenComparingInt(Candidate::visitCount));
    return applyDivision(leaves, candidates.getFirst().division());
  }

  /** Cuts {@code leaves} by k-means centers, and returns the leaves of each part. */
  static List<List<Region>> cutInMany(List<Region> leaves, int partCount, RandomGenerator random) {
    int trainingCount = Math.max(MAX_TRAINING_COUNT, TRAINING_COUNT_PER_CENTER * partCount);
    List<float[]> points = Probe.listCenters(sampleMembers(leaves, trainingCount, random));
    float[] centers = Vectors.concatenate(KMeans.findCenters(points, partCount, random));
    return applyDivision(leaves, new Division.NearestCenter(centers, partCount));
  }

  private static List<List<Region>> applyDivision(List<Region> leaves, Division division) {
    List<List<Region>> parts = new ArrayList<>();
    for (int part = 0; part < division.getChildCount(); part++) {
      parts.add(new ArrayList<>());
    }
    int weight = Region.computeWeight(leaves);
    int heaviestWeight = leaves.stream().mapToInt(Region::computeWeight).max().orElse(0);
    for (Region leaf : leaves) {
      if (leaf.computeWeight() < Math.min(MIN_LEAF_SHARE * weight, 0.1 * heaviestWeight)) {
        parts.get(findBusiestPart(distributeProbes(leaf.visitors, division))).add(leaf);
        continue;
      }
      Region bounded = leaf;
      Region remainder = null;
      if (Double.isInfinite(leaf.enclosingRadius) && !leaf.members.isEmpty()) {
        Enclosure ball = Enclosure.fit(leaf.members).hideDuplicatedCenter(leaf.visitors);
        List<Region> halves =
            leaf.refine(new Division.Balls(ball.center(), new double[] {ball.radius()}));
        bounded = halves.getFirst();
        remainder = halves.getLast();
      }
      List<Region> children = bounded.refine(division);
      // A child that no probe visits follows its busiest sibling, so that the build omits a
      // division that separates nothing.
      int busiestPart = findBusiestPart(children);
      for (int part = 0; part < parts.size(); part++) {
        Region child = children.get(part);
        parts.get(child.visitors.isEmpty() ? busiestPart : part).add(child);
      }
      if (remainder != null) {
        parts.getLast().add(remainder);
      }
    }
    return parts;
  }

  private static int findBusiestPart(List<Region> children) {
    return children.indexOf(
        Collections.max(children, Comparator.comparingInt(child -> child.visitors.size())));
  }

  /** Routes probes through a division without changing the draft. */
  private static List<Region> distributeProbes(List<Probe> probes, Division division) {
    Region region = new Region();
    region.members.addAll(probes);
    region.visitors.addAll(probes);
    return region.refine(division);
  }

  /** Returns the members, thinned at random to about {@code maxCount}. */
  private static List<Probe> sampleMembers(
      List<Region> leaves, int maxCount, RandomGenerator random) {
    int weight = Region.computeWeight(leaves);
    List<Probe> sample = new ArrayList<>();
    for (Region leaf : leaves) {
      for (Probe probe : leaf.members) {
        if (random.nextInt(weight) < maxCount) {
          sample.add(probe);
        }
      }
    }
    return sample;
  }

  /** Returns the 2-means centers, shifted along their axis to give the first one its share. */
  private static Division fitBisector(List<Probe> probes, double share, RandomGenerator random) {
    List<float[]> points = Probe.listCenters(probes);
    List<float[]> centers =
        KMeans.findCenters(
            random
                .ints(2 * TRAINING_COUNT_PER_CENTER, 0, points.size())
                .mapToObj(points::get)
                .toList(),
            2,
            random);
    float[] first = centers.getFirst();
    float[] second = centers.getLast();
    double[] differences = new double[points.size()];
    Arrays.setAll(
        differences,
        index ->
            Distance.computeSquaredDistance(points.get(index), first)
                - Distance.computeSquaredDistance(points.get(index), second));
    double squaredSeparation = Distance.computeSquaredDistance(first, second);
    double shift =
        squaredSeparation == 0 ? 0 : findThreshold(differences, share) / (2 * squaredSeparation);
    float[] shifted = Vectors.concatenate(centers);
    for (int index = 0; index < shifted.length; index++) {
      int axis = index % first.length;
      shifted[index] =
          Vectors.roundToFinite(shifted[index] + shift * ((double) second[axis] - first[axis]));
    }
    return new Division.NearestCenter(shifted, 2);
  }

  /**
   * Returns a ball around the mean of some adjacent probes. Its radius is a float64, so it
   * separates vectors that are too close together for float32 centers to lie between them.
   */
  static Division fitBall(List<Probe> probes, double share, RandomGenerator random) {
    float[] sampled = probes.get(random.nextInt(probes.size())).center();
    List<float[]> points = Probe.listCenters(probes);
    List<float[]> adjacent =
        points.stream()
            .sorted(
                Comparator.comparingDouble(
                    point -> Distance.computeSquaredDistance(sampled, point)))
            .limit(BALL_CENTER_PROBE_COUNT)
            .toList();
    float[] center =
        CenterOffsets.isCopy(sampled, adjacent)
            ? CenterOffsets.createCenter(sampled, points)
            : Vectors.computeMean(adjacent);
    double[] distances = new double[probes.size()];
    Arrays.setAll(
        distances,
        index -> Math.sqrt(Distance.computeSquaredDistance(center, probes.get(index).center())));
    return new Division.Balls(center, new double[] {findThreshold(distances, share)});
  }

  /** Returns the midpoint between distinct values that is nearest to the given quantile. */
  private static double findThreshold(double[] values, double share) {
    Arrays.sort(values);
    double threshold = values[0];
    double smallestError = Double.POSITIVE_INFINITY;
    for (int index = 1; index < values.length; index++) {
      double error = Math.abs(index - share * values.length);
      if (values[index - 1] < values[index] && error < smallestError) {
        smallestError = error;
        threshold = (values[index - 1] + values[index]) / 2;
      }
    }
    return threshold;
  }

  private static Candidate evaluateDivision(Division division, List<Probe> probes, double share) {
    List<Region> children = distributeProbes(probes, division);
    int firstCount = children.getFirst().members.size();
    boolean isOneSided = firstCount == 0 || firstCount == probes.size();
    return new Candidate(
        division,
        isOneSided ? 1 : Math.abs((double) firstCount / probes.size() - share),
        children.getFirst().visitors.size() + children.getLast().visitors.size());
  }
}
