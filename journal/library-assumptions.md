# What the code assumes of its libraries and the kernel

Each assumption was compared with the source named beside it: the sources of Netty 4.2.21 (bytecode for `netty-handler`) and
JDK 25, and the Linux manual pages. There is no storage library: the WAL and the segments use `FileChannel` directly.

## Mismatches

| Assumption | Finding | Result |
|---|---|---|
| A sync at recovery makes everything that was replayed durable | After a failed `fsync`, ext4, XFS and Btrfs mark the unwritten pages clean (Rebello et al., "Can Applications Recover from fsync Failures?", abstract). The node stopped, but its next process could replay those pages and count them as durable. | Fixed: recovery syncs and evicts the newest WAL file before it reads it. `POSIX_FADV_DONTNEED` is only advice, so a kernel may still keep the pages. |
| `System.nanoTime` advances during any pause | `CLOCK_MONOTONIC` excludes system suspend (`clock_gettime(2)`). A resumed node can use a lease that has expired for the others. | A [limit](../docs/operations.md#deploying-on-several-machines). `CLOCK_BOOTTIME` would need a native call per read, and covers no hypervisor that freezes the guest's clocks. |
| A bad read of a segment shows as a checksum mismatch | An inaccessible mapped page causes an unspecified exception, possibly later (`MappedByteBuffer`). HotSpot throws `InternalError`, or aborts with `SIGBUS`. | A limit: no code catches it, so the node halts. Since the error can be delayed, it cannot be charged to one segment. |
| `TCP_USER_TIMEOUT` bounds only unacknowledged data | It also bounds the time at a zero window (`tcp(7)`). | Harmless, and now documented: a peer that reads nothing for 3 s with full buffers must reconnect. |

## Confirmed

| Area | Assumption | Source |
|---|---|---|
| Netty | `run(0)` blocks until I/O, a task or a scheduled task is ready; `runNow` never blocks; `canBlock` is added to Netty's own conditions | `ManualIoEventLoop` |
| Netty | A failed write with a void promise reaches `exceptionCaught` while the channel is registered | `VoidChannelPromise` |
| Netty | `bytesBeforeWritable` is 0 until the high-water mark is passed, and then counts from the low one. The send limit of 64 MiB is thus exceeded by at most 1 MiB and one frame. | `ChannelOutboundBuffer` |
| TLS | `SslContextBuilder` uses BoringSSL if it loads, and otherwise the JDK's engine | `SslContext.defaultProvider` |
| TLS | `OptionalSslHandler` removes itself for a plaintext peer, so a missing `SslHandler` identifies one | `OptionalSslHandler` |
| fsync | A new or renamed file needs a sync of its directory. WAL files, segments and exports are synced, renamed, and then their directory is synced; a new directory's parent is synced. | `fsync(2)` |
| fsync | Dirty pages survive `POSIX_FADV_DONTNEED`, so every eviction follows a sync. The last sync marker may stay cached. | `posix_fadvise(2)` |
| Mapping | An access after `Arena.close` throws instead of reading unmapped memory. A segment is unmapped before its file is deleted, and is never truncated or written again. | `Arena` |
| Locks | Closing any channel of a file can release the process's lock on it. A node opens `lock` once. | `FileLock` |
| Clock | `CLOCK_MONOTONIC` never goes back or jumps, but NTP changes its rate. Leases allow for a difference of rates. | `clock_gettime(2)` |
