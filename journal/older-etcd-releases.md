# Older clients, servers and snapshots

## Problem

Every compatibility test used etcd 3.7.4, as the server and as the client. So we copied one of its regressions, relied on a
client behaviour that dates from 3.5.8, and imported only data that 3.7.4 can write.

## Progress before a stream ends

clientv3 up to 3.5.7 resumes *at* a progress revision, and later ones after it. In one rolling restart of three members,
etcdctl 3.4.23 got one event four times, and clientv3 3.5.7 three times.

| Option | Verdict |
|---|---|
| No progress | Idle watches resume from their last event, and end as compacted. |
| Progress by client version | 3.5.7 and 3.5.8 send the same API version and require the same gRPC release. All of 3.5 would lose the progress. |
| Progress at the next revision | A gap for current clients. |
| **No progress for a watch whose last event has that revision** | Both kinds of client already resume after that event. For every other watch, "at" and "after" give the same events. |

Only the last was built. It costs 8 bytes in a watcher, and one response for each watch instead of one for the stream if any of
them has an event at the current revision.

A forwarding member had the same bug by another path: it sent its peer a progress request that the client had not made. It now
closes its half of the stream, and the peer ends it by the usual rule. The new test also showed that a forwarding member sent no
progress when it *stopped*; it does now.

Progress that an old client requests can still repeat an event, as on etcd. Withholding it would block clients that wait for it.

## Servers 3.5.37 and 3.6.18

All eight first sequences failed within 400 requests on `lease` in `keys_only`. After that fix, 20 seeds of 4,000 steps for each
release (156,007 requests and 278,897 events) found only what `docs/differences.md` lists. The auth comparisons ran once against
both. We follow 3.7 in all of these cases, since they concern invalid requests, or which error or listing a caller gets.

## Imports

`auth.TestImportedUsersHaveTheAccessThatEtcdGave` stores random permissions, valid or not, and compares every range with the source. It passed once with 250 users for each release.

| Stored by | Record | Effect in 0.2.0 |
|---|---|---|
| 3.4 | A permission with an empty key, which etcd orders last | Granted everything up to its range end |
| All | One range twice, once with an undefined type | The union became read and write |
| 3.4 | A password hash of a `NoPassword` user | The user could log in |
| 3.4 | Sub-revisions with a gap, where a compaction removed a tombstone | A watch missed the rest of that revision |

Invalid permissions are dropped by the import. Ignoring them in the check would also repair clusters that 0.2.0 imported, but the
applier runs that check for leases, so 0.2.0 and a newer member could disagree. The changelog has an upgrade step instead.

The first test for the gap passed on the old code when 300 more requests followed the compaction; it fails when that revision is the last.

## Builds

Releases 3.5 and 3.6 are built with `-modfile`, so one small client program serves them all; the module proxy has no etcdctl 3.5.7.
Release 3.4 has no usable Go module, and comes from Debian.
