# Where permissions are checked

## Problem

etcd checks writes on the applier of every member and rebuilds the permission cache of all users after most auth changes.
With 40,000 users that is quadratic during provisioning. Our applier also has only the log encoding of a transaction.

## Checks in the API, guards in the log

The receiving member checks, and the command carries the user and the auth revision of that check.

| Rule for rejecting a command | Verdict |
|---|---|
| Any auth change since the check | Rejected on paper. While a fleet is provisioned, a change is in flight at all times, so writes would repeat without end. |
| Any change that removes access, from anyone | The same while a fleet is decommissioned. |
| A change that removes access from this user or one of its roles (chosen) | One lookup for each role on the applier. A property test checks that no accepted guard has lost a key. |

Keys can be attached to a lease between the check and the apply, so the guard lists lease IDs and the applier checks their
keys. A read is checked again after it ran. A denial is confirmed after a linearizable wait, or a lagging member would
refuse a permission that was just granted.

Each role has its merged intervals and there is no cache for users. With 40,000 users and roles, a check takes 164 ns, and
the four changes that add an agent take 17 µs together.

The checks wrap the services and do not embed them, so a new call is unimplemented until it has a rule.

## Tokens

etcd logs every login and keeps its simple tokens in memory. Ours are signed with a replicated key, so a login writes
nothing and tokens survive a restart. Use extends a token, as in etcd: with a fixed expiry of five minutes, 40,000 agents
would cause 133 bcrypt runs a second. clientv3 also logs in for every stream that it opens, hence the cache of verified
passwords.

The first login sets the key, not `AuthEnable`. A backup can then omit it, and all restored members still agree.

## Bugs found

- The comparison with etcd, which lists the methods from the protobuf descriptors, found that `AuthStatus` needs no
  credentials but rejects an invalid token.
- Review found that a watch stream compared only the first and last auth state that its sender saw. A watch created
  between `auth disable` and `auth enable`, on a stream whose sender was blocked, kept a range that it could not read. The
  stream now records that it skipped a check.

## Access that outlived its permission

Release 0.2.0 had five such paths. The first two were reported; the others came from reading every path between a check and its
effect. Each was reproduced on real processes. The earlier tests revoked only from a client that kept reading, and their
"lagging" follower did not lag, because an injected delay applies to what a member sends.

| Path | Cause | Fix |
|---|---|---|
| Queued events of a canceled or compacted watch | The recheck visited the active watches, not the queue. | It visits every watcher with queued events too. |
| A revocation while auth is disabled | The stream moved its baseline to the disabled state without a check. | Only a state that was compared becomes the baseline. |
| Progress after discarded events | The cancellation went to the end of the queue, behind progress from which the client would resume with a gap. | It replaces the first discarded response. |
| A renewal on an unread stream | It was checked, and then waited for a slot for as long as the client liked. | The slot is taken first. |
| `LeaseLeases` on a lagging member | The check saw the leases before the linearizable wait. | The response is checked. |

A check for each response would need no recheck, but costs 164 ns for each delivery, so it was not built. One race was fixed
without a test: a check could record that it was skipped just after the sender had seen auth enabled again.

Read and found correct: `RangeStream` and `Snapshot` check each chunk; a forwarded call is checked by the peer that serves it; locks and
elections are clients with the caller's credentials; a catch-up installs the auth state before it publishes the revision.

## Two bypasses that etcd had

`test/auth/range_end_test.go` sends an encoded empty, a `"\x00"` and a bounded `range_end` in every request and permission, to a member and a proxy, and compares the result with its own definition of a range.
`test/auth/gateway_identity_test.go` gives every server a certificate of `root`, and calls with headers that name `root`, over gRPC and JSON, on a serving and a forwarding member and a proxy.
Neither found a bypass. Each failed with a planted one: `"\x00"` taken for a single key, and the gateway passing on the header with the common name.
