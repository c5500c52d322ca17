# 200,000 agents on replicas

## Question

Do five voters in three zones and a tier of replicas carry 200,000 agents with mutual TLS, 75,000 writes/s, ten updates a second of a key that all watch,
and a slow zone? The goals are a write p99 under 100 ms, the shared key everywhere within 1 s, and no lost lease.

One machine cannot answer that. On it, an agent's client needs about 55 µs for a response of a watch, 150 µs for a call, and 0.3 MB. A replica needs about 25 µs
and 60 µs, and has 20,000 descriptors. So the full load needs about 60 cores for the agents, 36 replicas for their 400,000 connections, and headroom for both.
A sixth of the agents runs first, to measure what the network between the machines adds to those costs.
