# 200,000 agents on replicas

## Question

Do five voters in three zones and a tier of replicas carry 200,000 agents with mutual TLS, 75,000 writes/s, ten updates a second of a key that all watch,
and a slow zone? The goals are a write p99 under 100 ms, the shared key everywhere within 1 s, and no lost lease.

One machine cannot answer that. On it, an agent's client needs about 55 µs for a response of a watch, 150 µs for a call, and 0.3 MB. A replica needs about 25 µs
and 60 µs, and has 20,000 descriptors. So the full load needs about 60 cores for the agents, 36 replicas for their 400,000 connections, and headroom for both.

## State

**It has not run.** It was to follow the goals for one machine, of which [two are not established](replica-capacity.md). The largest fleet on replicas so far had 9,000 agents and 15,000 writes/s.
These commands were rehearsed on one machine, with five voters, six replicas, three generators and 120 agents:

```sh
steadykv-bench fleet-authority ca
# On each voter. A replica adds --join $VOTERS, and has its index among the replicas' peer addresses.
steadykv-bench fleet-member --authority ca --index $I --client-address $HOST:2379 --peer-addresses $PEERS --echo-address :2382 --server "steadykv --zone $ZONE"
# On each generator. Slow a zone at the line READY.
steadykv-bench fleet --authority ca --endpoints $VOTERS --replica-endpoints $REPLICAS --echo-addresses $ECHO_ADDRESSES --coordinator $FIRST_GENERATOR:2390 \
    --shard-count $COUNT --shard-index $J --package --agent-zones $ZONE --agents $AGENTS --write-rate $RATE --value-size 256 \
    --update-interval 100ms --compaction-interval 20s --windows none,external
```

Start with a sixth of the agents, to measure what the network adds to the costs above. What to examine, from the code:

- Each agent has a session of 8 request slots, so the table of 2^21 slots holds 262,144. Beyond that, writes evict each other's sessions. Every member's applier looks a session up twice for each write.
- Both connections of an agent are in its zone. If a slow zone's replicas redirect, its agents dial other zones, which gains nothing if they are in that zone too.
