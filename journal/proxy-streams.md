# Streams and tokens behind the proxy

The figures are from one run each, on a 32-vCPU machine with a load average of about 100.

## Forwarding events

The members' relay decoded and encoded every event, visited every watch for each progress response, and created one watch per
round trip. It also restarted the whole stream for each watch that resumed at the compact revision, and sent requests from the
goroutine that handles responses, although a member stops reading while its responses are unread. All this was found by reading;
its tests had three watches and an unbounded fake. The relay now decodes only the fields before the events, and applies a stream's
progress to a watch when it next needs that watch. Among 300,000 watches an 8 KB event takes 0.74 µs and progress 0.41 µs
(`BenchmarkResponseAmong300000Watches`). The old relay was not measured.

## Progress requests

The plan was one request per second, to keep idle watches ahead of compactions. With 8,000 TLS connections that each sent one per
second, a request cost the member 74-76 µs. That is 3 cores for 40,000 sidecars.

| Option | Requests/s for 40,000 sidecars | Result |
|---|---|---|
| Every second | 40,000 | Too expensive |
| Every 10 s, and members send progress after each compaction | 4,000 | Built first. It overlooked that an unanswered request is the only sign of a hung member for a client that only watches. |
| The same push; the member reports its number of streams, and relays share 2,000 requests/s | 10,000 | Chosen. The interval is 1 s up to 2,000 streams per member, and 4 s at 8,000. |

Release 0.2.0 neither pushes nor reports, and so gets one request per second.

## Unnoticed hangs

Tests without other traffic found two. A member that hung in the middle of a `RangeStream` owed no answer to a request, so the stream
waited for the whole test. And any data on the connection counted as the answer to a renewal, so a renewal within 100 ms of an answered
one went unnoticed, and its lease expired. clientv3 hides that by renewing again. Both kinds of stream now ping while they await data.

## When streams leave a silent member

Streams first stayed until their member had failed two trials, because a move costs more than a copy. But that cost is known: about
5 µs per watch at a member's rate limit. They now leave once the silence has lasted as long as the move would take, and as long as a
call would wait. A connection with watches that reads nothing is pinged, at a rate that the member's stream count bounds. Faster progress requests
would have cost that rate on busy connections too. A follower was paused, three times for each row, at a load average of about 600:

| After the pause | Before | After |
|---|---|---|
| A read, then a progress request, as kube-apiserver does | 520-589 ms | 32-50 ms (the read: 7-12) |
| A write, until its event | 454-677 ms | 30-37 ms (the write: 16-20) |
| A progress request alone | 686-917 ms | 128-202 ms |
| An event, with no request | 1,353-1,678 ms (9 ms in one run) | 153-302 ms |

The first version needed 165-227 ms in the first row, because it did not check again when the margin for queueing ended.
A stream with a JWT is exempt, since any move ends it once the token has expired.

The member of one stream with 300,000 watches was killed during 30,000 writes. Each event arrived once, and the latest was 2.6 s late
(one run, load average 100). At a load average of 450-650 that was 11.7 s with 256 creations in flight, and 6.6 s with today's 4,096.

## Lost events that no test saw

clientv3 joins a response's fragments, and meanwhile drops the responses of other watches; a cancellation makes it drop the fragments.
The relay answered cancel requests itself, at any time, and after a move resumed all watches at once. Its tests counted events per watch,
and so passed. Buffering the fragments would need a whole revision's memory. Instead, requests wait for the last fragment, and after a move
the other watches do.

etcd sends creations and progress from different queues. Progress that is overtaken by a creation does not cover that watch, and would skip its history.
This was found by reasoning about etcd, and reproduced only with a scripted upstream.

## A lock's retry

A failed `Lock` deletes its key, and a retry with the same lease has the same key. If the deletion is slower, as after a proxy's backoff, the retry
holds a lock without a key. Writing the key in every attempt and deleting by modification revision would work across servers, but adds revisions and
events that etcd does not make. A proxy is its client's only endpoint, so calls with one key coordinate in the process instead. A deletion
that has timed out can still be applied later.

## One endpoint, two members

A client takes the proxy for one member, so a watch or a progress request after a write must not be behind that write. With 20 ms of
delay to the watch's member, the first attempt was. Skipping events up to the highest revision that the proxy has seen would lose
events after a restore, and waiting for that revision would hang. So a request names the revision, and a member below it makes a
linearizable read first. A wrong revision costs one read.

`RangeStream` names its revision only in its last chunk, so the proxy chooses one with a read of the first key, and can then continue
after the last key on any member.

## Simple tokens

A token that was used on one member for a TTL was invalid on the others. Earlier tests used tokens well within their TTL.

- Asking peers about an expired token fails, because the peer that knows is the one that hangs.
- A log entry per extension costs the applier, and needs a cluster version.
- Sharing only at every quarter of the TTL is late for a token that is used just before it expires.

Each member therefore lists its extensions for peers to poll: at once if they know less than half a TTL, and otherwise at the next
quarter. A busy token costs four list entries per TTL. Durations count from the poll's start, so neither clocks nor delays prolong a
token. An open keepalive stream or relayed watch counts as use, since it may have to open again elsewhere.

## Who may use the proxy's certificate

Accepting any certificate of the callers' authority turns every user into the proxy's. Requiring the same common name still admits a
certificate that the members have revoked, or whose authority they do not trust. Passing the caller's name to members would let every
sidecar impersonate anyone. So by default a caller presents the proxy's own key or can write to its socket, and all else is an explicit flag.

## A test that assumed a stream stays

`TestIdleWatchMovesAfterCompaction` timed out in 3 of about 280 runs on three saturated cores. It waited for progress from the member that had created the watch,
but the proxy had moved the stream, as it does after a brief silence. The test now starts again if the stream moves before the kill, and asserts the same.

## Rules and limits at 0cbe9992

### When a member fails

| Call | What the proxy does |
|---|---|
| Reads, and writes of keys and leases | Sends a copy to another member once the call is late. A write is applied at most once, and after `request timed out` its outcome is unknown. A write that timed out or was canceled [never follows a later one](../docs/guarantees.md#writes-that-time-out). |
| Watch, keepalive, `RangeStream` | Continues the stream on another member, without a gap or a duplicate. If a client only watches, a hang delays its events by about 0.3 s, or those of a quiet watch by up to 4 s with 8,000 streams per member. |
| Lock, Election | Runs them itself, on the calls above. |
| Changes of members, users and alarms; backups | Sends them once, so they can fail. |

- A stream with a JWT moves only once its member has failed, and once more if it was opened during an outage. If the token has expired, it ends with `invalid auth token`, and clientv3 logs in and resumes it. An `Observe` ends at the first change of leader after the expiry.
- A stream that requires a leader ends with `no leader` once members have answered so for 3 s, in which the proxy dials others. A unary call is repeated meanwhile, for at most half of its timeout.
- A waiting `Lock` or `Campaign` outlasts its JWT if the members have the `priv-key` and run this release. Otherwise, or if the JWT expires just as the wait begins, it fails, and its key stays until its lease ends. It also fails if a member lacks the memory to continue the wait.
- `Status`, `HashKV`, `Defragment` and `MoveLeader` reach an arbitrary member. Use the members' own URLs for those, and for `steadykv status`.
- A client that discovers endpoints, as Patroni and `AutoSyncInterval` do, leaves the proxy unless you set `--advertise-client-urls`.
- If the members set `--max-concurrent-streams`, the proxy opens further connections for its streams, up to 1,024 to each member.
- If the members have a larger `--max-request-bytes`, pass it too.
- At SIGTERM, calls get 5 s to finish, and streams and waiting locks end with `Unavailable`. Clients wait until the proxy is back. clientv3's idle watches then resume, also after a kill, unless history was compacted meanwhile.
