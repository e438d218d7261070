# The Python client rounded payload numbers

**Found** by a tester (a model). The drives 1800000000000000001 and 1800000000000000002, imported from a Parquet `decimal(38, 10)`, both returned as `1.8e+18`. A copy through Python stored that value.

**Cause.** Responses were parsed by `json.loads` without `parse_float`. So were the updates of a repeated id, and the filter of `search_by_id`.

**Fix.** `_json.py` is the one reader and writer. A number whose float prints as the same value stays a float; any other becomes a `Decimal`, which is sent verbatim. A `Decimal` for every fraction would have broken all arithmetic with floats. A subclass of `float` that keeps its text would compare unequal to the exact value.

**Cost.** A Python call per fraction in a response. A number that was written with 17 digits although fewer identify its float, such as `0.10000000000000001`, now returns as a `Decimal`.

**Test.** `test_numbers_that_a_float_would_round_keep_their_digits`.
