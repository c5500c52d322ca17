# Journal

Each file records one decision or investigation: the problem, the options with their figures, what failed, and the choice.
A file describes the code at the commits that it names; [docs/](../docs) describes the current code. [bugs/](bugs) has one file for each numbered bug.

## Consensus and restarts

- [A Raft core of our own](own-raft-core.md)
- [One deterministic replica, driven by goroutines or by the simulator](deterministic-replica.md)
- [The applier, the API's interfaces and the parts of a Replica](replica-parts.md)
- [One type per protocol in the Raft core, and shared steps](raft-protocols.md)
- [Election timing](election-timing.md)
- [Restart and promotion rules](restart-rules.md)
- [One model of the restart rules](restart-model.md)
- [Telling a member's disks apart](disk-identity.md)
- [How many disks may come from copies](disk-copies.md)
- [Revision gaps](revision-gaps.md)
- [The order of abandoned writes](abandoned-writes.md)
- [Batching of requests in the consensus loop](batching.md)
- [Wakeups and CPU per write](wakeups.md)
- [The CPU time of a write, second round](write-cpu.md)
- [Where the time goes](where-the-time-goes.md)
- [Stalls during garbage collections](collection-stalls.md)
- [The lease clock](lease-clock.md)
- [Lease grace](lease-grace.md)
- [Lease checkpoints](lease-checkpoints.md)
- [Learners as the serving tier](replica-feed.md)
- [Bounds of the feed](replica-feed-bounds.md)
- [Joins, growth and failures of replicas](replica-capacity.md)
- [200,000 agents on replicas](replica-fleet.md)
- [State machine: deduplication, lease deadlines and hash checks](state-machine.md)

## Clusters and versions

- [A wiped member that names only itself](wiped-founder.md)
- [A durable record outside the data directory](host-record.md)
- [A restore stops the cluster that it replaces](restore-succession.md)
- [After a lost quorum: a forced cluster, a survivor's backup, a restored majority](lost-quorum.md)
- [The cluster version](cluster-version.md)
- [Migrating clusters of version 1 and 2](migration.md)

## Storage

- [The log is the store](log-as-store.md)
- [How much a log sync covers, and how many run at once](log-syncs.md)
- [The MVCC index](mvcc-index.md)
- [Cache misses in apply, trim, checkpoints and restart](index-cache-misses.md)
- [Ranges over deleted keys](deleted-keys.md)
- [Turns at maintenance, and less of it](maintenance-turns.md)
- [What stalled the applier, and the spikes at compactions](applier-stalls.md)
- [The state is in DATA_DIRECTORY/member](member-directory.md)
- [Telling a torn tail from corruption, and an old disk from a current one](torn-tail-or-corruption.md)
- [Error classes](error-classes.md)
- [Repairing a damaged value](value-repair.md)
- [Quotas that follow from memory and disk](quota.md)
- [Limits, usage by prefix, and the reserve under `NOSPACE`](limits.md)
- [Page faults on a slow disk](page-locking.md)
- [Buffers for entries](entry-buffers.md)
- [Transferring state in logical chunks](catch-up-transfer.md)
- [Followers that forward the leader's entries](entry-forwarding.md)
- [Serving a lagging member from the log on disk](disk-log.md)
- [Bounding an import that never overtakes the writes](catch-up-rewind.md)
- [Readiness includes the history](readiness-and-history.md)
- [Backup format and restore](backup-format.md)
- [Backups in etcd's format](etcd-format.md)
- [The serial stages of backup, restore and catch-up](bulk-transfer.md)
- [Continuous backup](continuous-backup.md)
- [Recovery procedures at 8 GB](recovery-at-8-gb.md)
- [Exporting the last copy](read-only-export.md)

## Peers and health

- [Peer transport: TCP until the link degrades](peer-transport.md)
- [Peer links: faults of UDP alone, path MTU, connection direction and message size](peer-link-faults.md)
- [Checksums between members](checksums.md)
- [Slow, stalled and cut links](slow-links.md)
- [A sudden rise of the round trip](sudden-delay.md)
- [Health verdicts and the handoff policy](health-verdicts.md)
- [Zones, priorities and delays that move](zones.md)

## Routing and the proxy

- [One routing policy](routing-policy.md)
- [What a slow member does with its clients](serving-modes.md)
- [What happens to a call that a member cannot answer](call-routing.md)
- [Moving clients off a member](client-drain.md)
- [Draining only the clients that have an alternative](selective-drain.md)
- [One budget for moving clients](move-budget.md)
- [A CPU quota far below the load](cpu-starvation.md)
- [CPU steal on all members](cpu-steal.md)
- [Stock clients leave a lossy or starved member](leaving-quickly.md)
- [A follower takes over from a slow leader](takeover.md)
- [The fault matrix with stock clients](stock-matrix.md)
- [Clients other than clientv3 with all endpoints](other-clients.md)
- [A proxy's choice of members and copies](hedging.md)
- [Backing off from a delay that members share](shared-delay.md)
- [Telling the cluster from a copy of its volumes](proof-for-each-connection.md)
- [Streams and tokens behind the proxy](proxy-streams.md)
- [The Go package, replicas and probes](go-package.md)
- [The clients of a slow zone](slow-zone-clients.md)
- [The fault matrix of the Go package and the proxy](package-matrix.md)
- [Why members do not forward through the proxy's client](member-forwarding.md)

## Calls and watches

- [A gRPC server transport of our own](grpc-server.md)
- [CPU and memory of the client API](grpc-cpu.md)
- [CPU of the write path](write-path.md)
- [Idle connections](idle-connections.md)
- [One model for what clients may use](admission.md)
- [Overload](overload.md)
- [The share of the capacity in an overload](overload-capacity.md)
- [Fairness in an overload](fairness.md)
- [Floods of small calls and of lists](floods.md)
- [Floods beside the full reference load](floods-full-size.md)
- [Naming the source of load, and members with too little memory](top.md)
- [The memory of a request](request-memory.md)
- [Mass expiry and large deletes](mass-expiry.md)
- [Observers and waiters](observers-and-waiters.md)
- [Watch delivery](watch-delivery.md)
- [Watch memory](watch-memory.md)
- [Watches of a fleet](watch-fleet.md)
- [The change ring, and back pressure from watches](change-ring.md)
- [Evicting expensive watches, and back pressure from the dispatcher](watch-back-pressure.md)
- [Resuming idle watches of clientv3](idle-watches.md)
- [Resuming the watches of a dead member](watch-resumption.md)
- [Changed watches first: unverified watchers](unverified-watchers.md)
- [GOMAXPROCS and the collector after the fleet's rewrite](runtime-defaults.md)

## Security

- [Where permissions are checked](auth-enforcement.md)
- [Streams on a member that lags behind an auth change](current-auth-state.md)
- [Waves of logins](login-waves.md)
- [Telling members from clients under one authority](peer-authentication.md)

## Test methods

- [The whole-system simulator](simulator.md)
- [Planted defects](planted-defects.md)
- [Fault testing on real processes](fault-testing.md)
- [Faults of a whole machine](fault-injection.md)
- [Compatibility testing](compatibility-testing.md)
- [Older clients, servers and snapshots](older-etcd-releases.md)
- [etcd's habits](etcd-habits.md)
- [The Helm chart](helm-chart.md)
- [Checking the proxy](proxy-checks.md)
- [Running routing, admission, quotas and the proxy together](integration-check.md)
- [The long check](final-check.md)

## Measurements

- [Final figures](final-figures.md)
- [Benchmark method](benchmark.md)
- Full tables of earlier commits: [reference load](figures/benchmarks.md), [faults](figures/faults.md), [beside etcd](figures/performance.md), [fleet](figures/fleet.md), [scale](figures/scale.md)
- [The lean load generator](lean-generator.md)
- [v0.1.0: the first working cluster](v0.1.0.md)
- [Large operations](large-operations.md)
- [Fault runs of earlier commits](fault-runs.md)
- [Routing faults at the reference rates](routing-runs.md)
- [Faults through proxies at the reference rates](proxy-runs.md)
- [The fleet benchmark](fleet-benchmark.md)
- [The fleet on one machine](fleet-one-machine.md)
- [The fleet on separate machines](fleet-separate-machines.md)
- [A fleet in a disruption](fleet-disruptions.md): [a lost quorum](quorum-loss.md), [a rolling restart](rolling-restart.md) and [a reconnection](fleet-reconnection.md)
- [Raising the load on separate machines](scale.md)
- [A lossy follower on separate machines](lossy-follower.md)
- [Power loss on separate machines](power-loss.md)
- [What the bug fixes cost the main job](cost-of-the-fixes.md)

## Reviews, all by models

- [Design review](design-review.md)
- [Safety review](safety-review.md)
- [Review of the restart rules and the lease clock](restart-review.md)
- [Review of the operator's command and of lost values](recovery-review.md)
- [Review of routing, and the sweeps](routing-review.md)
- [Review of the code for a fleet](fleet-review.md)
- [Audit of the code outside the simulator](code-audit.md)
- [Review of the tests that the safety work changed](safety-test-review.md)
- [Review of loosened fault tests](loosened-tests.md)
- [Failures that were seen once, and the race-instrumented suites](unexplained-failures.md)
- [Suspected bugs](suspected-bugs.md)
