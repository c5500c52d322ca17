# Large operations

**Problem.** The operations benchmark had run only at a tenth of its sizes. Each operation should take half of etcd's time
and keep other clients' write p99 under 100 ms.

Figures are in ms, from five members with a sync of p50 2 ms under 3,000 writes/s, on a 32-core VM. They are single runs
unless several are listed.

## What broke at full size

| Operation | Before | Cause | Change | After |
|---|---|---|---|---|
| Delete 100,000 keys | 132, p99 105 | One tree descent and random timeline inserts per key | [Sequential in both](mvcc-index.md#range-deletes) | 35, p99 41 |
| One key, 40,000 connections | p99 242 | 8,000 runnable senders per member | [Wake them in groups](watch-delivery.md#fan-out) | p99 29 |
| 40,000 leases expire | 794 late | 500 leases per entry, and a round and a commit for each | 2,000 per entry | 112 late, p99 14 |
| Create 300,000 watches | p99 158, 141, 116 | Creation took every processor | 200,000 requests/s per member | p99 96, 85, 68 |

In the first three rows, "before" had 22 cores of a shared VM and "after" had all of a quiet one, with the new gRPC server.
Those rows overstate each change's own gain. The last row alternates two consecutive commits. There the creation itself slowed from
435, 318, 319 to 580, 410, 527. Its p99 is still near the limit, and the generator's share of it is not known.

The benchmark renews its leases over half a second, which hid part of the expiry's delay. With simultaneous deadlines and
5 ms links, the simulator still had 18,500 of 40,000 leases 1 s after their TTL. No earlier test had enough leases.
100 stuck watchers had no effect (p99 12).

## Beside etcd

At `a35408d`, before the pacing of watch creation and the read-ahead of RangeStream:

| Operation | steadykv | etcd | Ratio | Write p99, steadykv / etcd |
|---|---|---|---|---|
| List 1,000,000 keys | 14,587 | 30,215 | 2.1 | 15 / 256 |
| RangeStream of 1,000,000 keys | 7,772 | 9,905 | 1.3 | 14 / 53 |
| Delete 100,000 keys | 35 | 506 | 15 | 41 / 623 |
| Create 300,000 watches | 608 | 1,105 | 1.8 | 135 / 108 |
| Replay 100,000 events | 462 | 2,372 | 5.1 | 13 / 1,114 |
| 10 puts to a key with 40,000 connections | 1,989 | 4,811 | 2.4 | 29 / 549 |

## Lists are bound by the client

A profile of the stock client shows 6.4 µs per 4 KB key to join and decode a page of 10,000, and the benchmark's check adds
2.6 µs. A client asks for the next page only afterwards, so a million keys take 9 s before any transfer or server time.

- **Decompressing in parallel, in cache-sized groups, gained nothing measurable**: 200,000 keys took 3,059, 3,213 and 3,098
  against 3,110. It stays because it moves the copying of values, and the allocation for it, out of the scan's lock holds.
  The store now builds a page in 16 ms. The guess that this would give a third of the time was wrong.
- **Reading the next page ahead** was not built. A client that balances over endpoints asks another member for it.

A stream overlaps the server with the client, whose one decoding goroutine took 5.0-5.6 µs per key in that profile.
That is about the whole time of a stream, so 2x etcd is at the edge of what any server can do.

- **Smaller chunks are slower.** For 200,000 keys, chunks of 4 MB, 1 MiB, 200 KB, 60 KB, 20 KB and 8 KB took 1,018, 1,125,
  1,472, 1,904, 1,953 and 2,323. The guess was that they would stay in the client's cache. grpc-go clears a buffer of 1 MiB
  for each message above 32 KiB. The size stays 1 MiB.
- **Reading the next chunk during a send**: 300,000 keys took 1,421, 1,516 and 1,442 against 3,403, 2,276 and 2,269. grpc-go's
  writer goroutine had provided that overlap, and the new server's `SendMsg` does not.

## Creating 100 watches

The ratio of 0.7 was noise, and not a confirmation round: creation needs none. steadykv took 1.5-5.0 and etcd 2.5-7.1 in
several runs. Both only open a stream and answer locally, so no 2x is to be expected.

## Renewing 100 leases

Control builds of `0be5d97` ran `lease-renew` with 20,000 keys, three times each, alternately. Times are in ms.

| Variant | steadykv | etcd |
|---|---|---|
| Unchanged | 5.0, 4.8, 5.4 | 6.1, 6.3, 6.2 |
| The streams are open before the measurement | 4.6, 4.5, 4.5 | 4.4, 6.0, 7.5 |
| No batching delay | 4.4, 4.7, 4.4 | |
| A member answers without asking the leader, which is incorrect | 3.0, 3.3, 2.9 | |

The guesses were the batching delay and the opening of streams, and each explains about 0.5 ms. Half of etcd's time is 3.1 ms, which leaves nothing for the renewal itself.

## etcd's lease rows

The benchmark stopped there. The first guess was that etcd grants slowly, and bounding the grants changed nothing. It
revokes slowly: 100 revocations took 698 ms, and 1,732 took 11.9 s on three members, where 40,000 grants took 5.2 s.
The cleanup of 40,000 leases would take minutes. The benchmark now stops
revoking after 10 s and reports the count, and waits 10 s beyond the TTL for expiries.
