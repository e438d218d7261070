# The dashboard showed old or wrong figures as current

- **Found by:** A model tester of 0.5.0.
- **Symptom:** Without the directory, the charts stayed at their last values. Open details never changed. Half of the latency peaks were
  missing, and a new directory leader charted one sample of zeros.
- **Cause:** The page did not treat an empty history as stale, and wrote details only on input. The history kept one evaluation of every
  five, including those before the nodes had reported.
- **Fix:** The charts are dimmed and labelled while no figures arrive, and details follow each poll. `SampleHistory` keeps each interval's
  means and maxima, and a new leader has no sample until all live nodes have reported. A p99 without queries is unknown, and samples of
  another cluster are dropped. **Still open:** a failed search counts once for each node that its client tried, and a new leader lacks the
  earlier history.
- **Test:** `test_marks_charts_and_updates_details_when_the_directory_is_lost`, `SampleHistoryTest` and
  `StatusBuilderTest.newLeaderHasNoSampleBeforeTheNodesHaveReported`, which fail without the fixes.
- **Cost:** None.
