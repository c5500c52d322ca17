# The applier, the API's interfaces and the parts of a Replica

## Problem

`Replica` had 173 methods, each of which could reach every field. The apply loop was among them, so a learner without a
`raft.Core` could not use it. The etcd services called the concrete `Member`, so a read replica had nothing to implement.

## Decisions

- **`apply.Applier`** takes committed entries from a feeder and knows nothing of consensus. A waiter is an interface with one
  method. A type parameter would avoid the one type assertion in `queries.failIf`, but would put an unexported type of `replica`
  into the signature that `member` and the simulator call.
- **`Reader`, `Proposer`, `Leases` and `Admin`** have 22 methods together. `Reader.Machine` stays: the services use the store, leases, auth
  state, alarms, sessions and backups of the machine, and a read replica has the same concrete type. An interface over those would only repeat `state.Machine`.
  Dispatch, forwarding, probes and token sharing keep the concrete member, because what they need from a read replica is not known yet.
- **The parts of `Replica`** share one `stepState`, and have pointers only to the parts that they use. A pointer back to the `Replica` would have
  lowered the count of methods without hiding anything. `Replica` now has 89 methods, and 4 of the embedded `stepState`.

None of the alternatives was built.

## Checks

Simulator seeds 1 to 300 have the same digests and counters before and after. One run of them made 59.54 million
allocations before and 59.56 million after. Escape analysis of `api` shows no new allocation in a call. Throughput was not measured.

## Rules and limits at 0cbe9992

### Goroutines

`node.run` in `internal/node/member/node.go` starts a member's goroutines.

| Goroutine | Owns | Waits for the disk |
|---|---|---|
| Consensus loop | Raft core and in-memory log, pending proposals and reads, lease deadlines, health monitor, routing policy. A peer's reader or the log writer takes a short step itself. | No |
| Applier | `apply.Applier`, and with it the writes to the state machine: keys, leases, auth, alarms, deduplication | Only to compare a value that is not loaded |
| Log writer | The log's tail and the restart marker; one sync per batch | Yes |
| Maintenance | Trimming, checkpoints, cleaning, loading values after a restart | Yes |
| Watch dispatcher | Matching new changes against watches. It takes them from the [change ring](../docs/internals/architecture.md#buffers), without the store's lock. | Up to 50 ms, for values that have left memory |
| Watch replay | Watches that lag or start in the past. Those of all streams share their reads; a narrow range needs only its keys' history. One step runs at a time, unless it blocks. | Yes |
| Catch-up | A transfer to this member, during which it writes the state machine; other goroutines serve peers' transfers | Yes |
| Housekeeping | Automatic compaction and hash checks; a second goroutine enforces the [quota](../docs/operations.md#quota) | Only to delete quarantined data |

A read of values for a client or the applier waits 50 ms for the disk, and then fetches them from a peer. If no peer supplies them, it fails after about 11 s.

The transport has goroutines for each peer. One poller reads all gRPC connections and never waits for one; up to eight readers help while it is behind. A call has a pooled
worker, which writes its own responses; a watch or keepalive stream has one only while it receives or sends. A TLS client that [offers HTTP/1.1 too](../docs/configuration.md) is served by `net/http`, with the same handlers.
Handlers read `mvcc` under its read lock, in
bounded batches at a pinned revision, or leave a point read to the lock's writer. They reach the consensus loop through a queue. A large response is decompressed
on several processors. A watch event is encoded once. One with over 256 watches on a member is spread over up to 400 ms,
except on a stream that has another response to send.

A `Replica` drives the Raft core and these parts, each of which owns its state:

| Part | Owns |
|---|---|
| `proposals` | This member's batches, until they are applied |
| `queries` | Its reads, renewals and membership changes, until the leader answers |
| `leaderRole` | A leader's backlog, confirmation rounds and membership changes |
| `feedRelay` | The reads and renewals of the [learners that it feeds](../docs/replicas.md) |
| `forwardingPlanner`, `entryForwarder`, `entryResolver` | The entries that followers [forward](../docs/internals/routing.md#peer-transport), their copies, and the appends that await one |
| `leaseDeadlines` | Lease deadlines and expiry |
| `links`, `dispatcher`, `outbox`, `peerClocks` | Routes to the peers, incoming and outgoing frames, and samples of the peers' clocks |
| `apply.Applier` | Committed entries and the waiters for an index. It does not use the Raft core. |
