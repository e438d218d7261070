# Journal

Each file records one design decision or one bug: the problem, the options, and the reason for the choice. It describes the code of its time;
[docs/](../README.md#documentation) describes the current release, and [known issues](../docs/known-issues.md) lists what is still open.

**Removed** names a mechanism that the entry describes and that the current release no longer has. The rest of such an entry may still hold.

## Design decisions

### Routing and partitioning

- [The cover tree](cover-tree.md)
- [Routing geometry](routing-geometry.md) **Removed:** fan-out repair.
- [Routing among 60,000 clusters](routing-index.md)
- [Cells and routing time among many small clusters](routing-small-clusters.md)
- [Dropping the balls of deleted clusters](dropping-balls.md)
- [Rebuilding subtrees that span several cells](subtree-rebuild.md) **Removed:** subtree rebuilds.
- [Handoff](handoff.md)
- [Routing and coverage by cell](routing-by-cell.md)
- [Ranking centers in 16 bits, and empty balls](center-codes.md)
- [Distances to subspaces as routing predicates](subspace-predicate.md)
- [Rebuilding the whole tree while it serves](tree-rebuild.md)

### Collections

- [Collections in one cluster](collections.md)
- [Switching an alias without clocks](aliases.md)
- [A partition key as three more coordinates](partition-key.md)

### Scans and segments

- [Scan kernel and segment design](scan-kernel.md)
- [Proof that the scan filters are exact](scan-proof.md)
- [Cheaper queries on clustered data](cheap-queries.md)
- [Half-space bounds between parts](half-space-bounds.md)
- [Interleaved distances](interleaved-distances.md)
- [One part per cluster](one-part-per-cluster.md)
- [Byte codes for wide parts](wide-parts.md)
- [Small clusters, outliers and write buffers](small-clusters.md)
- [Lookup tables](lookup-table-kernel.md)
- [Loading chunks before hashing them](load-then-hash.md)
- [Shared passes on data where little prunes](shared-passes.md)
- [A section table in segment files](segment-sections.md)
- [One pass over a row, and one wait for many parts](row-checksums.md)
- [The cost of a hot cell on each of its copies](hot-scans.md)

### Queries

- [Confirming reads without a clock](read-confirmation.md)
- [What reads without clocks cost](cost-of-reads-without-clocks.md)
- [Measurements of 0.7.0](measurements-of-0.7.0.md)
- [A model of the confirmation of scans](quorum-read-model.md)
- [Departure windows without clocks](departure-cursors.md)
- [Departure horizon](departure-horizon.md) **Removed:** timed departure windows.
- [Batching in the query path](query-batching.md)
- [What a cheap query costs](query-cost.md)
- [Pruning the further cells of a query](pruned-cells.md)
- [Searches with a large k](large-k.md)
- [Query loops](query-loops.md)
- [Reporting that `k` has cut off a search](has-more.md)
- [Exact filtered search](filtered-search.md)
- [The coordinator's share of a cheap query](single-cell-queries.md)
- [Fewer probes per wide query](fewer-probes.md)
- [Why a node needs a minute of load](warm-up.md)

### Overload

- [Admission by credits](admission.md)
- [A saturated cell with 2,000 clients](overload.md)
- [Overload control by proportional feedback](overload-control.md)
- [Write backpressure](write-backpressure.md)
- [What clients' requests can make a node hold](request-memory.md)
- [Connections, hedges and retries in a large cluster](connections.md)
- [The memory of the payloads that searches return](search-payload-memory.md)
- [The tail latency and the failures of a hotspot](hot-tail-latency.md)

### Writes

- [The cost of a write in a burst](write-bursts.md)
- [Write tokens without clocks](write-tokens-without-clocks.md)
- [An HTTP write without a token is redirected](http-write-redirect.md)
- [A write that is delayed before a node reads it](delayed-plain-write.md) **Removed:** timing rules for late writes.
- [A fenced write has no effect](fenced-write-has-no-effect.md)
- [Watermarks without tombstones](watermarks-without-tombstones.md)
- [Payloads in the write path, and reads without a query vector](payloads.md)
- [The cost of a small write](write-ticks.md)
- [Writes into a hot cell](hot-writes.md)
- [Write relays, and a simulator that shows why they are needed](write-relays.md)
- [Pauses that ended in a wrong answer](pauses.md) **Removed:** pause detection.
- [Cheaper live writes](cheap-writes.md)
- [Queries beside a flood of writes](write-floods.md)
- [Retries after a session has expired](expired-sessions.md)
- [Import by files](import-by-files.md)

### Replication, restarts and repair

- [Raft core](raft-core.md) **Removed:** read leases.
- [Replication to many read replicas](replication-to-learners.md) **Removed:** read replicas.
- [A node fails at peak load](failover.md)
- [Slow and cold nodes](slow-nodes.md)
- [Restarting from a disk that may be old](restart-rule.md)
- [A proof of an intact disk that survives a reboot](stop-tickets.md)
- [Recovery of lost groups](recovery.md)
- [History ids](history-ids.md)
- [Identities of clusters and nodes](node-identity.md)
- [No file on a disk founds a cluster](founding-without-a-file.md)
- [The limits of the fault model](limits-of-the-fault-model.md)
- [A gate for rolling restarts](stop-gate.md)

### Rebalancing

- [One planner, and a map of facts](central-planner.md)
- [One allocator, and relief in one step](balancer.md)
- [Placement by locality](placement.md)
- [Striped voters](stripes.md)
- [Scaling out a hotspot](scale-out.md) **Removed:** read replicas.
- [Sizing and routing caches](cache-policy.md)
- [Read replicas by water-filling](water-filling.md) **Removed:** read replicas.
- [Caches outside Raft](caches.md)
- [Starting hundreds of caches](cache-start.md)

### Storage and runtime

- [Node storage](node-storage.md)
- [Telling a torn write from damage](write-ahead-log.md)
- [Erasure](erasure.md)
- [One codec derived from records](record-codec.md)
- [The owner thread does the I/O](event-loop.md)
- [The JIT compiler and the collector on a one-core node](jit-and-gc.md)
- [Modules and shared types](shared-types.md)
- [What the code assumes of its libraries and the kernel](library-assumptions.md)
- [0.6.0 is the oldest release that works with this one](oldest-supported-release.md)
- [The slow seconds of a hotspot](slow-seconds.md)
- [Why the splits of a hot cell have slow seconds](hot-cell-splits.md)
- [Backups](backups.md)
- [Dividing the large packages, and one meaning per term](package-structure.md)
- [Large nodes](large-nodes.md)

### Interfaces and commands

- [The HTTP gateway and the Python client](http-gateway.md)
- [Timeouts per call and asyncio in Python](python-async-client.md)
- [One health model](health-model.md)
- [Launcher, packaging and input files](command-line.md)
- [Bulk import](bulk-import.md)
- [Import and export](import-and-export.md)
- [Commands lose data only on request](tools-lose-no-data.md)
- [Counting the failures that callers see](failure-counts.md)
- [Estimating the cost of a query from a sample](estimate.md)

### Tests and measurements

- [The speed of 0.8.0 beside 0.7.0](speed-of-0.8.0.md)
- [Where the time goes on 1,000 nodes](where-the-time-goes.md)
- [Faults on 1,000 nodes](faults-on-1000-nodes.md)
- [CI ran its slowest tests last, and in sequence](ci-duration.md)
- [Baseline](baseline.md)
- [Independent audit of the guarantees](audit.md)
- [A promise check of backups and rebuilds](promise-check-of-backups-and-rebuilds.md)
- [Checking answers in a distributed benchmark](benchmark-oracle.md)
- [Fault tests of real processes](chaos.md)
- [Whole-system simulation](simulation.md)
- [Clock faults in the simulator, and the end of pause detection](clock-faults.md)
- [Testing the rolling upgrade from 0.6.0](rolling-upgrade-test.md)
- [What the first cluster runs showed](first-cluster-runs.md)
- [From 8 nodes to 1,000](scale.md)
- [A billion points on 134 machines](billion-points.md)
- [What the fixes of 0.6.0 cost](cost-of-0.6.0.md)
- [What became of the limits and leads of 0.5.0](known-bugs-of-0.5.0.md)
- [Weakened checks](weakened-checks.md)
- [A billion points on 134 machines](billion-points.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [Data that Coppice was not tuned on](holdout-data.md)

### Spin models

- [Intact disks](intact-disk.pml)
- [The sync position of three voters whose disks can be restored](sync-position.pml)

## Single bugs

### Clocks, pauses and read leases

- [A client's clock that fell back concealed a node's pause](clock-step-conceals-pause.md) **Removed:** pause detection.
- [A leader's fast clock ended a lease early](fast-leader-clock.md) **Removed:** read leases.
- [One future `Coppice-Time` disabled pause detection](future-send-time-disables-pause-detection.md) **Removed:** pause detection.
- [A gateway's hidden pause let a timed-out write undo a delete](hidden-pause-defeats-write-token.md) **Removed:** timing rules for late writes.
- [A hidden pause gave stale reads over plain HTTP](hidden-pause-stale-read.md) **Removed:** read leases.
- [A new Java client read from an expired lease](new-client-reads-expired-lease.md) **Removed:** read leases.
- [The pause detector missed a second hidden pause](second-hidden-pause-after-slew.md) **Removed:** pause detection.

### Elections, restarts and quorums

- [Two running voters each took the other for erased](both-voters-replaced-across-partition.md)
- [Demotions that make a group depend on two voters](cut-link-demotes-healthy-voter.md)
- [A demotion that could not commit blocked a healthy majority](demotion-that-cannot-commit.md)
- [A disk that was mounted over /dev/shm counted as tmpfs](disk-over-dev-shm-counts-as-tmpfs.md)
- [One slow disk cost an election several rounds](late-grant-discarded.md)
- [A later member of a group erased the commit position of an earlier one](later-member-erases-commit-position.md)
- [A live majority waited after a restart](live-majority-waits.md)
- [A log rewrite on a full disk demoted a current voter](log-rewrite-demotes-current-voter.md)
- [Round trips of half a second or more prevented a failover](long-round-trip-prevents-failover.md)
- [A memory snapshot restores the sync position together with the disk](memory-snapshot-restores-sync-position.md)
- [A new cluster waits if one node is emptied and all others restart at once (open)](new-cluster-waits-without-a-lease.md)
- [Without the directory, idle groups never demoted dead voters](no-demotion-without-directory.md)
- [Requests fail after a power loss of all nodes (open)](power-loss-on-nine-nodes.md)
- [A node that returned with its own disk stopped groups of two active voters](returned-disk-blocks-two-voter-groups.md)
- [A returned voter cannot restore a majority (open; `recover` now needs no flag)](returned-voter-cannot-restore-majority.md)
- [A write refused during a rolling restart](rolling-restart.md)
- [Slow syncs prevented elections](slow-sync-prevents-election.md)
- [An election among slow voters can take ten syncs (open)](slow-voters-split-the-vote.md)
- [A split vote delayed a failover beyond 1 s](split-vote-delays-failover.md)
- [Two restored disks of three lost acknowledged writes unnoticed](two-old-disks-lose-writes.md)
- [A cell forgot a write that its ID shard had seen it commit](cell-forgets-witnessed-commit.md)
- [A node that crashed soon after an orderly restart was demoted late](crash-after-an-orderly-restart.md)
- [An entry of another history stopped the node](foreign-entry-stops-node.md)
- [`init` creates a second cluster while the members are down](init-beside-absent-members.md)
- [One slow voter kept a restarted group from electing a leader](slow-voter-prevents-election.md)
- [The only link between two voters got a stop permit](stop-permit-and-cut-link.md)
- [Two nodes with stop permits became the majority of new cells](stop-permit-and-new-groups.md)
- [A voter that returned from a partition asked no witness](reconnected-voter-skips-witnesses.md)

### Export and purge

- [An export with a damaged end was restored under wrong ids](damaged-export-restores-wrong-ids.md)
- [Exports that ended early kept their cursors](ended-export-keeps-cursor.md)
- [One export as root blocked the exports of the directory's owner](export-lock-blocks-owner.md)
- [Exports and large upserts failed over a slow link](export-over-slow-link.md)
- [A long export to one file did not wait for cursors a second time](export-overload-timeout-not-reset.md)
- [`export FILE` replaced a symbolic link, and widened permissions](export-replaces-link-and-mode.md)
- [`export --resume` failed right after a killed export](export-resume-after-kill.md)
- [An export returned a write that `recover` then undid](export-returns-unfinished-write.md)
- [An export's wait for cursors used up its retries](export-wait-uses-up-retries.md)
- [An interrupted `export NAME.npy` destroyed both backups](interrupted-export-destroys-backup.md)
- [Overlapping exports from two containers destroyed the backup](overlapping-exports-corrupt-backup.md)
- [Removed vectors could outlive a purge](periodic-purge-gaps.md)
- [`purge` does not end while cells keep splitting](purge-waits-for-splits.md)
- [`export --resume` reported success for a stale or unrestorable backup](resume-reports-stale-backup.md)
- [An export failed if its consumer needed over 60 s for a batch](slow-export-consumer.md)
- [A split wrote a purged vector to the log again](split-rewrites-purged-vector.md)
- [A backup exited with 0, but could not be restored](backup-inherits-damage.md)
- [`export` replaced the export of another collection](export-replaces-other-collection.md)
- [`import` dropped a JSON key named `export_source`](export-source-key-dropped.md)
- [A restore changed the cluster, and then failed on a field](restore-fails-halfway.md)
- [A restore fell back to an older backup](restore-falls-back-to-older-backup.md)
- [A short S3 outage, or renewed credentials, failed a backup or a restore](s3-faults-fail-backup-commands.md)
- [`prune` could not delete the objects of another user](shared-target-cannot-be-pruned.md)
- [An archived backup blocked `list`, `restore` and its own deletion](archived-backup-blocks-restore.md)
- [An outage of an alias's former target stopped writes to its current one](former-target-outage-blocks-alias-writes.md)
- [A backup target that hung blocked purges and all other backups](hung-backup-target.md)
- [One unavailable group stopped the purge of all others](lost-cell-blocks-purge.md)
- [`backup verify` exhausted its heap after 20 incremental backups](many-layers-exhaust-verify.md)
- [A prune of 0.7.0 left a marker that counted as damage](old-prune-leaves-marker.md)
- [`prune` advised deleting an intact backup](prune-advises-deleting-intact-backup.md)
- [A dated retry applied to an alias's new target too](dated-retry-reaches-new-target.md)
- [The backups of a replaced cluster outlived an erasure](former-cluster-backup-is-never-pruned.md)
- [A concurrent backup kept an erased point](incremental-backup-defeats-erasure.md)
- [A backup failed beside a cell that was lost during a write](lost-cell-blocks-backup.md)
- [No backup succeeded in a bucket with Object Lock](object-lock-refuses-backups.md)
- [`purge` did not end while replicas kept moving](purge-never-ends-beside-moves.md)
- [`purge` and `status` were silent about vectors that remained](purge-succeeds-despite-remaining-vectors.md)
- [After a restore, an application's request to create its collection got 409](restore-changes-initial-fields.md)
- [A restore into an emptied collection got `CONFLICT` during a rebuild](restore-refused-during-rebuild.md)
- [A center of the routing tree was a copy of a deleted vector](tree-center-equals-a-vector.md)
- [A prune erased nothing in a bucket with versioning](versioned-bucket-keeps-pruned-objects.md)
- [An overdue purge made the status unreadable for 0.7.0](overdue-purge-breaks-old-status.md)
- [A prune erased the old versions of backups that it had not deleted](prune-erases-accidentally-deleted-backups.md)
- [A restore gave up just after a rebuild](restore-retries-end-before-rebuild.md)

### Full, slow and damaged disks

- [Added nodes did not relieve a cell whose majority was full](added-nodes-do-not-relieve-full-majority.md)
- [A damaged replica was taken for the only one](corrupt-segment-after-growth.md)
- [A sole voter halted when its corrupt segment was also deleted](deleted-corrupt-segment-halts-node.md)
- [A failed sync of a segment did not stop the node](failed-segment-sync.md)
- [On a full disk the log was never truncated](full-disk-stops-checkpoints.md)
- [A voter that could not write its log was never demoted](full-disk-voter.md)
- [Deletes were refused after upserts had filled the disks of a majority](full-disks-refuse-deletes.md)
- [Full disks on a majority stopped the reads of a group after its next election](full-disks-stop-searches.md)
- [A full follower used up its whole reserve](full-follower-exhausts-reserve.md)
- [A hung disk stopped all writes to the groups that its node led](hung-disk.md)
- [Two flipped bits lost an acknowledged delete](id-table-damage-loses-delete.md)
- [A new segment took the id of a missing one, and was deleted](missing-segment-id-reused.md)
- [One full disk made a cell refuse upserts](one-full-disk-refuses-upserts.md)
- [The reserve for a full disk was unusable](reserve-is-unusable.md)
- [The restart of a full follower stopped searches](restarted-full-follower-stops-searches.md)
- [Two flipped bits passed the scan's checksum](segment-damage-hides-point.md)
- [A cell whose majority had hung disks admitted a write](stalled-cell-write-not-refused.md)
- [A node with a stalled disk was never replaced](stalled-disk-never-repaired.md)
- [Repairs that could not commit delayed all others](stalled-majority-starves-repairs.md)
- [A leader with a full disk always chose another full voter as its successor](transfer-to-full-voter.md)
- [A leadership transfer stopped reads while most disks were stalled](transfer-to-stalled-majority.md)
- [The end of the log could be lost without an error](wal-tail-damage-counts-as-torn.md)
- [Two full-disk tests that depended on timing](two-full-disk-failures.md)

### Import

- [`import` refused Parquet files that use Brotli](brotli-parquet-refused.md)
- [`import --checkpoint` skipped rows that a recovery had lost](checkpoint-skips-lost-rows.md)
- [`import` dropped all but the first array of a `.npy` file](concatenated-npy-drops-rows.md)
- [Simultaneous imports without ids overwrote each other](concurrent-imports-overwrite.md)
- [An id was stored as a component if the last CSV column was empty](csv-empty-last-column-stores-id.md)
- [An empty line in a one-column CSV file shifted the row ids](csv-empty-line-shifts-row-ids.md)
- [CSV: dropped first rows, ids stored as components, and a valid file refused](csv-first-rows-and-empty-columns.md)
- [CSV: grouped digits in every value were read as fractions](csv-grouped-digits-in-every-value.md)
- [CSV: a header of decimal numbers is stored as a point](csv-header-of-decimal-numbers.md)
- [CSV: a header with a trailing delimiter let an id become a component](csv-header-with-trailing-delimiter.md)
- [A first CSV row of `NA,NA,NA` counted as a header](csv-missing-first-row-becomes-header.md)
- [`import` took unnamed row names for ids](csv-row-names-become-ids.md)
- [CSV rows with missing values or stray quotes were dropped or shifted](csv-rows-misread.md)
- [`import` never returned for a damaged Parquet page header](damaged-parquet-hangs-import.md)
- [`import` refused every file from fastparquet](fastparquet-files-refused.md)
- [`import` stored wrong values from HDF5 files with bitshuffle](hdf5-bitshuffle-misread.md)
- [`import` ignored HDF5 ids outside plain integer datasets](hdf5-ids-ignored.md)
- [`import` refused an appendable HDF5 dataset with over 131,060 chunks](hdf5-many-chunks-refused.md)
- [A restore right after `recover` failed](import-after-shard-rebuild.md)
- [An id conflict ended `import` with `OUTCOME_UNKNOWN` and "safe to run again"](import-conflict-reported-as-unknown.md)
- [`import` mishandled six kinds of unusual input](import-edge-cases.md)
- [`import` ignored the ids of some HDF5 and Parquet files](import-ignores-ids.md)
- [`import` succeeded although `recover --trust-disks` had lost its rows](import-misses-trusted-disks.md)
- [`import` failed if its plan exceeded one frame](import-plan-too-large.md)
- [A read error ended `import` with a stack trace](import-read-error-prints-trace.md)
- [`BulkImporter.finish` returned although rows were dropped](importer-finish-after-failure.md)
- [`BulkImporter` in a callback deadlocked the client](importer-in-callback-deadlocks.md)
- [After an interrupt, `BulkImporter.finish` returned without a sorted run](importer-interrupt-drops-rows.md)
- [`BulkImporter` reported applied ids as refused](importer-refused-ids-applied.md)
- [`import` ignored nested ids, misread grouped digits, and refused a valid TSV file](nested-id-and-grouped-digits.md)
- [A second `import` without ids replaced the points of the first](second-import-overwrites-first.md)
- [`import` accepted a truncated HDF5 file, and part of a damaged gzip file](truncated-input-accepted.md)
- [`import` refused unusual valid input](unusual-files-refused.md)
- [`import` gave wrong reasons for refusing valid files](unusual-storage-misreported.md)
- [`import` refused valid PyArrow files](valid-parquet-refused.md)
- [A gzip file with zero padding was refused](zero-padded-gzip-refused.md)
- [A CSV payload number with grouped digits was stored 1,000 times too small](csv-payload-digit-grouping.md)
- [`import` accepted a CSV row that lacked fields](csv-short-row-accepted.md)
- [Two common styles of CSV hid rows from filters](csv-style-hides-field.md)
- [`import` of a Delta table stored deleted rows](delta-table-revives-rows.md)
- [A glob skipped files whose names start with an underscore](glob-skips-underscore-files.md)
- [For JSON, a payload option that matched nothing was ignored](json-payload-key-in-no-row.md)
- [Without a UTF-8 locale, commands changed text](locale-changes-text.md)
- [`import` refused an export with a long payload key](long-key-refused-by-import.md)
- [`import` of 20,000 files crashed the JVM](many-files-crash-import.md)
- [`import` dropped a duration's unit, and invented a time zone](parquet-arrow-types-misread.md)
- [A null in a Parquet map was stored as another entry's number](parquet-map-null-misread.md)
- [`import` swapped the components of a second file](reordered-components-accepted.md)
- [The check of row numbers compared only raw vectors](row-id-check-ignores-stored-form.md)
- [A `KEY=VALUE` directory above a file made `import` refuse it](shared-directory-refuses-file.md)
- [`import` dropped a partition column that all its files shared](shared-partition-column-dropped.md)
- [`import` stored U+FFFD for bytes that are not UTF-8](text-is-not-utf8.md)
- [An import waited 160 s after its collection was deleted](import-waits-for-deleted-collection.md)
- [`import` took the text columns beside a CSV list for components](csv-list-beside-text-refused.md)
- [`import` refused DuckDB's JSON times and PostgreSQL's booleans](database-times-and-booleans-refused.md)
- [`import` refused an empty CSV or Parquet export](empty-export-refused.md)
- [`import` refused an HDF5 file with an opaque attribute](hdf5-opaque-attribute-refused.md)
- [The warning about an HDF5 file's distance ignored the collection's metric](hdf5-warning-ignores-metric.md)
- [An import with one of three nodes down put all rows in one cell](import-with-a-node-down.md)
- [`import` refused a Parquet column chunk of over 2 GiB](parquet-large-column-chunk.md)
- [`import` refused a Parquet list without a `LIST` annotation](parquet-repeated-field-refused.md)
- [`status` did not show why a collection refused writes](status-of-an-import.md)

### Java client

- [A client kept its own link congested](congested-client.md)
- [An `Error` on the Java client's I/O thread left a future unfinished](client-error-leaves-future.md)
- [A write with its own `WriteCaller` replaced a later one of its client](custom-caller-loses-write-order.md)
- [Java: a timeout on a derived future did not end the caller's wait (partly open)](derived-future-timeout.md)
- [Java: a divided write lost its outcome after a failed part](divided-write-loses-outcome.md)
- [Java: a divided write stopped at an overloaded part](divided-write-stops-at-overload.md)
- [Concurrent divided writes stalled the Java client](divided-writes-stall-client.md)
- [A Java upsert of 100,000 rows failed where 100,001 succeeded](undivided-large-write.md)
- [A batch of cheap and then expensive queries overloaded an idle cluster](batch-of-large-filters.md)
- [A write went on after a stage of its future was cancelled](cancelled-stage-keeps-writing.md)
- [A large Java upsert threw a plain error after it had stored rows](divided-write-hides-stored-rows.md)
- [A fixed client declared a field on another collection](fixed-client-uses-name.md)
- [Reconnecting clients prolonged an outage without end](reconnect-storm.md)
- [Java: a wrapped write replaced another client's later one](wrapped-future-renews-token.md)
- [An earlier `Async` write followed an alias, and a later one stayed](async-writes-across-switch.md)
- [A cold Java client's asynchronous writes were refused for 100 s](cold-client-lacks-tokens.md)
- [A retry kept `Async` writes in an alias's former target](retry-keeps-async-writes-in-former-target.md)

### Joining, addresses and draining

- [Concurrent drains left every group with one voter](concurrent-drains-leave-one-voter.md)
- [`drain` succeeded while a node that was down remained a voter](drain-ends-before-voter-removal.md)
- [`drain` never ended while another node was down](drain-hangs-while-another-node-is-down.md)
- [`drain` kept waiting after a cancel, and blamed groups of other nodes](drain-ignores-cancel.md)
- [`drain` reported success after the node had changed its address](drain-succeeds-after-address-change.md)
- [`drain` waited without end or explanation](drain-waits-without-cause.md)
- [Three empty seeds founded a second cluster](empty-seeds-found-second-cluster.md)
- [One seed of another cluster won the seed vote](foreign-seed-wins-vote.md)
- [An idle Java client lost a cluster whose addresses changed one by one](idle-client-loses-addresses.md)
- [No node could join once the cluster map exceeded 64 MiB](large-map-blocks-join.md)
- [The last seed cannot rejoin with a new disk (open)](last-seed-cannot-rejoin.md)
- [After one seed had moved, another could not rejoin with a new disk](moved-seed-blocks-disk-replacement.md)
- [An old copy of a sole voter rolled the cluster back](old-sole-voter-rolls-back-cluster.md)
- [An evicted node joined another cluster, and its HTTP API stayed with the first](rejoined-gateway-uses-old-cluster.md)
- [A rejoining node answered with status 500](rejoining-node-answers-500.md)
- [A repeated `drain` of a stopped node failed with "no node has address"](repeated-drain-finds-no-node.md)
- [A restored `init` marker founded a second cluster](restored-seed-founds-second-cluster.md) **Removed:** the `init` marker.
- [A returned seed never rejoined, and `recover` split the cluster](returned-seed-splits-cluster.md)
- [A name that was stale for 2 s kept the cluster unavailable](stale-name-pins-wrong-node.md)
- [One cut link blocked every creation of a collection](cut-link-blocks-new-groups.md)
- [A drain removed voters that the majority needed](drain-removes-needed-voter.md)
- [A new collection had one voter](new-collection-has-one-voter.md)
- [`drain` was silent about damaged files that keep points](drain-hides-damaged-files.md)

### Memory and descriptors

- [A returning node downloaded all its snapshots at once](catch-up-oom.md)
- [Departure records exhausted the heap](departure-log-heap.md)
- [Client connections used up the file descriptors](descriptor-limit-halt.md)
- [Idle scan buffers and pending WAL records filled a small heap](idle-scan-buffers-fill-heap.md)
- [One large delete exhausted the heap of every node](large-delete-exhausts-heap.md)
- [An admitted search batch exhausted a small heap](large-k-batch-exhausts-heap.md)
- [Open: the memory limits of a node add up to twice its heap](memory-limits-exceed-heap.md)
- [Query samples and copies of centers exhausted the heap](query-sample-heap.md)
- [Upserts to a cell with many read replicas halted its leader](read-replicas-halt-leader.md) **Removed:** read replicas.
- [Relayed and large writes exhausted the heap](relayed-writes-exhaust-heap.md)
- [Retried writes to a cell without a majority exhausted the heap](retried-writes-heap.md)
- [Short-lived clients exhausted the heap](session-table-oom.md)
- [Slow readers used up the direct memory](slow-readers-halt-node.md)
- [A returning node ran out of heap while it copied its replicas](snapshot-relay-heap.md)
- [A node with a small heap could not replay its own WAL](wal-tail-prevents-start.md)
- [The catalog grew until the cluster stopped](bounded-catalog.md)
- [Caches could exceed a container's memory limit](caches-exceed-container.md)
- [The first filter on a newly declared field ended the node](columns-of-new-fields-fill-heap.md)
- [Parquet files with large payloads exhausted the heap of `import` and `export`](parquet-payloads-exhaust-heap.md)
- [Concurrent gets ended a node](replies-of-gets-fill-heap.md)
- [Batches with one large filter ended a node during an outage](shared-filter-bound-per-search.md)
- [A slow filter made cheap filtered searches time out](slow-filter-fails-cheap-filters.md)
- [Large text inside Parquet lists, maps or structs exhausted the heap of `import`](parquet-nested-text-exhausts-heap.md)
- [`coppice query FILE --with-payload` ran out of heap](query-file-exhausts-heap.md)
- [The responses of two kinds of search exhausted the heap](search-responses-exhaust-heap.md)
- [Empty collections of a high dimension ended the nodes](wide-collections-exhaust-heap.md)

### Python client

- [Python: rows of a lost cell kept a batch's token from being renewed](lost-cell-blocks-token-renewal.md)
- [Python: any HTTP 200 counted as an acknowledgment](python-accepts-foreign-200.md)
- [Python: one URL of another cluster won the vote](python-foreign-seed-wins-vote.md)
- [A Python process that was forked during the first call hung](python-fork-during-import-hangs.md)
- [Python: threads of a forked process replaced each other's client ids](python-fork-threads-older-write-wins.md)
- [Python: an interrupt left the client blocked](python-interrupt-deadlocks-client.md)
- [An interrupted Python write undid a later delete](python-interrupted-write-overwrites.md)
- [Python: a large write still skipped the rows of healthy cells](python-large-write-skips-healthy-rows.md)
- [Python: one long call learned of no new nodes](python-long-call-learns-no-nodes.md)
- [The Python client never learned of added nodes](python-misses-added-nodes.md)
- [Python: an isolated node's partial results were accepted after a rolling restart](python-partial-after-rolling-restart.md)
- [Python: an isolated node returned empty partial results](python-partial-from-isolated-node.md)
- [Python: a paused node failed calls for 30 s after a rolling restart](python-paused-node-after-restarts.md)
- [Python: one paused node failed requests](python-paused-nodes.md)
- [Python: a process with its dead ancestor's pid lost acknowledged writes](python-pid-reuse-drops-writes.md)
- [Python: a partial result was accepted although a second node had returned](python-probes-one-returned-node.md)
- [Python: a refused id had been overwritten by the same call](python-repeated-id-refused.md)
- [The streams of one Python write starved each other](python-streams-starve.md)
- [Python: calls failed once the main thread had returned](python-thread-after-main-exit.md)
- [Python: writes of threads took a multiple of `timeout_s`](python-threads-exceed-timeout.md)
- [Python: a write to a lost cell blocked the client's other writes](python-write-blocks-healthy-cells.md)
- [Python: a write gave up although its batch made progress](python-write-ignores-progress.md)
- [Python: writes failed with `STALE_WRITE_TOKEN` on healthy groups](python-write-token-livelock.md)
- [Python 3.14: an interrupt left a lock of the client held](python314-interrupt-deadlocks-client.md)
- [A Python call with a short timeout never left a paused node](call-timeout-disables-probes.md)
- [A node that was cut off held requests until they failed](cut-off-node-holds-requests.md)
- [Python: an asynchronous write that timed out before its start listed no ids](python-async-timeout-lists-no-ids.md)
- [Python stored durations without their unit, and maps as lists](python-changes-durations-and-maps.md)
- [Python: one oversized payload update refused 40,000 valid ones](python-invalid-row-refuses-others.md)
- [Python: paging a matrix search restarted the rows that had ended](python-matrix-paging-restarts-rows.md)
- [Python: a matrix search with payloads was too large for any heap](python-matrix-search-too-large.md)
- [Python: rows of a matrix search got the profiles of other rows](python-profile-rows-misaligned.md)
- [The Python client rounded payload numbers](python-rounds-payload-digits.md)
- [A Python call through an alias wrote into a collection for which the alias never stood](python-call-enters-recreated-collection.md)
- [A Python call changed two collections after a lost first response](python-call-reaches-two-collections.md)
- [A Python delete by filter deleted in both targets of an alias](python-delete-by-filter-reaches-two-collections.md)
- [A Python handle divided a call between two collections after its name became an alias](python-handle-misses-new-alias.md)
- [A Python retry got 400 after a switch to another dimension](python-retry-fails-after-switch.md)
- [A node that was cut off held the requests of its first seconds](cut-off-node-holds-first-requests.md)
- [A Python call by a collection's own name stored rows in two collections](python-direct-call-enters-recreated-collection.md)
- [A Python delete by filter failed if its response was lost and its alias switched](python-filtered-delete-after-lost-response.md)
- [One Python get read two collections](python-get-reads-two-collections.md)
- [An idle Python client lost its cluster when the nodes were replaced](python-idle-client-loses-cluster.md)
- [An interrupt in `Thread.start` could hang later Python calls](python-interrupt-in-thread-start.md)
- [A partial result in Python waited twice for a lost cell](python-partial-result-waits-twice.md)

### Rebalancing and hotspots

- [A hot cell made its clients refuse queries to other nodes](hot-cell-sheds-other-queries.md)
- [A sudden large hotspot fails requests to its cells (open)](hotspot-fails-requests.md)
- [An oversized cell of one-hot vectors did not split](one-hot-cell-does-not-split.md)
- [The planner gave one cell 529 replicas](planner-orders-too-many-replicas.md) **Removed:** read replicas.
- [Planning a drop of balls threw if the cell's only leaf was the root](root-counts-as-unused-ball.md)
- [An exception in advisory work halted each directory leader in turn](advisory-work-halts-nodes.md)
- [Caches grew until the memory was full](caches-feed-overload.md)
- [7,000 leader transfers after an import](leader-transfers-after-import.md)
- [Changes of cache sets cost the directory its leader](map-changes-flood-directory.md)
- [Three waits for a lost group that remain](lost-groups-that-block-changes.md)
- [A rebuild spread an outage to searches of healthy cells](rebuild-spreads-an-outage.md)

### `recover` and eviction

- [`recover` resumed groups after it had printed a rebuild](changed-plan-not-printed.md)
- [A pause of the coordinator counted as the absence of other nodes](coordinator-pause-counts-as-absence.md)
- [A rebuilt shard applied a delayed duplicate](delayed-write-after-shard-rebuild.md)
- [A deposed directory leader renewed an evicted node's membership lease](deposed-leader-renews-membership-lease.md)
- [A rebuild of two histories dropped points that present replicas held](diverged-rebuild-drops-points.md)
- [Diverged writes were not kept if nodes had joined behind the partition](diverged-writes-not-kept-after-growth.md)
- [Evicted nodes that started first acknowledged writes](evicted-nodes-acknowledge-lost-writes.md)
- [Another node at a voter's address ended the wait for that voter](evicted-voter-answered-for-absent-one.md)
- [A halted ID shard was rebuilt without consent](halted-shard-rebuilt-without-consent.md)
- [`recover` evicted a moved node whose lease was still valid](moved-node-evicted-with-valid-lease.md)
- [An old copy from after `recover` or drains split the cluster](old-sole-voter-after-recover-or-drains.md)
- [A node that was paused during its eviction renewed its membership lease](paused-node-renewed-expired-lease.md)
- [A group with many random terms counted as rebuilt](random-terms-look-like-a-rebuild.md)
- [A rebuilt cell served a point that had moved away](rebuilt-cell-serves-superseded-row.md)
- [`recover` failed while another cluster had a lost node's address](recover-blocked-by-other-cluster.md)
- [`recover` deleted an ID shard's survivors before their replacement was full](recover-deletes-shard-survivors-early.md)
- [`recover` demanded `--trust-disks` for an intact majority](recover-demands-trust-in-intact-disks.md)
- [`recover` left out the end of a cell's log](recover-drops-cell-log-tail.md)
- [`recover` undid a write that a read had returned](recover-drops-committed-intent.md)
- [Old voters acknowledged writes after `recover` during a partition](recover-during-partition.md)
- [`recover` made an available cell drop its frozen points](recover-empties-frozen-donor.md)
- [`recover` evicted nodes that returned during its survey](recover-erases-returning-nodes.md)
- [`recover` evicted nodes that returned while it resumed groups](recover-evicts-after-resume.md)
- [`recover` evicted healthy nodes that its plan did not name](recover-exceeded-its-plan.md)
- [`recover` failed if a successor advertised another name](recover-failed-with-renamed-successor.md)
- [`recover` failed if an absent node was just starting](recover-fails-on-starting-node.md)
- [`recover` waited for a group that could never commit](recover-ignores-uncommitted-configuration.md)
- [`recover` did not evict nodes that no survivor knew](recover-misses-unknown-nodes.md)
- [`recover --yes` let evicted nodes start a second history](recover-resumes-evicted-nodes.md)
- [`recover` without flags brought deleted points back](recover-revives-deletes-after-ball-drop.md)
- [`recover` skipped a row whose id was damaged](recover-skips-damaged-row.md)
- [A repeated `recover` copied ID shards that were not yet full](repeated-recover-copies-half-filled-shards.md)
- [Restarts extended a rebuilt ID shard's refusal of writes](restart-extends-read-only-period.md)
- [A rolled-back shard acknowledged insertions that its cell ignored](rolled-back-shard-drops-new-writes.md)
- [A second `recover` preferred a replica from before the first](second-recover-prefers-old-replica.md)
- [`recover` preferred a stale ID shard to a current cell](stale-shard-overrides-current-cell.md)
- [`recover` chose the shorter of two logs](survivor-chosen-by-applied-index.md)
- [`recover --trust-disks` skipped a lossless rebuild](trust-disks-skips-lossless-rebuild.md)
- [A returning node exited after `recover --trust-disks` on restored disks](trusted-disks-repeat-term.md)
- [Verifying large files can outlast the membership lease (open)](verification-outlasts-membership-lease.md)
- [Crashes during the switch of a history could lose later writes](crashes-during-history-switch.md)
- [Query loops answered before the eviction check](query-loops-skip-eviction-check.md)
- [`recover` called the loss of a collection lossless](recover-drops-collection-without-warning.md)
- [`recover --yes` executed a plan that nobody had seen, and evicted running nodes](recover-executes-unseen-plan.md)
- [`recover` silently kept a write that was never committed](recover-keeps-uncommitted-write.md)
- [`recover` published the rows of an aborted import](recover-publishes-aborted-import.md)
- [A rebuilt directory gave a lost collection's id to a new one](recover-reuses-collection-id.md)
- [`recover` restored points whose delete a present replica had applied](recover-revives-deletes-outside-a-region.md)
- [`recover` skipped the open intents of a shard with 1,000 membership changes](recover-skips-intents-after-membership-changes.md)
- [The repair of a cell made retries to intact ID shards unknown](repair-of-a-cell-fails-retries.md)
- [The plan that ends an open history switch reported no risk](open-switch-plan-hides-data-loss.md)
- [`recover` revived a deleted point without listing it](revived-point-is-not-listed.md)
- [A node with other credentials at a lost node's address blocked `recover`](recover-blocked-by-foreign-tls-node.md)
- [`recover --yes` did not explain the refusal of a 0.7.0 coordinator](recover-error-of-outdated-coordinator.md)

### Searches

- [One search froze nodes while points moved](departure-stall.md)
- [Overloads of far queries miss 50 ms (open)](far-query-overload-latency.md)
- [Searches of healthy cells failed at their client](healthy-search-fails-after-split.md)
- [An isolated node delayed searches until their timeout](isolated-coordinator-delays-searches.md)
- [Isolated read replicas failed searches](isolated-read-replicas.md) **Removed:** read replicas.
- [Searches of a lost cell kept the rest of an HTTP batch from starting](lost-cell-starves-batch.md)
- [A request that needs both sides of a partition fails (open)](partition-between-healthy-groups.md)
- [A query of over 2,048 cells made nodes refuse its own next round](query-refuses-own-round.md)
- [A search waited longer than 3 s for an unavailable cell](query-waits-beyond-limit.md)
- [A search by id ignored its timeout](search-by-id-ignores-timeout.md)
- [A search by id returned its point for another vector](search-by-id-invents-neighbor.md)
- [A search by id omitted its point during an overwrite](search-by-id-omits-overwritten-point.md)
- [A search by id omitted its own point](search-by-id-omits-point.md)
- [Searches never reached the only node that reached all their cells](search-ignores-bridging-node.md)
- [A search showed an unacknowledged point, and a later search did not](unacknowledged-write-reverts.md)
- [A failed pass left unconfirmed neighbors in the result](failed-pass-keeps-neighbors.md)
- [Counts with a long list failed, and reported a lost majority](large-filter-per-shard.md)
- [The last voter of a lost cell repeated each search until its timeout](last-voter-repeats-search.md)
- [A few filtered searches stopped a whole cluster](slow-filter-blocks-node.md)
- [A search waited for its whole timeout when no node answered](silent-cluster-holds-search.md)

### Snapshots

- [A node that needed over 8 s to sync a segment never finished its snapshot](slow-disk-restarts-snapshot.md)
- [Behind a slow link, snapshot downloads restarted from zero](slow-link-restarts-snapshots.md)
- [One slow receiver held all snapshot sessions](slow-receiver-holds-snapshot-sessions.md)
- [A returning node copied a cell in an endless loop under steady writes](snapshot-loop-under-writes.md)

### Status and diagnostics

- [`recover`, `drain` and `status` asked a node that was cut off](admin-asks-isolated-node.md)
- [The dashboard showed old or wrong figures as current](dashboard-misleads.md)
- [A fatal error left no stack trace](fatal-error-trace-lost.md)
- [`query` exited with 0 after losing its output](query-ignores-output-errors.md)
- [`/readyz` briefly returned 503 on healthy nodes during splits](readiness-fails-during-split.md)
- [`/readyz` was 200 while the groups still lacked the node](readyz-before-groups-have-three-voters.md)
- [`status` described a running, restored node as down or unreachable](restored-node-reported-as-down.md)
- [A returned node was ready while the map listed it as replaced](returned-node-ready-while-replaced.md)
- [`status` was healthy during an unfinished recovery](status-healthy-during-unfinished-recovery.md)
- [A waiting group named a running node instead of the lost one](wait-names-running-node.md)

### Tests and simulator

- [A scripted node ignored relayed writes](scripted-node-ignored-relays.md)
- [A test assumed the order in which connections become idle](idle-connection-order.md)
- [`chaos` copied a node's disk before the node had stopped](snapshot-before-the-pause.md)
- [`chaos` went on while a cell lacked a voter](chaos-overlooks-demoted-voter.md)
- [The mutation `restarted-seed-needs-no-proof` survived the simulator](restarted-seed-mutation-survived.md)
- [The rolling restart test failed on a busy machine](rolling-change-outlasts-load.md)
- [Two seeds failed through the simulator's own mistakes](simulator-misjudges-two-seeds.md)
- [The simulator and chaos trusted disks, which hid waits](trusted-disks-hid-waits.md)
- [The test of a small overload depended on its placement](small-overload-test.md)

### Upgrades

- [An empty node of 0.5.0 made `recover` demand `--trust-disks`](empty-old-node-blocks-resume.md) **Removed:** support for nodes and clients of 0.5.0.
- [Open: sessions inherited from 0.5.0 make an ID shard refuse all writes](inherited-sessions-block-writes.md)
- [A node that had missed the end of an upgrade ignored write tokens](lagging-node-ignores-write-token.md) **Removed:** support for nodes and clients of 0.5.0.
- [A shard that is rebuilt during an upgrade refuses Python clients](mixed-rebuild-refuses-python-client.md) **Removed:** support for nodes and clients of 0.5.0.
- [The `recover` command of 0.5.0 resumed groups that its plan said it waited for](old-recover-resumes-without-warning.md) **Removed:** support for nodes and clients of 0.5.0.
- [Open: a paused member at a removed node's address blocks Java clients of 0.5.0](paused-successor-blocks-old-client.md) **Removed:** support for nodes and clients of 0.5.0.
- [Python: with nodes of 0.5.0, a delayed write undid its own client's later one](python-late-write-on-release-nodes.md) **Removed:** support for nodes and clients of 0.5.0.
- [`recover` could pick a coordinator of 0.5.0](recover-picks-old-coordinator.md) **Removed:** support for nodes and clients of 0.5.0.
- [A removed node of 0.5.0 lowered the feature level](removed-node-lowers-feature-level.md) **Removed:** support for nodes and clients of 0.5.0.
- [A removed node of 0.5.0 applied a late write before it exited](removed-old-node-ignores-write-token.md) **Removed:** support for nodes and clients of 0.5.0.
- [A stale map enabled feature level 3 beside a node of 0.5.0](stale-map-enables-fences.md) **Removed:** support for nodes and clients of 0.5.0.
- [`status` did not show which node an upgrade waited for](status-omits-unfinished-upgrade.md)
- [After an upgrade, `recover` trusted a shard that 0.5.0 had left half filled](upgraded-recover-trusts-half-filled-shard.md)
- [Damage to a segment of 0.1.0 was served](upgraded-segment-damage-is-served.md)
- [`recover` chose a node of 0.7.0 as its coordinator](recover-chooses-old-coordinator.md)
- [Nodes and Java clients of 0.6.0 are refused](release-060-is-refused.md)
- [Restores failed during an upgrade](restore-fails-during-upgrade.md)

### Writes

- [Writes to a lost cell or to one id delayed their client's other writes](blocked-writes-fill-window.md)
- [A deposed cell leader held a probe, so writes were refused](deposed-leader-holds-probe.md)
- [Open: a direct `PUT` with a stale token is unknown instead of refused](direct-put-with-stale-token-is-unknown.md) **Removed:** the detection of a repeated `PUT`.
- [A duplicate after two minutes undid a later write](expired-retry-overwrites.md) **Removed:** timing rules for late writes.
- [A frozen handoff failed writes to healthy cells](frozen-handoff-blocks-healthy-cells.md)
- [The first write to a leaf of a stuck handoff was admitted](frozen-leaf-write-not-refused.md)
- [Invalid client ids collided](invalid-client-id-drops-write.md)
- [The intents of a lost cell stopped writes to healthy cells](lost-cell-intents-block-writes.md)
- [Writes to a healthy cell fail while the id's shard is lost (open)](lost-id-shard.md)
- [Large plain writes of new ids were refused as written again](new-ids-refused-as-stale.md)
- [Batches with common ids waited for each other until a timer ended](overlapping-batches-deadlock.md)
- [Writes above a cell's capacity ended with an unknown outcome (partly fixed)](overloaded-writes-end-unknown.md)
- [Pipelined writes undid a later write, although their caller had closed the connection](pipelined-writes-miss-gap.md) **Removed:** timing rules for late writes.
- [Pipelined writes were refused because of their own predecessors](pipelined-writes-refuse-each-other.md) **Removed:** timing rules for late writes.
- [Behind a proxy, stored ids were reported as refused](proxy-retry-reports-stored-id-as-refused.md) **Removed:** the detection of a repeated `PUT`.
- [The refused ids of an outage blocked writes after it](refused-ids-block-writes.md)
- [Refused writes to healthy cells](refused-writes.md)
- [A cut link failed writes if the relay was far from the leader](relay-needs-near-node.md)
- [A reused sequence was taken for a retry](reused-sequence-drops-write.md)
- [A write over a slow link never succeeded while another client updated its id](slow-writer-starves.md)
- [The second request of a stalled TLS record undid a later delete](stalled-tls-record-with-two-requests.md) **Removed:** timing rules for late writes.
- [A timed-out write replaced a later one](timed-out-write-overtakes-later-write.md) **Removed:** timing rules for late writes.
- [Writers with tokens starved a writer without one](tokenless-writer-starves.md) **Removed:** timing rules for late writes.
- [A write that got 413 was partly stored](too-large-write-is-stored.md)
- [A write just after a cell's outage began was admitted](unknown-instead-of-refused.md)
- [An unknown write undid another client's delete](unknown-write-overwrites.md)
- [A write that started after a lost majority ended as unknown](write-after-lost-majority-is-unknown.md)
- [A large write stopped at its first failed batch](write-stops-at-lost-cell.md)
- [A write 30 s into a cell's outage was admitted](write-to-waiting-cell-not-refused.md)
- [An alias switch failed a delete by filter halfway](alias-switch-fails-delete-by-filter.md)
- [A delayed write changed the next target of an alias](delayed-write-follows-alias.md)
- [A delete by filter went on after its caller had closed the connection](delete-by-filter-outlives-caller.md)
- [An alias switch failed pipelined writes that share ids](fence-fails-pipelined-writes.md)
- [One update or delete of large points failed on an idle cluster](large-update-overloads-cluster.md)
- [A late or refused change of the catalog applied](late-catalog-changes.md)
- [A missing value as a bound widened a delete](missing-bound-widens-delete.md)
- [A write got 500 beside the deletion of a collection](token-resolved-on-wrong-thread.md)
- [A retry without a date applied twice](undated-retry-applies-twice.md)
- [One write stored rows in two collections](write-reaches-two-collections.md)
- [A request with one wrong type got 400, and stored the other rows](wrong-type-is-partly-stored.md)
- [An acknowledged write through an alias did not reach its target](dual-write-through-alias-is-dropped.md)
- [The p99 at the start of an overload reached its limit](overload-onset.md)
- [The retry of a stored write got 400 after a switch to another dimension](retry-after-switch-gets-invalid-argument.md)
- [An unreadable object failed every later backup](unreadable-base-blocks-create.md)
- [A split waited for caches that had not been told to start](staged-notice.md)
- [Empty collections exhausted the memory budget](empty-collections-exhaust-budget.md)
- [Slow scrolls made the gets of other collections fail](slow-scrolls-block-gets.md)
- [Concurrent small gets were refused for memory](small-gets-refused-for-memory.md)
- [What the fixes of 0.8.0 cost](cost-of-the-0.8.0-fixes.md)
- [A directory outage made some nodes refuse requests for points](directory-outage-refuses-point-requests.md)
- [The last redirect of a contended write could miss its turn](last-redirect-misses-its-turn.md)
- [An abandoned change of a name voided a later one](abandoned-change-voids-later-one.md)
- [A batch of searches with payloads timed out on an idle node](dropped-replies.md)
- [A rebuilt ID shard lost the rows of a committed import](rebuilt-shard-loses-imported-rows.md)
- [Python's retry repeated the first change of a name](retried-first-change.md)
- [A founder that may grow, reboot and be restored; see old-sole-voter-rolls-back-cluster.md.](sole-voter.pml)
- [Replacing a token failed requests](token-replacement-fails-requests.md)
- [An undated retry through an alias applied in its new target too](undated-retry-follows-alias.md)
- [Returned nodes stayed fenced after an aborted history switch](aborted-switch-fences-returned-nodes.md)
- [A flood of batches completed almost none](batch-flood-completes-nothing.md)
- [One unreachable node failed a Java client's counts](cut-client-link-fails-counts.md)
- [A Java `WriteIdentity` with `dated-` applied twice](dated-java-identity-applies-twice.md)
- [Errors blamed a lost majority without evidence](errors-blame-a-lost-majority.md)
- [A Python retry applied twice after `recover`](initial-token-named-as-first.md)
- [Refused writes were reported as unknown](late-replies-were-ignored.md)
- [A rebuilt ID shard refused writes for two minutes](rebuilt-shard-refuses-writes.md)
- [A refused `cluster start --nodes 2` left the single node stopped](refused-growth-stops-single-node.md)
- [A response from a diverged follower stopped the leader's node](response-beyond-the-log.md)
- [A retry entered a collection that had taken an alias's name](retry-enters-collection-that-replaces-alias.md)
- [`status` missed a group whose demotion could not commit](status-misses-blocked-demotion.md)
- [An `Async` write with a `WriteIdentity` follows an alias past a later write](async-identity-write-follows-alias.md)
- [A retry applied twice if its client had cached the alias's name as a collection's](retry-through-stale-name-applies-twice.md)
- [The importer can apply a batch twice across a repair (open)](importer-repeats-batch-after-repair.md)
