# Replacing a token failed requests

**Found** by a tester (a model). A node accepted one token per role, so requests failed from the first restart until the last client had the new token.

**Options.** Reloading the files would shorten the interruption but not remove it. A second file per role would add names to every deployment.

**Fix.** A node accepts each line of a token file, and a command sends the first. The replacement then has the same three steps as that of a CA.

**Cost.** One more comparison per request and extra token. Release 0.7.0 refuses a file with two lines, so upgrade first.

**Test.** `test_old_and_new_token_are_valid_during_a_replacement`, formerly an expected failure.
