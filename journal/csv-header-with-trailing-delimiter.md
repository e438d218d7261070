# CSV: a header with a trailing delimiter let an id become a component

**Found** by a model tester of [an earlier fix](csv-first-rows-and-empty-columns.md), which caused it. At dimension 3, `tile,x,y,` above
`700,0.5,-1.25,` stored `[700, 0.5, -1.25]`. The valid `# id,x,y,z,` above `7,0,0.5,0.25,` was refused.

**Cause.** Any header with a trailing delimiter turned `EmptyColumnCheck` off, although the empty column may be an unnamed component. A
commented header never did.

**Fix.** Only a header that also names the id column turns it off, commented or not.

**Tests.** `InputErrorTest`: `rejectsAPossibleIdBeforeAnEmptyColumn` and `headerOrOptionResolvesTrailingDelimiters`.

**Cost.** `x,y,z,` above rows whose first or last value is always an integer must lose its trailing delimiters, as the error says. So must a
commented header that ends in a tab or space, because comments are stripped.
