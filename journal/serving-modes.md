# What a slow member does with its clients

**Problem.** Stock clients send a fifth of their requests to the slow member. Prototype measurements with clientv3 showed
one error that makes it retry a write on its next endpoint with no failure and no duplicate: `Unavailable` with the text
`there is no connection available`. But a client with one endpoint, as in kubeadm's stacked layout, retries on the same
member 100 times and then fails, and other languages' clients do not retry at all.

**The first plan** had two behaviours: serve, or redirect when lagging. Two faults break it.

- A disk that hangs for good fills the buffer of unsynced entries in 8 to 20 s at the reference load. The member then
  stops receiving entries, and a one-endpoint client would fail for good although the links are fine.
- A member behind 200 ms of delay must shed multi-endpoint clients to keep p99, but a member at a distant site would then
  never serve its own local clients.

**Choice.** Five modes (`internal/replica/mode.go`). `forward` proxies to a peer, and starts at 75% of the buffer so that
writes in flight still finish locally. The two `deflect` modes redirect only clients that evidently have another endpoint.
Proxying was rejected as the general answer: under a bandwidth cap or during a catch-up it loads the very link that is short.

**Lag is relative.** It is the time since a quorum of peers reported an applied index that this member has not reached.
Lag against the leader's commit index would make all five members end their watch streams at once after one large range
delete. With the relative measure only a minority can lag.

Calls move at 40 ms of lag, but streams only at 500 ms, because moving a stream recreates its watches one by one.
