package dev.coppice.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SimulationTest {
  private static final int MAX_SEED_COUNT = 100;

  /** Runs at least {@code minSeedCount} seeds, and more until they have reached each counter. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "RANDOM_FAULTS, 40, handoffs_finished snapshots_installed intents_resumed departures_followed",
    "POWER_CUTS, 8, files_torn disk_operations_interrupted fault_cluster_power_loss",
    "LATE_MESSAGES, 16, writes_deduplicated",
    "LATE_RETRY, 8, writes_deduplicated writes_abandoned",
    "ABANDONED_WRITE, 6, client_unknown_writes writes_stale",
    "DEPOSED_SHARD_LEADER, 8, insertions_fenced",
    "CLOCK_FAULTS, 16, fault_clock_jump fault_clock_rate fault_hidden_pause departures_followed",
    "CORRUPTION, 16, corrupt_logs_detected corrupt_segments",
    "BULK_IMPORT, 4, handoffs_finished",
    "NODE_REPLACEMENT, 4, drains_completed",
    "FAULT_AT_STEP, 40, handoffs_aborted handoffs_resumed stagings_discarded",
    "REQUESTS_AT_STEPS, 4, stalls_at_steps handoff_tail_changes",
    "MOVING_POINTS, 4, departures_followed handoffs_finished",
    "LOST_DEPARTURES, 2, departures_followed query_restarts",
    "DRIFTING_CLUSTERS, 2, subtrees_rebuilt",
    "REBUILD_FAULTS, 8, leaves_forwarded trees_promoted routes_confirmed handoffs_aborted",
    "REBUILD_QUERIES, 4, leaves_forwarded trees_promoted query_restarts",
    "OVERLAPPING_ORDERS, 4, handoffs_finished snapshots_installed",
    "SPLIT_BURST, 1, splits_with_slow_follower",
    "STALLED_COPY, 1, checkpoints",
    "STEADY_STATE, 4, client_exact_searches",
    "HOT_CELL, 1, client_exact_searches",
    "CACHE_FAULTS, 4, cache_reads cache_relayed_pulls cache_pulls_hedged handoffs_finished",
    "LAGGING_CACHES, 3, cache_reads cache_relayed_pulls scans_outdated",
    "CACHED_MOVING_POINTS, 2, cache_reads cache_drops departures_followed",
    "REPLACED_CACHES, 1, cache_drops query_restarts",
    "CUT_OFF_REPLICA, 8, client_requests_failed probed_reads index_reads",
    "LAGGING_REPLICAS, 4, client_exact_searches scans_outdated",
    "STALE_REPLICA, 4, fault_kill",
    "LOST_DISK, 8, fault_empty_disk fault_old_disk voters_demoted voters_promoted",
    "HIDDEN_ROLLBACK, 8, fault_old_disk client_requests_failed",
    "NEW_CELL, 16, new_cells_disturbed fault_empty_disk fault_old_disk cells_retired",
    "MISSED_CELL, 6, new_cells_disturbed",
    "FORGOTTEN_CELL, 6, new_cells_disturbed fault_old_disk",
    "RESTORED_DISKS, 24, repeated_disk_losses",
    "ABSENT_VOTER, 12, voters_demoted fault_empty_disk fault_old_disk",
    "INTACT_RESTARTS, 12, fault_kill fault_empty_disk",
    "ROLLBACK_WITHOUT_REBOOT, 8, restores_without_reboot returns_to_left_machine",
    "CHANGING_MACHINES, 6, restores_without_reboot returns_to_left_machine",
    "STOP_TICKETS, 2, stop_tickets_redeemed",
    "SINGLE_FAILURES, 8, fault_kill fault_pause",
    "CUT_LINKS, 8, client_acknowledged_writes",
    "FULL_DISK, 4, fault_full_disk",
    "INVALID_VALUES, 1, invalid_requests_refused",
    "CELL_OUTAGE, 8, outage_searches_exact outage_searches_partial outage_searches_failed"
        + " outage_writes_acknowledged outage_writes_refused",
    "LOST_CELL, 4, recovered_cells evictions faults_during_recovery",
    "LOST_SHARD, 1, recovered_shards",
    "LOST_NODES, 2, recoveries_with_data_at_risk recovered_directories",
    "LOST_ACTIVE_VOTER, 2, lossless_recoveries_of_both_kinds",
    "HALTED_GROUP, 4, recovered_cells recovered_shards",
    "DIRECTORY_OUTAGE, 8, outages_of_directory_alone",
  })
  void keepsPromisesAndRecovers(Scenario scenario, int minSeedCount, String expectedCounters) {
    var total = new Coverage();
    List<String> names = List.of(expectedCounters.split(" "));
    for (long seed = 0; seed < MAX_SEED_COUNT; seed++) {
      if (seed >= minSeedCount && names.stream().allMatch(name -> total.getCount(name) > 0)) {
        break;
      }
      total.addAll(runSeed(scenario, seed));
    }
    assertThat(names).allSatisfy(name -> assertThat(total.getCount(name)).as(name).isPositive());
  }

  @Test
  void seedDeterminesRun() {
    for (long seed = 0; seed < 8; seed++) {
      Scenario scenario = Scenario.chooseScenario(seed);
      assertThat(runSeed(scenario, seed)).isEqualTo(runSeed(scenario, seed));
    }
  }

  private static Coverage runSeed(Scenario scenario, long seed) {
    try {
      return Simulation.run(scenario, seed, _ -> {});
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError(
          "seed=%d of %s failed; docs/simulation.md shows how to replay it"
              .formatted(seed, scenario),
          e);
    }
  }
}
