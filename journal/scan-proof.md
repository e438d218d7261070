# Proof that the scan filters are exact

The filters are numbered as in [Segments and the scan kernel](../docs/scan-kernel.md).

Let `d <= 4096` be the dimension, `u = 2^-24`, `q` the query and `r^2` the radius of the scan. Take any row `x` whose
defined distance is at most `r^2`. The claim is that `x` passes filters 1 to 5. The radius only shrinks, so this also holds
for a test made earlier. A float32 sum of `n` products, in any order, is off by at most `1.001 n u` times the sum of their
magnitudes, plus `n 2^-150` from underflow.

**Float64.** The defined distance neither overflows nor underflows, and it and every float64 sum below have a relative
error under `2^-40`. Radii are enlarged, and subtracted terms reduced, by a factor of `2^-30`, which covers that.

**Filter 5.** The float32 squared distance `f` differs from the real one by a factor of at most `1 + 1.001 (d + 2) u`,
plus `d 2^-150`. It is infinite only if that bound reaches the largest float. With `e = 2 (d + 4) u`,
`min(f, MAX) (1 - e) - d 2^-149` is therefore a lower bound. Filter 5 compares `f` with `r^2 (1 + e) + d 2^-149` rounded to
float32, and rounding is monotonic.

**Filter 1: the ball.** Let `D` be the real squared distance from `q` to the centroid `c` of the part of `x`, and `f` its
estimate. The kernel computes `l = max(0, min(f, 2^126) (1 - e - 2^-20) - 2^-126)` in float32. The factor, the product and the difference
are rounded once each, and `2^-126 > d 2^-149`, so `l <= D (1 - 12 u)`. The rounded root of `l` is then at most `sqrt(D)`. The part's
radius `R` is rounded up, to infinity if need be, and `|q - x| >= sqrt(D) - R`.

**Filter 1: the half-space.** Let `p` be the centroid of any other part, `L = |p - c|`, and `P = |q - p|^2`. The function

    g(y) = |y - p|^2 - |y - c|^2 = L^2 - 2 (y - c).(p - c)

is linear, with a gradient of length `2 L`, and `g(q) = P - D`. If `S <= g(x)` for every row of the part, and `0 < W <= 1 / (2 L)`,

    |q - x| >= (g(x) - g(q)) / (2 L) >= (D - P + S) W      wherever the last term is positive.

This holds for every `p`, so taking the nearest pivot affects only speed.

- *Building `S`.* The build rounds `x - c` and `p - c` to float32, which adds no underflow error, and takes the largest of their float32 products, `m`.
  Each is off by at most `1.001 (d + 2) u R L + d 2^-150`. So `S = L^2 (1 - 2^-30) - 2 (m + e R L + 2^-126)` qualifies; the factor and the
  unused half of `e` cover the float64 rounding. `W` is `(1 - 2^-30) / (2 L)`. Both are rounded toward negative infinity to
  the high 16 bits of a float32.
- *Range.* Unless `2^-50 <= L <= 2^50` and `R <= 2^50`, the pair gets `S = -infinity` and `W = 1`. Otherwise no product overflows,
  `|S| < 2^103`, and `W` is a normal number. So `W` is never 0, and no NaN can arise.
- *The query.* `U = (f_p + d 2^-149) (1 + e) (1 + 2^-20) + 2^-126`, rounded to float32, is at least `P (1 + 14 u)`, or infinite.
  The difference `l - U` can cancel, but its rounding error is at most `u max(l, U)`, which those margins cover. So the computed
  difference is at most `D - P`. It is also at most `2^126`, so adding `S` cannot overflow upward. That addition keeps the sign.

**Filter 1: the empty ball.** If rows of the part lie beyond `p`, the table may hold a radius `M <= |x - p|` instead, and then `|q - x| >= M - sqrt(P)`.
Since `|x - p|^2 = L^2 - 2 ((x - c).(p - c) - |x - c|^2 / 2)`, the build takes the float32 maximum `n` of the inner difference, and
`M^2 = L^2 (1 - 2^-30) - 2 (n + e R L + e R^2 + 2^-125)`. The unused halves of both terms in `e` cover the rounding of that difference. `M` is rounded down like `S`,
and the rounded root of `U` is at least `sqrt(P)`.

The subtraction of `R` or of that root, the addition of `S` and the product with `W` each add a relative error of at most `u`, and the product `2^-150`
from underflow. If the product overflows, so does the limit. The larger of the two bounds is thus at most
`|q - x| (1 + 3 u) + 2^-150`. It is compared with `r (1 + 2^-20) + 2^-126` rounded to float32.

**The radius.** In the other direction, `(f + d 2^-149) (1 + 2 (d + 4) u)` is an upper bound. The radius of a scan is the
smaller of the collector's radius and `U`, this bound for the k-th smallest `f` so far. Every row within it reaches the
collector. If the collector's radius ends at `U` or less, no other row can belong to it. Otherwise the k rows included two
versions of one id, and the scan is repeated with twice as many rows in place of k.

**Features.** A part has a centroid `c`, a power of two `t` that brings its largest centered component to `[1, 2)`, and
`p <= 64` axes `B`. Let `v = t (x - c)`, rounded once, and let `R >= max(1, |v|)` for all rows. A
distant query is contracted first (see below), so `|v_q| < 46 R` and nothing overflows. Where `2^-100 < t < 2^100`, a query takes the
difference in float32, which overflows only if the query is distant. The build checks in float64 that
`|B B' - I| <= h = 2^-15`, so there is a `Q` with orthonormal rows and `|B - Q| <= h`. Define

    F(v) = (Q v, |v - Q'Q v| - m)      with a constant m <= R, or F(v) = v for a part without axes.

By Pythagoras and the reverse triangle inequality, `|F(v) - F(w)| <= |v - w|`. To first order, the computed features
differ from `F(v)` by these multiples of `|v|`:

| Step | Error |
|---|---|
| coordinates `B v` | `a = h + (sqrt(p) d + 1) u` |
| reconstruction `B' B v` | `a + h + sqrt(p) p u` |
| subtraction, norm, less `m` | `(d / 2 + 5) u` |

The sum is below `3 h + (2 sqrt(p) d + sqrt(p) p + d / 2 + 7) u`. The code uses
`E = 4 h + 4 (sqrt(p) + 1) (d + p + 4) u`. The excess of at least `h R` covers higher orders, underflow, the rounding of
`|v_q|` and the term `u m`.

A query skips the reconstruction and takes its squared residual as `|v_q|^2 - |B v_q|^2`. That is off by at most
`(2 a + a^2 + (d + 4) u) |v_q|^2` plus underflow, which is less than `D = E |v_q|^2 + 2^-126`. Two roots differ by
the difference of their squares over their sum, so the computed residual `g` is off by at most `D / max(g, sqrt(D))`. For the computed
features `z` of the query and `y` of the row,

    |z - y| <= rho = t r + E (|v_q| + R) + D / max(g, sqrt(D)).                    (1)

From here on `z` and `y` are exact numbers.

**Distant queries.** If `|v_q|^2 > 2 (32 R)^2`, the features are those of `a v_q` with `a = 32 R / |v_q|`. For any `0 < a < 1`,

    |a v_q - v|^2 = a |v_q - v|^2 - a (1 - a) |v_q|^2 + (1 - a) |v|^2 <= a t^2 r^2 - a (1 - a) |v_q|^2 + R^2.

The root of the right side replaces `t r` in (1). Its first two terms nearly cancel, so each has a margin of `2^-38`.

**Identical vectors.** If all features of a part without axes are zero, every row equals `c`, because `t` brings any other
part's largest component to at least 1. From format version 4 its rows ascend by unsigned id. Once the collector rejects one
of them, it would reject all later ones.

**Filters 2 and 3.** `y` lies within the stored range of each feature, so the distance from `z` to those ranges is at most
`rho`; it is summed in float32 and lowered as in filter 5. Box edges are rounded outward on a grid of step `o`, and the query is widened to its grid cell. Capping a gap or the
sum only lowers the score. So a block's score is at most `(rho^2 - G) / o^2 + 1`, where `G` is the squared distance to the
ranges of the features that have no box.

**Filter 4.** The stages divide the features. In stage `j`, the features `y_j` of a row are stored as integer levels `l_j`,
which decode to `Y_j`, with a norm code `a_j` and an error code `b_j`. They are computed with the float32 margins above so that

    |y_j|^2 >= n_j + a_j normStep      and      |y_j - Y_j| <= b_j errorStep_j.

Clamping is part of `|y_j - Y_j|`. By Cauchy-Schwarz,

    |z_j - y_j|^2 >= |z_j|^2 + n_j + a_j normStep - 2 z_j.Y_j - 2 |z_j| b_j errorStep_j.      (2)

For one scale `s > 0` the query takes integer weights `Wn <= s normStep`, `We_j >= 2 s |z_j| errorStep_j` and
`w_i = round(-2 s z_i step_i)`, with rounding errors `e_i`. The score after `J` stages is

    S_J = origin + sum over j <= J of (Wn a_j - We_j b_j + w_j.l_j).

With `C_j >= |l_j|` for all rows, `w_j.l_j <= -2 s z_j.Y_j + |e_j| C_j`. The left sides of (2) sum to at most `|z - y|^2`, so by (1)

    S_J <= origin + s rho^2 + sum over j <= J of (|e_j| C_j - s (|z_j|^2 + n_j)).

The threshold after stage `J` is the right side plus 1, rounded down.

**No overflow.** Let `M >= |Y|` for all rows, and let `K` be the sum of `C_j` times the square root of the number of features
in stage `j`. Then any partial sum of `w_j.l_j` is at most `2 s |z| M + K / 2` in magnitude. No step is below 1/256 of the
largest `|y|`, and zero is a level, so `C_j < 513` and `K < 32,900`. `normStep` is 1/511 of the largest `|y|^2` less the sum
of the `n_j`, so the `a_j` of a row sum to at most 511. `s` is chosen so that

    s (511 normStep + 4 |z| M) + K + sum over j of (254 s |z_j| errorStep_j + 127) <= 65,500,

and `origin` puts the lowest possible score just above -32,768. So every `S_J` fits in 16 bits, and computing it modulo `2^16`
is exact. That also makes masks unnecessary. For fields `f_j` at bit offsets `o_j`, the word shifted right by `o_j` is `f_j`
plus `2^(o_(j+1) - o_j)` times the word shifted by `o_(j+1)`. Multiplying each shifted word by
`w_j - 2^(o_j - o_(j-1)) w_(j-1)` therefore sums to `sum(w_j f_j)`.

**Second pass.** A code of `n >= 160` features has one stage, and `|e| C` can exceed the quantization term. The query then rounds `2^j e` to
weights `f` with errors `e'`, for the largest `j <= 8` with `2^j |e| C + sqrt(n) C / 2 < 32,767`, so `f.l` is exact in 16
bits too. Adding `floor(f.l / 2^j)` to the score replaces `|e| C` by `|e'| C / 2^j`.

**Lookup codes** replace filters 3 and 4 in a part with axes. Feature `i` has an origin `o` and a step `w >= 2^-40`. The level `c` of a row is
`(y_i - o) / w`, limited to `[0, 63]` and rounded down. Computing it is off by less than `2^-15`, so `y_i` lies more than `2^-11 w` inside the interval
from `o + (c - 2^-10) w` to `o + (c + 1 + 2^-10) w`. The interval of level 0 has no lower end, and that of level 63 no upper end.

Let `d_i = |z_i - y_i|`, let `g_i <= (1 + u) d_i` be the computed distance from `z_i` to the range of the feature, and let `G` be the sum of their squares, lowered as in filter 2.
The query takes a float32 factor `k` with

    k^2 <= 253 (1 + 3 u) / max(rho^2 - G, rho^2 / 64, G / 64).

Here `rho` is first limited to `2^20`, which exceeds every distance between features. It is at least `2^-13`, so no product below overflows, and underflow is negligible.

- *A gap.* The kernel multiplies `w`, `z_i - o` and `g_i` by `k`, and takes the distance to each end of the interval with one fused multiplication.
  A positive distance to a finite end implies `|z_i - o| <= 65 w + d_i`, so it is off by at most `k (195 u w + 3 u d_i)`. The inner margin covers the first term.
  The gap `a_i` is the largest of these two distances and of `h_i`, the rounded `k g_i`. Therefore `h_i <= a_i <= k d_i (1 + 4 u)`.
- *An entry.* It computes `a_i^2 + (B - h_i^2)` for `B = 2^15 + 2^-7`, with two roundings. Since `h_i^2 < 2^14`, each is off by at most `2^-9` below saturation, and the result is at least `2^15`.
  The entry is the integer part of its excess over `2^15`, limited to 255. So it is at most `a_i^2 - h_i^2 + 3 * 2^-8`.
- *The sum.* A part has at most 65 features, and the entries of padding are 0. Saturation only lowers a sum. For a feature of a later stage,
  `k^2 d_i^2 (1 + 9 u) - h_i^2` is not negative, and the `h_i^2` sum to at least `k^2 G`. With `k^2 rho^2 < 2^14`, the score after any stage is

      S <= k^2 (1 + 9 u) rho^2 - k^2 G + 0.77 <= k^2 (rho^2 - G) + 1 < 255.

So a row within the radius never saturates, and a block is dropped once all its rows have. The middle term also holds for any smaller radius, and is the threshold of a deferred row.

A box holds the lowest and highest level of a block. Its score takes the entry of the level between them that is nearest to the query's own level.
That level's interval contains `z_i` or is the first or last, and rounding is monotonic, so the entries never decrease away from it. A box thus scores at most as much as any of its rows.
A query without a good radius first scores some blocks at a guessed radius. That round only picks rows to re-rank. All blocks are then scored at the true radius, and only those rows are skipped.

**Byte codes,** for buffered rows, wide parts and centroids. The rows of a group or part share a center `c` and a scale `s` that keeps every component of `s (x - c)` below `2^31`. A code is within
`2^23 + 1` of that, and converting it to float32 adds at most 64. The query `s (q - c)` is rounded twice, so it is off by at most
`2^-22.9 (s r + 2^31 sqrt(d))` in norm. The two are thus at most `s r (1 + 2^-20) + (2^23 + 2^11) sqrt(d)` apart, and the test of filter 5
follows. Rows with a component above `2^60` get no filter, so `q - c` cannot overflow. If the product does, the limit is infinite too.
The stages add the same `d` squares in another order, some with a fused multiplication, which only omits a rounding. Fields past the dimension add exact zeros.
A sum of squares only grows, so a block may be dropped after any stage. The last block is padded with copies of the last row, which are never reported.
The candidates are re-ranked in the order of their estimates, and the same test is repeated as the radius shrinks. Only re-ranked rows shrink it, never an estimate.

For a centroid the same inequality is solved for the distance `r`. With `E = (2^23 + 2^11) sqrt(d)` and the estimate `f` in code units, the kernel takes
`max(0, sqrt(min(f, MAX) (1 - e - 2^-20)) - E (1 + 2^-20)) (1 - 2^-19) / s`. The factor makes the rounded root at most the distance of the
codes, and the margin of `E` covers underflow. The three later roundings and `1 + 2^-20` are together below `1 + 2^-19 - 12 u`.
The rounded square is therefore at most `r^2 + 2^-150`, and takes the role of `f` in filter 1. The pivot's own estimate comes from its float32 centroid.

**An empty ball.** `Searcher.mayHaveRowWithin` answers false only if every row is deleted or fails one of these tests at the given radius: filter 1, filter 2,
its byte code, or, for the last rows of a write buffer, filter 5. It needs no bound of its own. Its data was copied to the heap from a verified file, so later damage cannot affect it.

**Heap codes** are the words of filter 4, copied from a verified file. Their kernel computes the same sums modulo `2^16`, so they need no bound of their own.

**Probes.** A probe scans the blocks of a part whose boxes score at most some `T`, like any others, and records them. The later visit scans the remaining blocks whose boxes pass at the radius of that time, so no row is offered twice.
It is omitted if the probe's threshold for that radius is at most `T`. A row within the radius then lies in a block that scores at most `T`, which the probe has scanned.
With lookup codes the probe's threshold holds for every smaller radius, as that of a deferred row does, and the probe includes the blocks of the rows that a guessed radius has picked.

The partitioning, the choice of axes, stages and widths, the visiting order and the "likely" threshold affect only speed.
`SearcherTest` compares searches with a linear scan on 14 data families, including denormals, components near the largest
float and ties, at vector widths of 512, 256 and 128 bits, and on overlapping segments, which it probes. `LowerBoundTest` checks that every row passes filters 1 to 4, after every stage, at a
radius of its own distance, also with heap codes. `LookupBoundTest` does so for lookup codes and their boxes, at scales from `2^-135` to `2^123`, with offsets, lattices, duplicates, and queries up to `2^24` radii away.
`PartBoundsTest` does so for filter 1, at scales from `2^-140` to `2^105`, with offsets, ties and
duplicates, and with queries on the normal through the outermost row, where a half-space is tight. `ByteCodesTest` puts each row exactly on the radius, at magnitudes
from `2^-150` to `2^126`. Every search of `SearcherTest` also checks that the ball through its nearest row is not reported as empty.
