package dev.coppice.geometry.clustering;

import dev.coppice.geometry.Distance;
import dev.coppice.geometry.Division;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A ball that wholly contains nearly all the queries of a cluster, so that they skip the later
 * balls and the remainder.
 *
 * @param medianDistance the median distance from the center to a member
 */
public record Enclosure(float[] center, double radius, double medianDistance) {
  /** A cluster's ball is under this fraction of the radius of an existing ball that it is in. */
  public static final double MAX_RADIUS_RATIO = 0.5;

  private static final double COVERED_SHARE = 0.99;
  private static final double INFLATION = 1.03;

  public static Enclosure fit(List<Probe> members) {
    float[] center = Vectors.computeMean(Probe.listCenters(members));
    int count = members.size();
    double[] distances = new double[count];
    double[] extents = new double[count];
    for (int index = 0; index < count; index++) {
      Probe member = members.get(index);
      distances[index] = Math.sqrt(Distance.computeSquaredDistance(center, member.center()));
      extents[index] = distances[index] + member.radius();
    }
    Arrays.sort(distances);
    Arrays.sort(extents);
    // A mean is nearer to the few points that it was computed from than to new ones.
    double inflation = INFLATION + 1.0 / count;
    return new Enclosure(
        center, inflation * extents[(int) (COVERED_SHARE * count)], distances[count / 2]);
  }

  /** Returns whether most members equal the center, which a tree must therefore not store. */
  public boolean isCenterDuplicated() {
    return medianDistance == 0;
  }

  /**
   * Returns the ball that a tree may store: this one, or else one around it whose center has an
   * offset, which is small beside the distances to the other {@code probes}.
   */
  public Enclosure hideDuplicatedCenter(List<Probe> probes) {
    if (!isCenterDuplicated()) {
      return this;
    }
    double maxOffset = CenterOffsets.computeMaxOffset(center, probes, Probe::center);
    float[] newCenter = CenterOffsets.addOffset(center, maxOffset);
    double offset = Math.sqrt(Distance.computeSquaredDistance(center, newCenter));
    // A radius that followed the offset would reveal its length.
    return offset == 0
        ? this
        : new Enclosure(newCenter, radius + INFLATION * Math.max(maxOffset, offset), offset);
  }

  /** Small balls come first: they are the least likely to intersect the queries of later ones. */
  public static Division createBalls(List<Enclosure> enclosures) {
    List<Enclosure> balls =
        enclosures.stream().sorted(Comparator.comparingDouble(Enclosure::radius)).toList();
    return new Division.Balls(
        Vectors.concatenate(balls.stream().map(Enclosure::center).toList()),
        balls.stream().mapToDouble(Enclosure::radius).toArray());
  }

  /** Returns whether most members of {@code other}, whose center is this far away, are inside. */
  boolean containsMostOf(Enclosure other, double squaredCenterDistance) {
    return squaredCenterDistance + other.medianDistance * other.medianDistance < radius * radius;
  }
}
