# `status` did not show why a collection refused writes

**Found** by a tester (a model), and listed as a known issue of 0.7.0. During an import by files, only the log of the directory's leader had the stage.

**Fix.** The status of a collection has the stage, as an added component that 0.7.0 skips. `coppice status` prints it below the problems, and the JSON has `import_stage`.
It is no problem of the health, since a running import would then change exit codes and alerts.

**Test.** `ImportTest.statusShowsTheStageOfARunningImport`.
