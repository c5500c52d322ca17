# Waves of logins

**Problem.** clientv3 logs in for each new stream. After a restart the member's cache of verified passwords was empty, so keepalive
streams waited for bcrypt and leases expired. At about 60 ms each, 19,000 logins are 19 minutes of CPU, so no order of the queue
can solve it. No test combined a password for each agent with a restart.

| Option | Verdict |
|---|---|
| Store the cache | A cheap verifier on disk. Rejected. |
| Accept a valid token in place of the password | The login would not prove the password. Rejected. |
| Ask a peer, or copy its cache | Needs peer TLS, and is lost in a full restart. Not built. |
| The client carries the verifier | Chosen. |

clientv3 sends its previous token with `Authenticate`. That token now has an HMAC of the user's name, bcrypt hash and password, under a
key derived from the one that signs tokens. A member computes it again from the presented password. Forging a proof needs the key with
which any token can be forged.

**The cost.** A token with a proof and the signing key together are a cheap verifier. So only a repeated login of clientv3 gets one:
that client holds the password in the same memory. A first login, as a script makes it before it stores the token, gets none, and a new
client therefore pays bcrypt twice. A member removes the proof from a simple token that it forwards, because peer links carry that key.
The exception is a forwarded login, which contains the password.

**Results.** `steadykv-bench operations --operations login-rolling,login-restart`: five members with `GOMAXPROCS=6`, 300 users and leases
of 10 s. The three servers ran at the same time, on 10 cores each. The delay is that of the latest renewal; clientv3 itself adds up to 500 ms.

| | Rolling: delay, ms | Lost leases | Bystander p99, ms | All killed: delay, ms | Lost leases |
|---|---|---|---|---|---|
| 0.2.0 | 2208, 2548, 2614 | 0 | 13 | 7667 | 53 |
| With proofs | 668, 675, 676 | 0 | 12 | 1233 | 0 |
| etcd | 1643, 1820, 1486 | 0 | 406 | 7663 | 255 |

This rolling restart waits 2 s after each member, and did not reproduce the reported loss of 146 leases; the full restart shows the
loss. With 3,000 users, in one run on a busy machine, the rolling restart had a delay of 1,048 ms, no lost lease and a bystander p99 of 97 ms.
19,000 passwords were not measured.

**The queue.** For logins without a proof, concurrent ones with the same password share a computation, clients with an earlier token go
first, a caller that would time out goes last, and waiting logins do not count against `--max-inflight-requests`. Their gains were not measured separately.

## Three alternating runs against etcd

At 715faa9: `operations --operations login-rolling` with 300 users, five members on tmpfs, on a busy machine. Neither server lost a lease.

| Server | Longest delay of a renewal, ms | Bystander p99, ms | Failed writes |
|---|---|---|---|
| steadykv | 666, 677, 675 | 6, 6, 5 | 0, 0, 0 |
| etcd 3.7.4 | 1,291, 1,475, 1,365 | 229, 221, 291 | 1, 8, 0 |

## The key of a proof

A proof under the signing key let a token and a copy of a data directory confirm a guess in microseconds ([bug 217](bugs/bug-217-password-guessing.md)).

| Option | Verdict |
|---|---|
| A key in memory only, and no expiry of leases while logins queue after a full restart | Rejected by reading. clientv3 closes a keepalive channel one TTL after its last response, whatever the server does. Its session would end during the two minutes that 19,000 logins take. |
| A proof of a few bits | Rejected. Each bit that protects the login halves the guesses that need bcrypt. |
| Seal the key with the TLS key | Rejected. Clusters without TLS would lose their leases, and so would a restart with new certificates. |
| Shares of the key in the data directories | Rejected. Snapshots of the volumes would have all shares, and a single member has no peer. |
| A key beside the [host record](host-record.md) | Chosen. It outlasts a reboot, and one member that keeps it is enough. |

The key cannot pass through the log, which is in the data directory. Electing one outside the log would need a second agreement, so members merge sets of keys instead, and any of them verifies a proof.
If every member loses both directories, as when all containers are recreated without those mounts, each client needs bcrypt once, as on etcd.

`login-restart` with 300 users then had a longest delay of 1,461, 1,371 and 1,499 ms and lost no lease, on a busy machine. 19,000 users were not measured.

A model tester found two gaps. With a service user whose home is the data directory, the default `--host-record-dir` put the key into it, so such a directory now gets none.
And a recreated member was ready up to 500 ms before its first fetch of the keys: a rolling restart ran bcrypt for 60 of 60 clients. That fetch now starts when a peer is heard, and a login without a valid proof waits for it.
The wait alone did not help there, because all three members had restarted before the first client came back.

## Rules and limits at 0cbe9992

### Credentials

| Credential | Setup | Valid until |
|---|---|---|
| Simple token (default) | None. It is signed with a replicated key, so every member accepts it, also after a restart. | `--auth-token-ttl` (300 s) after its issue or its last use on any member, or `auth disable` |
| JWT | `--auth-token jwt,sign-method=ES256,priv-key=FILE,pub-key=FILE,ttl=5m` on every member | Its `exp` claim |
| Client certificate | `--client-cert-auth`, and a user named as the certificate's common name (`etcdctl user add NAME --no-password`) | The user is deleted |

Members save the uses of simple tokens in the data directory, at a stop and four times per TTL, for about 50,000 tokens. A crash of all members forgets the later uses, and a power loss also those that the kernel had not written. For 3 s after a start or an outage, a member waits for its peers' uses before it refuses an expired token, so such a call can time out. An open watch, `Lock`, `Campaign` or `Observe` on a member outlasts its token's expiry. For a call that waits in a [proxy](../docs/proxy.md), a member issues a ticket while the JWT is valid. With it, the expired JWT can only wait for that one key, write it again once, unchanged, or delete it, within the user's current permissions.
A clientv3 with `Config.Token` cannot resume a watch once its JWT has expired, so rebalancing, drains and slow links do not move it. A member that cannot serve it relays it from a peer. It ends if that member stops or reaches no serving peer.

A password change or the deletion of a user invalidates that user's tokens, and no other auth change does. clientv3 then
logs in again by itself. A token takes precedence over a certificate. The JSON API takes the token in the `Authorization`
header, with or without `Bearer `.

JWTs have etcd's claims `username` and `revision`. `exp` and `credential_id`, which ties them to one password, are optional. The methods are `HS*`, `RS*`, `PS*`, `ES*` and `EdDSA`. With
only `pub-key`, a member verifies tokens that are issued elsewhere.

#### Logins

Every login needs the current password. clientv3 logs in for each stream, and from its second login its token carries a
*login proof*, an HMAC of the password. With it any member checks the password without bcrypt, even after all have restarted.
Such a token and the proof's key allow fast guessing of the password, so that key is in no data directory or backup. For JWTs it is `priv-key`.
For simple tokens, members share it over the peer port, and store it in `--host-record-dir` and `--marker-dir`. Keep those out of volume snapshots. One that is inside the data directory gets no key.

Other logins run bcrypt (`--bcrypt-cost`) once for each user and member, on at most a quarter of the member's CPUs.
Clients with an earlier token go first. These have no proof:

- a new client's first two logins;
- the first login after all members have lost both of those directories;
- clientv3 3.5 after a member has rejected its expired token, which it then discards.

At about 60 ms each, five 8-core members take two minutes for 19,000 such logins, and a lease whose client waits
meanwhile can expire. For a large fleet, prefer certificates, which need no login.

After 10 different wrong passwords in a minute for one user from one address, a member runs bcrypt for the right one too, after all other logins.
Guessing is therefore no faster than bcrypt, and no account is locked. Clients with an earlier token are counted apart. An IPv6 /64 is one address, and so is loopback.
These logins take turns by connection, and fail with `too many requests` beyond 1,024 on one connection or 10,000 in all. Clients of one proxy share its address and connections.
