# A backup target that hung blocked purges and all other backups

**Found by** a tester (a model), who froze the target's volume during an upload and killed the command. After 150 s `purge` still waited, and a backup to a healthy target had uploaded nothing.

**Cause.** A node released an abandoned upload's snapshot and slot only after its current step, and that step was inside a system call that never returned.

**Options.** An interrupt does not end such a call. Releasing the snapshot from the owner thread is unsafe, because the step reads it again once the call returns, and it leaves the lane's thread blocked.

**Fix.** `CancellableOpener` runs the calls of each store on a thread of its own. The step waits for that thread, and fails once the upload is abandoned or the node stops.
A node refuses a target with eight such blocked calls, which bounds the threads and chunks that are left behind.

**Result.** The same script passes: the purge ends, no file has the point, and the other backup completes in 30 s.

**Cost.** One thread per running upload, and one handover per object of 2 MiB; not measured. While its command still runs, a hung upload keeps its slot, and purges wait for it, as documented.

**Test.** `CancellableOpenerTest`, which times out if the wait ignores the cancellation.
