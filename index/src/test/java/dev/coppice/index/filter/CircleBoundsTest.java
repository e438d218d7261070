package dev.coppice.index.filter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.index.column.Chunks;
import dev.coppice.payload.GeoCircle;
import dev.coppice.payload.Location;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CircleBoundsTest {
  @Test
  void ellipsesAgreeWithTheExactTestNearTheBoundary() {
    var random = new SplittableRandom(1);
    int[] latitudes = new int[Chunks.SIZE];
    int[] longitudes = new int[Chunks.SIZE];
    long decidedCount = 0;
    for (int round = 0; round < 3000; round++) {
      var center = new Location(random.nextDouble(-90, 90), random.nextDouble(-180, 180));
      double radiusMeters = Math.pow(10, random.nextDouble(-2, 6));
      Region region = CircleBounds.createRegion(center, radiusMeters);
      if (region.ellipses() == null) {
        continue;
      }
      long expected = 0;
      for (int index = 0; index < Chunks.SIZE; index++) {
        double error = random.nextDouble(-1, 1) * Math.pow(10, random.nextDouble(-8, 0));
        Location location =
            moveLocation(center, radiusMeters * (1 + error), random.nextDouble(2 * Math.PI));
        latitudes[index] = (int) Math.floor(location.latitude() * 1e7);
        longitudes[index] = (int) Math.floor(location.longitude() * 1e7);
        boolean isInside =
            new GeoCircle(center, radiusMeters).contains(location.latitude(), location.longitude());
        expected |= isInside ? 1L << index : 0;
      }
      long inBox = region.outer().findLocations(latitudes, longitudes);
      long inner = inBox & region.ellipses().findInInner(latitudes, longitudes);
      long outer = inBox & region.ellipses().findInOuter(latitudes, longitudes);
      assertThat(inner & ~expected).as("%s, radiusMeters=%s", center, radiusMeters).isZero();
      assertThat(expected & ~outer).as("%s, radiusMeters=%s", center, radiusMeters).isZero();
      decidedCount += Long.bitCount(inner | ~outer);
    }
    assertThat(decidedCount).isGreaterThan(30_000);
  }

  private static Location moveLocation(Location start, double meters, double bearing) {
    double angle = meters / GeoCircle.EARTH_RADIUS_METERS;
    double sine = Math.sin(Math.toRadians(start.latitude()));
    double cosine = Math.cos(Math.toRadians(start.latitude()));
    double newSine = sine * Math.cos(angle) + cosine * Math.sin(angle) * Math.cos(bearing);
    double turn =
        Math.atan2(Math.sin(bearing) * Math.sin(angle) * cosine, Math.cos(angle) - sine * newSine);
    return new Location(
        Math.toDegrees(Math.asin(newSine)),
        Math.IEEEremainder(start.longitude() + Math.toDegrees(turn), 360));
  }
}
