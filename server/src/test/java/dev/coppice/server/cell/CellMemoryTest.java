package dev.coppice.server.cell;

import static dev.coppice.server.cell.CellFixture.DONOR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.coppice.geometry.TreeNode;
import dev.coppice.protocol.cluster.CollectionSpec;
import dev.coppice.server.departure.DepartureLog;
import dev.coppice.server.message.Departure;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What the replicas of one node hold together. Their entries share one vector, to save heap. */
final class CellMemoryTest {
  private static final float[] VECTOR = new float[4096];

  private final CellFixture fixture = new CellFixture();
  private final long limitBytes = fixture.context.tuning().writeMemoryBytes();
  private final List<Cell> cells =
      LongStream.rangeClosed(1, 100).mapToObj(index -> fixture.createCell(DONOR + index)).toList();

  @Test
  void departuresStayWithinTheBudgetAndEvictionAdvancesTheHorizon() {
    long startValue = fixture.context.caches().departureCounter().getCursor().value();
    for (Cell cell : cells) {
      for (int id = 0; id < 200; id++) {
        cell.getDepartures().addDeparture(new Departure(id, 1, VECTOR, VECTOR, 1));
      }
    }

    long totalCount = 0;
    for (Cell cell : cells) {
      DepartureLog log = cell.getDepartures();
      int count = log.findInBall(0, VECTOR, 1).size();
      assertThat(log.getHorizon(null) > startValue).isEqualTo(count < 200);
      totalCount += count;
    }
    assertThat(totalCount * 2 * VECTOR.length * Float.BYTES).isBetween(limitBytes / 4, limitBytes);
    assertThat(cells.getLast().getDepartures().findInBall(0, VECTOR, 1)).hasSize(200);
  }

  @Test
  void querySamplesStayWithinTheBudgetAndAnActiveCellFillsItsOwn() {
    for (Cell cell : cells) {
      for (int query = 0; query < 512; query++) {
        cell.getLoad().recordCompletedScan(1, VECTOR, 1);
      }
    }

    long count = cells.stream().mapToInt(cell -> cell.getLoad().getQuerySample().size()).sum();
    assertThat(count * VECTOR.length * Float.BYTES).isLessThan(limitBytes);
    assertThat(cells.getLast().getLoad().getQuerySample()).hasSize(512);
  }

  @Test
  void replicaSharesItsCentersWithTheMap() {
    fixture.beginSplit();
    Cell donor = fixture.donor;
    var restored =
        new Cell(
            fixture.context,
            fixture.getCollection(),
            DONOR,
            donor.saveMetadata(),
            donor.getStores(),
            _ -> {});

    TreeNode root =
        fixture.context.map().getTree(CollectionSpec.DEFAULT_ID).getNode(TreeNode.ROOT_ID);
    assertThat(restored.getRegions().pathNodes().getFirst().division())
        .isSameAs(Objects.requireNonNull(root).division());
  }
}
