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
- *With 100% loss, HAProxy over HTTP/2 loses more leases than on etcd.* It did with five clients. With 40 it lost 12 and 5, and 9 and 9 on etcd:
  about the fifth whose stream happens to be on that member.

## Comparison

    steadykv-bench clients --scale 0.005 --clients 4 --agents 5 --warmup 2s --duration 20s --cooldown 0s --lease-ttl 15s --renew-interval 5s --compaction-interval 1m --faults ...

Five clients of each kind make 10 calls/s each, and one of them starts on the faulty member. Twelve clusters ran side by side, on tmpfs and with raised priority, on a
shared 32-core machine; one of etcd's runs was earlier, at normal priority. The first run used c40d301 and the others 7e463b0. Three attempts without that priority, at load averages
of 350-1,400, starved the servers and were discarded. Not run: the slow block device, a 45 s pause, and milder quotas and caps.

steadykv failed no call and lost no lease under `quorum-loss`, or with these on the leader or a follower: `cpu-quota=5%`, `delay-all` (200 and 70 ms), `delay-out`, `disk-stall`,
`freeze=3s`, `loss`, `pause-periodic` (both periods) and `repeated-request`. Below, a cell is steadykv / etcd: the range of failed calls, with lost leases in parentheses.

| Fault | Runs | Patroni | python-etcd3 | JSON | One endpoint | Round robin | HAProxy TCP | HAProxy HTTP/2 | DNS name |
|---|---|---|---|---|---|---|---|---|---|
| `bandwidth-all=1Mbit`, follower | 3 / 4 | 0 / 0 | 190-195 / 185-197 | 191-196 / 186-197 | 190-197 / 186-198 | 191-197 / 186-198 | 142-164 / 186-198 | 0 / 99-135 | 190-197 / 186-198 |
| `bandwidth-all=1Mbit`, leader | 3 / 4 | 0 / 0 | 202-204 / 353-459 (0-1) | 202-205 / 352-460 (0-1) | 203-204 / 321-396 (0-1) | 199-205 / 349-462 | 158-172 / 321-397 (0-1) | 0-1 / 196-232 | 203-204 / 321-396 (0-1) |
| `catch-up=100MB`, follower | 1 / 2 | 0 / 0 | 178 (1) / 209-292 (1) | 36 / 222-310 (1) | 6 / 152-239 (1) | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| `catch-up=100MB`, leader | 1 / 2 | 0 / 0 | 154 / 209-218 (1) | 27 / 223-227 (1) | 0 / 155-157 (1) | 0 / 2-3 | 0 / 2-3 | 0 / 0-1 | 0 / 1 |
| `isolate`, follower | 1 / 2 | 0 / 0 | 203 (1) / 236-245 (1) | 202 (1) / 233-245 (1) | 202 (1) / 236-245 (1) | 202 / 238-243 | 202 (1) / 235-244 (1) | 0 / 118-120 | 202 (1) / 234-245 (1) |
| `isolate`, leader | 1 / 2 | 0 / 0 | 202 (1) / 249-255 (1) | 202 (1) / 250-254 (1) | 202 (1) / 250-254 (1) | 203 / 250-256 | 202 (1) / 250-255 (1) | 0 / 124-127 | 202 (1) / 250-253 (1) |
| `kill`, follower | 3 / 4 | 0 / 0 | 256-267 (1) / 265-278 (1) | 250-251 (1) / 250-251 (1) | 208-229 (1) / 213-230 (1) | 1-6 / 1-10 | 0-3 / 1-4 | 0 / 0 | 1-3 / 1-4 |
| `kill`, leader | 1 / 2 | 0 / 0 | 270 (1) / 310-336 (1) | 251 (1) / 273-278 (1) | 221 (1) / 258-338 (1) | 0 / 27-34 | 0 / 25-33 | 0 / 28-33 | 1 / 25-31 |
| `loss-all`, follower | 3 / 4 | 0 / 0 | 0 / 180-222 | 4-8 / 186-233 | 12-24 / 186-247 (0-1) | 6-20 / 187-232 | 0 / 186-221 | 0-9 / 80-105 | 0-45 / 190-221 |
| `loss-all`, leader | 3 / 4 | 0 / 0 | 0 / 296-346 | 5 / 295-344 | 0-12 / 272-310 (0-1) | 0-36 (0-1) / 295-346 | 0 / 273-303 | 0-12 / 88-193 | 0-12 / 275-314 |
| `loss-all=100%`, follower | 3 / 4 | 0 / 0 | 235-246 (1) / 232-276 (1) | 200-202 (1) / 220-255 (1) | 248-249 (1) / 248-250 (1) | 236-240 (0-1) / 229-242 (0-3) | 225-231 (1) / 223-273 (1) | 111-115 (0-2) / 70-110 | 99-100 (0-1) / 98-100 (1) |
| `loss-all=100%`, leader | 3 / 4 | 0 / 0 | 235-248 (1) / 254-289 (1) | 200-201 (1) / 255-270 (1) | 247-250 (1) / 269-276 (1) | 233-236 (1) / 256-273 (0-3) | 223-232 (1) / 253-269 (1) | 107-115 (0-1) / 107-126 (0-2) | 98-100 / 120-127 |
| `loss-client-port`, follower | 3 / 4 | 0 / 0 | 0-7 / 0-90 | 2-6 / 0-6 | 0-159 / 0-80 | 0-6 / 2-56 | 0-200 (0-1) / 0-9 | 0-8 / 8-206 | 0 / 0-35 |
| `loss-client-port`, leader | 3 / 4 | 0 / 0 | 0-2 / 0-109 (0-1) | 4-8 / 3-6 | 0-79 / 0-178 (0-1) | 8-9 / 0-14 | 0-3 / 0 | 0-1 / 0-120 | 0-18 / 0-19 |
| `rolling-restart` | 3 / 4 | 0 / 0 | 459-484 / 431-583 (0-1) | 12-22 / 415-424 | 0 / 1-4 | 0 / 3-5 | 0 / 0-6 | 0 / 1-3 | 0 / 2-4 |

Under `loss-client-port`, a connection either recovers or stalls for many seconds, on both servers. With 25 clients, those with one endpoint failed 323 and 15 calls
(etcd: 0 and 352), and those behind HAProxy over TCP none (etcd: 73 and 38). The run in which one of the latter lost its lease is unexplained.
It may have got its GOAWAY before HAProxy's check had failed, and returned to the member.

At 1 Mbit/s, every call that stays on the member fails, as on etcd. In all six runs the drain began only after 13-17 s.
