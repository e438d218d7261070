# An alias switch failed a delete by filter halfway

**Found by** a tester (a model). Of 200,000 points, 2,048 were deleted, even by the collection's own name.

**Cause.** Every page had the first route version, and a call with an effect may not be routed again.

**Fix.** A delete that has removed a point began before the fence, so it starts over in the same collection without a route version.

**Cost.** It lists the remaining points again.

**Test.** `WholeCallTest`.
