# Safety review

## Errors, checksums, exports and versions

A reviewer who had not written this code checked it against its documents. Each fault was reproduced before its fix.

| Fault | Why the tests missed it | Fix |
|---|---|---|
| A bit that inverted in a resident value was returned by reads, watches and backups, and changed the result of a compare. | The tests waited for the scan, which takes 7 minutes for 8 GB (calculated). | Each copy is verified, and a wrong one is read from the disk. |
| The same bit in a committed entry of the leader's log stopped a lagging follower: it dropped that entry 113 times in 5 s, and applied nothing. | Damage was injected only in transit, where the next copy is intact. | The leader verifies an entry that it sends after the step that appended it, and restarts from its disk. |
| An empty `format` file caused a quarantine, and the export that the error named failed on the same file. | The export's tests damaged only segments and the checkpoint. | The file holds only the log's salt, which a frame header's CRC yields when it is run backward. |
| A quarantine was deleted although the import had left a placeholder for a value that only the quarantine held. | Quarantines and lost values were tested separately. | It stays while any value is known to be missing. |
| The export of a member with `diverged` looked like any other. | No test exported one. | A note says to prefer another. |

### Verifying reads instead of scanning

`BenchmarkRangeOfResidentValues`: 100,000 incompressible 4 KB values, three alternating runs on a shared virtual machine (32 vCPUs, load about 50).

| Variant | One key | 500 keys |
|---|---|---|
| No verification (six runs) | 2.8-3.0 µs | 464-496 µs |
| Verify the arena, then copy | 3.3-3.7 µs | 534-559 µs |
| Copy, then verify the copy (chosen) | 3.1-3.3 µs | 483-659 µs |

That is about 0.3 µs for each value, so 18,000 reads and events a second cost 0.5% of one core (calculated). The scan was removed: the disk and
the peers have independent copies, so finding damage before a read protects nothing. `Hash` and `HashKV` no longer read every resident value either,
because their digests now describe all that a read can return.

### Cases that found nothing

- Five members with 1,024 descriptors, 300 MiB in one key and 1,024 idle connections each served the whole history, and took 150 MiB more.
- A build that writes batch version 3 ran on two of five members. The others dropped its entries and led again within 1 s. It was then rolled back.
- 75 kills, stops, wipes and reboots under checked load, with TLS and auth, switched members between 0.2.0 and this release before the rise.
- Under checked load, a leader's `format`, `identity`, checkpoint or a segment was removed, truncated or overwritten, or replaced by an older copy. All but `identity` were also replaced by a peer's.

### Still open

- Keys and the index have no checksum in memory. A bit that inverts there is served, and reaches the next checkpoint.
- Without any part of its checkpoint, a directory whose first segments were reused cannot be exported.
