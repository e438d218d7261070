# A new segment took the id of a missing one, and was deleted

Found by a model tester of 0.5.0. A node started without its newest segment file and with slow syncs. It later deleted a new file of
another, healthy replica, which the next restart then emptied.

**Cause.** New file ids followed the highest existing file. The missing id was released for deletion once the emptied replica's checkpoint
was durable, and by then a flush had reused it.

**Fix.** Every id that a checkpoint names is reserved, whether or not its file exists. It has no cost.

**Related, found by reading.** A damaged replica also released the intact files that it shared with another after a split, so that those could be
deleted while in use. The start now takes those releases back.

**Tests.** `SegmentRetentionTest`.
