package dev.coppice.protocol.cluster;

import dev.coppice.payload.Condition;
import dev.coppice.payload.Field;
import dev.coppice.payload.GeoBox;
import dev.coppice.payload.GeoCircle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The positions of a partition key within {@code radiusMeters} of {@code center}. The radius is 0
 * only for one exact key.
 */
record KeyBall(double[] center, double radiusMeters) {
  /** A filter that allows more keys than this reads every cell. */
  private static final int MAX_COUNT = 256;

  /** Exceeds what rounding two positions to float32 can add to their distance. */
  private static final double ROUNDING_METERS = 3;

  private static final Comparator<List<KeyBall>> SMALLEST_FIRST =
      Comparator.<List<KeyBall>>comparingDouble(
              balls -> balls.stream().mapToDouble(KeyBall::radiusMeters).sum())
          .thenComparingInt(List::size);

  /** Returns balls that contain the key of each matching point; empty if it can be anywhere. */
  static Optional<List<KeyBall>> findCover(Field key, Condition condition) {
    if (condition instanceof Condition.OnField onField && !onField.field().equals(key)) {
      return Optional.empty();
    }
    return switch (condition) {
      case Condition.All all ->
          all.conditions().stream()
              .flatMap(child -> findCover(key, child).stream())
              .min(SMALLEST_FIRST);
      case Condition.Any any -> findUnion(key, any.conditions());
      case Condition.Not _, Condition.HasId _ -> Optional.empty();
      case Condition.IsEmpty _ -> coverKeys(Stream.<double[]>of(RoutingSpace.locateAbsentKey()));
      case Condition.InRange range ->
          coverKeys(
              LongStream.rangeClosed(range.minKey(), range.maxKey())
                  .limit(MAX_COUNT + 1)
                  .mapToObj(RoutingSpace::locateInteger));
      case Condition.InKeys in ->
          coverKeys(Arrays.stream(in.keys()).mapToObj(RoutingSpace::locateInteger));
      case Condition.InKeywords in ->
          coverKeys(in.keywords().stream().map(RoutingSpace::locateKeyword));
      case Condition.InCircle circle ->
          coverCircle(
              circle.center().latitude(), circle.center().longitude(), circle.radiusMeters());
      case Condition.InBox in -> coverBox(in.box());
    };
  }

  private static Optional<List<KeyBall>> findUnion(Field key, List<Condition> conditions) {
    var balls = new ArrayList<KeyBall>();
    for (Condition condition : conditions) {
      List<KeyBall> cover = findCover(key, condition).orElse(null);
      if (cover == null || balls.size() + cover.size() > MAX_COUNT) {
        return Optional.empty();
      }
      balls.addAll(cover);
    }
    return Optional.of(balls);
  }

  private static Optional<List<KeyBall>> coverKeys(Stream<double[]> positions) {
    List<KeyBall> balls =
        positions.limit(MAX_COUNT + 1).map(position -> new KeyBall(position, 0)).toList();
    return balls.size() > MAX_COUNT ? Optional.empty() : Optional.of(balls);
  }

  /** The radius is the length of a path from the center along its meridian, then a parallel. */
  private static Optional<List<KeyBall>> coverBox(GeoBox box) {
    double width = box.east() - box.west() + (box.west() > box.east() ? 360 : 0);
    double widestLatitude = Math.min(Math.max(0, box.south()), box.north());
    double degrees =
        Math.abs(box.north() - box.south()) + width * Math.cos(Math.toRadians(widestLatitude));
    return coverCircle(
        (box.south() + box.north()) / 2,
        box.west() + width / 2,
        GeoCircle.EARTH_RADIUS_METERS * Math.toRadians(degrees / 2));
  }

  private static Optional<List<KeyBall>> coverCircle(
      double latitude, double longitude, double radiusMeters) {
    // A sender may have skipped the checks of a filter.
    if (!Double.isFinite(latitude + longitude + radiusMeters) || radiusMeters < 0) {
      return Optional.empty();
    }
    double[] center = RoutingSpace.locateDegrees(latitude, longitude);
    return Optional.of(List.of(new KeyBall(center, radiusMeters + ROUNDING_METERS)));
  }
}
