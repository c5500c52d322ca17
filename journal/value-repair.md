# Repairing a damaged value

## Problem

In 0.2.0 any failed read of a value, even `EMFILE`, made the member quarantine its directory. With one inverted byte in a
different value on each of three members, the cluster did not return within the test's 60 s, although every value had two intact copies.

The earlier tests missed it because they shared the design's assumption: the simulator and the random faults damaged only a
minority, and injected no read errors.

## Options

1. **Discard the directory once the others have committed.** A model of three members with different damage deadlocks: all see
   the same commit. Not built.
2. **Forward the read, and repair in the background.** A range over three keys that are damaged on three members fails everywhere,
   and a backup cannot move once it has sent data. Every reader would need a retry loop. Kept only as the fallback beside 0.2.0.
3. **Treat the peers as a slower disk.** The one function that reads values asks them. Ranges, watches, backups, catch-up sources,
   the loader and the cleaner already tolerate a blocking read, so the repair is an ordinary cleaning cycle. Chosen.

The cleaner copies the whole segment, which verifies its other values and deletes the file. A version's condition is a byte
in the padding of its record, so a missing segment needs no table of values.

## The applier

Only a compare of values makes a result depend on a value.

- The first idea was to wait inside the transaction. But an import cannot start in the middle of an entry, because the replay
  would build on another revision. So the values are loaded before the entry, and only while some are not in memory.
- The digest could decide every equality without a read. But all values of one length that end in their own CRC32C have the same
  digest. It is used only when every member has answered that its copy is damaged; the alternative then is to stop for good.
- 0.2.0 compares the wrong bytes of a value that was damaged in transit, and may have acknowledged the result. Under cluster
  version 1 those bytes are used instead of the digest, if the replay has them.

The first version had a bug: after a replay that stopped for a value, the repair's checkpoint recorded the lower applied
index, which makes a moved volume look like an old copy.

## Catch-up without the value

A source sends bytes that fail the checksum, which 0.2.0 rejects as before. A new receiver rejects them once, and then stores a
placeholder with a valid checksum, so the record format is unchanged. The same rule accepts what a 0.2.0 source sends.

## Cost

The applier now verifies each value: 27-32 ns for 256 B, and 163-171 ns for 4 KiB. `BenchmarkApplyOnFollower` (32 puts),
five alternating runs on a machine with a load average of 47, does not resolve that:

| Version | Median | Range |
|---|---|---|
| Before | 15.5 µs | 11.4-19.3 |
| After | 14.3 µs | 12.1-16.7 |
| After, with the pass that precedes each entry while values load | 18.5 µs | 13.9-23.5 |

## Rules and limits at 0cbe9992

### Damaged values

A checksum mismatch, `EIO`, or a missing or short segment damages only the values there. Any other read error is retried.

- Every read of a damaged value fetches it from any peer, by key and revision. If none supplies it, the call is forwarded.
- The cleaner copies the segment's values, and the next checkpoint makes that durable and deletes the file.
- Each member logs the results of an entry's value compares as it applies the entry, so its replay and an export need no value.
- An entry without a logged result that compares the value waits for it, while the member votes and acknowledges. After 2 s the
  member imports instead, if a peer has applied that entry.
- A catch-up stores a placeholder for a value that no source has. The repair keeps asking for it.

A value is *lost* once every member has answered that its copy is damaged; see [operations](../docs/runbooks.md#steadykvvalueunavailable). A committed compare
of it whose result the member has not logged then counts an operand with another CRC32C as different. An equal CRC32C proves nothing, and none decides `<` or `>`.
The member imports the result instead, and waits for the operator if no member has it. Entries of cluster version 2 are replayed by that version's rule, which takes
an equal CRC32C for an equal value. A directory whose replay has an import after an undecided entry is quarantined.
