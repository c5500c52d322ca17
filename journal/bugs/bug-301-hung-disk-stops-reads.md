# Bug 301: one hung disk stops a member's reads and watches

**Found by** the model testers `storage` and `streams`.

**Symptom.** A member whose disk hung stopped delivering events, and answering reads, as soon as one needed a value that was not in
memory. Its probes passed, so no client moved, and SIGTERM never finished.

**Cause.** `mvcc` read the file on the caller's goroutine with no timeout, and asked a peer only for a damaged value. The watch
dispatcher did so under the hub's lock, and a stop waited for every handler.

**Fix.** A file read cannot be interrupted, so it runs on one of 64 goroutines with a buffer of its own, which the caller can abandon
(`member/timed_values.go`). A read waits 50 ms, then asks the peers, and repeats that with 200 ms, 1 s and 10 s before it fails with
its cause (`mvcc/slow_disk.go`). While an abandoned read runs, and for 1 s after it, the peers are asked first. The dispatcher makes only
the first attempt, and leaves the watch to the replay. Ranges, Txns, compares, backups and the answers to peers share this path.
Maintenance still waits for the disk, because it delays no client. The end of a stop's drain cancels the long waits.

Moving the clients instead would not have helped one-endpoint clients (A2), nor a dispatcher that is already blocked.

**Cost.** A read from the disk takes a goroutine, a timer and one more copy. Values in memory are unaffected. A read of the only
reachable copy fails after about 11 s instead of waiting for the disk.

**Tests.** `TestHungDiskStopsNoReadOrWatch` and `TestHungReadDoesNotPreventShutdown` fail at 04687cf. The simulator's disk stalls now
time out reads too. The four reproductions hold.
