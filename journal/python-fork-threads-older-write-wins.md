# Python: threads of a forked process replaced each other's client ids

- **Found by:** A model tester of 0.5.0.
- **Symptom:** In a forked worker whose threads made their first call together, 66 to 91 of 160 points reverted to a delayed older write.
- **Cause:** Each thread that saw the new pid replaced the writer. A write through a discarded writer was never superseded.
- **Fix:** `ProcessLocal` installs the value with one `dict.setdefault`, so all threads get the first. A lock was rejected: a child inherits
  a held lock as held.
- **Test:** `test_threads_of_a_forked_process_keep_their_client_ids`, which fails without the fix.
- **Cost:** None.
