# Exporting the last copy

## Problem

Export opened a directory as the server does. On a damaged one it moved the files to the quarantine and refused. It also stopped at the last
applied index in the log, which is recorded only with the next write: after one put and SIGKILL it exported no key. The only test stopped its member cleanly,
which records that index.

## Decisions

- **A file system that cannot write**, under the server's own recovery code, instead of a mode in each step.
- **The log's tail is applied.** An acknowledged write can be in the tail of every member. The cost is that a deposed leader's uncommitted writes are exported too.
  In the test, it and a current member both reach revision 3, so the former advice, to take the highest revision, was wrong. Export prints the term and index, which Raft compares.
- **No replay on an incomplete state.** A compare with a missing key has another result, and shifts every later revision. So a damaged frame ends the replay, and
  a damaged block of keys yields the other blocks as of the checkpoint. Each export is a state that existed, less a list of keys.
- **Blocks decode alone, and are small.** Keys were prefix-compressed across blocks, and one inverted byte in the first block cost every key of the test. In a
  checkpoint of 0.2.0 it still costs the following keys with the same first byte.
- Correcting one byte from a block's CRC was not built. For 1 MiB, 6% of all syndromes look like one wrong byte (calculated), so it would produce wrong keys.

The test inverts bytes in, truncates and removes the files of a directory, and compares each export, less what it reports, with the state after the entry that it names.

With 1 MiB zeroed in the middle of a 6.4 MB checkpoint of 300,000 keys, export recovered 248,891 keys, and 149,009 from a directory that 0.2.0 had
written and quarantined (one run each). Both lacked the 960 or so entries after the checkpoint.
