# CSV: dropped first rows, ids stored as components, and a valid file refused

**Found** by a model tester. The examples have dimension 3.

| Input | Symptom and cause | Fix |
|---|---|---|
| First row `1,0.5,NA,2.5` with `--id-column 1` | Dropped as a header: the column number counted as a name | A number implies no header |
| First row `1,2,,3` | Dropped: the empty field counted as an unnamed index | Refused as ambiguous |
| A first line of two spaces | Row ids shifted: a line of spaces was never a record | It is one with as many spaces as the first row |
| `700 0.5 -1.25 ` | The id became a component: empty fields between spaces were dropped before the check | Refused |
| `700.0,0.5,-1.25,` or `0.5,-1.25,700,` | The same: only a plain integer in the first column counted | Refused |
| `700,5,1,` | The same: the check needed a fraction | Refused without `--row-ids` or `--ids` |
| `id,x,y,z,` above `7,0,0.5,0.25,` | Refused: the check ignored the header | Read, as with `--id-column 1` and no header |

**Tests.** `InputErrorTest`. `PointReaderTest.leadingLineOfSpacesIsNoRow` asserted the third case's wrong result, and now has four spaces.

**Cost.** Valid files of these shapes need an option, or must lose their trailing delimiters. Selecting a column that is named by a positive
number may need `--header`.
