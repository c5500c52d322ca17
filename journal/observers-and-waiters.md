# Observers and waiters

**Problem.** Each observer of an election watched all contenders, and read and sorted them at every event. 500 contenders that joined
before 500 observers caused 250,000 reads, and a proclamation waited behind them. The only test had one observer and two contenders.

1. An observer watches only the leader's key, and reads only when that key is deleted.
2. A search for the oldest or newest key copies one key: under 1 KB among 1,000 keys, against 144 KB. A tie still takes the full sort,
   because only that picks etcd's key. This also serves clientv3's own locks.
3. Such searches run on a third of the processors, because all waiters search at once.

`steadykv-bench operations --operations observe,resign,lock`: five members with `GOMAXPROCS=6`, and 1,500 writes a second from bystanders.
Times are in ms, with the worst run's p99 of the bystanders' writes in brackets.

| Operation | 0.2.0 | Steps 1 and 2 | All three | etcd |
|---|---|---|---|---|
| observe, 500 | 1950, 2053, 1791 (15) | 3.7, 4.5 (7) | 3.9, 3.8, 4.6 (8) | 4.0, 5.0, 5.8 (11) |
| observe, 5,000 | | 58, 59 (5) | 59, 59 (5) | |
| resign, 500 | | 24, 24 (7) | 26, 21 (11) | |
| resign, 5,000 | | 272, 182 (56) | 356, 386 (11) | |
| lock, 500 | | 634, 520 (8) | 604, 533 (7) | 700 (42) |
| lock, 5,000 | | 1464, 1013 (238) | 1448, 1265 (35) | Trial interrupted after 60 s |

Empty cells were not measured. Step 3 slows a large resignation, and keeps bystanders under 100 ms.

A change of leader still costs one search for each observer. Sharing it would need a permission check apart from the read, and was not built.
