# No backup succeeded in a bucket with Object Lock

**Found** by a tester (a model), with a mock of the documented rule. The first write failed with status 400.

**Cause.** A bucket with a default retention period requires a checksum on each upload. The SDK's own are off, because they need trailers that not every server has.

**Fix.** Each upload has `Content-MD5`.

**Cost.** One MD5 pass over the uploaded bytes. It was not run against AWS.

**Test.** `S3StoreTest.uploadHasTheChecksumThatObjectLockNeeds`.
