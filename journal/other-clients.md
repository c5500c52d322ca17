# Clients other than clientv3 with all endpoints

## Problem

`steadykv-bench clients` compares eight kinds of client with etcd. Its first runs had these regressions. The tests used delay or isolation,
never loss or a full queue, and never a JSON client together with a DNS name.

| Symptom | Cause | Change |
|---|---|---|
| At 1 Mbit/s, each client that stayed lost its lease (etcd: none) | The peer link's round trip was 4.2 s. A lagging member only forwarded renewals, with a 1 s timeout, and no forwarding connection opened. | After a failed forward, the renewal also goes to the leader as a datagram, every 500 ms. The leader copies the answer to a datagram if its channel is behind. |
| Under loss, a clientv3 with one endpoint failed up to 221 calls and lost its lease | It got a GOAWAY with the other clients of its address, and had to reconnect over the lossy link. | The endpoint check, below. A trial also waits for a lost preface. |
| HAProxy over HTTP/2 failed 21 calls under a delay | Probably its new connection was held, in place of a clientv3's from the same address. It did not recur in the next run, so only a test shows the mechanism. | A connection that disables server push, or has OpenSSL's ClientHello, is not grpc-go's and is never held. |
| JSON calls were refused during a drain | A refactoring had dropped the call that records them. | Restored, with a test of the whole path. |
| python-etcd3 failed 603-674 calls in a rolling restart (etcd: 431-507) | It tries again about 1 s after a refused connection. Each stop took 1.0 s, waiting for another client's old keepalive stream. | The grace period counts from the start of the stream. A stop takes 0.2-0.5 s. |
| A first request above 256 KB could fail | The final GOAWAY followed after 25 ms, while the first was still in transit. | It waits for TCP's acknowledgement, for at most 500 ms. |

## The endpoint check

Reconnecting under 30% loss takes seconds, so no trial is good enough: the client must not get the GOAWAY.

| Option | Verdict |
|---|---|
| Proof by a redirect for every connection, during the drain | Not built. It adds two round trips on the faulty link to every drain. Used for up to 32 busy, unchecked connections with a stream. |
| A redirect while healthy | Logs a warning in every client |
| `REFUSED_STREAM` on any call | Fails a write that two members refuse |
| Chosen: `REFUSED_STREAM` on a read, with the members taking turns by their clocks | Silent. If clocks differ, clientv3 repeats the read and logs a warning. |

A client that reads one key often would seem to return each time, so only a single, prompt arrival counts. A client that never reads
is still classified by counts and trials.

## Wrong guesses

- *A catch-up saturates the 1 Mbit/s link.* The member logged none.
- *Closing the listener is what saves the leases behind a DNS name.* It hid the loss of renewals. With datagrams, those clients stay and keep their leases.
- *Waiting 500 ms for the ping is free, because only the first GOAWAY stops new calls* (fb9a23b). Under 30% loss the worst second was 1,917 ms against 565 (one run each),
  and a starved member would accept its whole backlog. Waiting for the acknowledgement instead gave 532-1,147 ms against 598-918 without any wait,
  and at 5 Mbit/s 15-113 failed calls against 11-72 (three runs each, 2,000 writes/s, saturated CPUs). A small cost is possible.
