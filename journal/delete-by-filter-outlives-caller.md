# A delete by filter went on after its caller had closed the connection

**Found by** a tester (a model). 398,976 points remained at the close, and none 20 s later.

**Cause.** An orderly close looks like a half-close, after which the gateway still answers. Only a reset cancelled a request.

**Fix.** The end of the input abandons a delete by filter. Other writes end within one timeout under their token, so they still serve a caller that has half-closed.

**Cost.** A caller that half-closes after a delete by filter gets an error with its `deleted_count`.

**Test.** `HttpWriteOrderTest.deleteByFilterIsAbandonedOnceItsCallerHasClosedTheConnection`.
