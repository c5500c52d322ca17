# etcd's habits

## Problem

A model reduced public charts, operators and entry points to their steps, and ran them on release 0.4.0. Six of those that work with etcd still failed after the changes to restores.

| Step | Choice | Rejected |
|---|---|---|
| A generated file has a key of another release or fork | Log it. Refuse it within two edits of a known key, above one, or if it is about security. | Ignoring all, as etcd does: `data_dir` would start an empty store, and a misspelled section would turn off TLS |
| `--max-request-bytes` of 100 MiB | Lower it to 32 MiB, and log that | Larger log entries |
| An entry point waits for etcd's log messages | Use etcd's texts for a peer connection and a removal, and its JSON fields | A second line for each, which would repeat the first |
| An alert on the used share of the database | Omit the free files, as etcd omits its preallocated log. The 50 MB that were reported for 15 MB of values included one of them. | A `Defragment` that deletes those files, which the log creates again |
| A template reads four more metrics | Export them, and the counts of leases | Constant zeros for those that mean nothing here |
| One pod restarts with three in `--initial-cluster`, and the others call `member add` before they start | See below | |

## Growth from one member

A sole voter without a marker waits for listed peers that it does not know, because its directory may be a copy from before they joined. Those peers wait for their `member add`.

| Option | Result |
|---|---|
| Serve once the voter and the peers with a `member add` are a majority of the list (f2c20e43) | Removed. A testing model rolled the voter back after the growth to three. One `member add` made it answer that an acknowledged key did not exist, while both other disks had it. |
| Require the call for every listed peer | Rejected. The call does not prove that the peer is empty, and a script that adds one peer at a time still waits. |
| A timeout, or the age of the last clean stop | Rejected. Neither proves anything. |
| **Wait, unless `--initial-disk-copies` or `member disk-copies` is 0** | The model's case "from 1 voter, 2 changes" has no copies and no such wait. |

No rule serves that script by default and is safe. Take a copy of the stopped voter, let the cluster grow, and return the copy to a new pod while the second member is replaced and the third
is unreachable. The voter then has the same files, flags and messages as in the script. The [Helm chart](helm-chart.md) does not wait, because its empty pods answer.

## Flags without effect

| Flags | Decision |
|---|---|
| Lease checkpoints, log rotation, `--debug`, `--socket-reuse-port` | Implemented |
| `--unsafe-no-fsync` | Still syncs. The restart rules assume that a synced entry survives. |
| `--strict-reconfig-check=false` | An addition never endangers the quorum here, and the removals that are refused would end it |
| `--wal-dir` | The log is the store, so it would move all data |
| `--self-signed-cert-validity` | The certificate is generated at each start, and nobody verifies it |
| `--enable-v2` | It needs another API |
| The others | They tune parts that do not exist, or checks that are always on |
