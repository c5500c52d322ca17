# etcd's habits

## Problem

A model reduced public charts, operators and entry points to their steps, and ran them on release 0.4.0. Six of those that work with etcd still failed after the changes to restores.

| Step | Choice | Rejected |
|---|---|---|
| A generated file has a key of another release or fork | Log it. Refuse it within two edits of a known key, above one, or in a TLS section. | Ignoring all, as etcd does: `data_dir` would start an empty store, and a misspelled section would turn off TLS |
| `--max-request-bytes` of 100 MiB | Lower it to 32 MiB, and log that | Larger log entries |
| An entry point waits for etcd's log messages | Use etcd's texts for a peer connection and a removal, and its JSON fields | A second line for each, which would repeat the first |
| An alert on the used share of the database | Omit the free files, as etcd omits its preallocated log. The 50 MB that were reported for 15 MB of values included one of them. | A `Defragment` that deletes those files, which the log creates again |
| A template reads four more metrics | Export them, and the counts of leases | Constant zeros for those that mean nothing here |
| One pod restarts with three in `--initial-cluster`, and the others call `member add` before they start | See below | |

## Growth from one member

A sole voter without a marker waits for listed peers that it does not know, because its directory may be a copy from before they joined. Those peers wait for their `member add`.

Such a call says that the peer has no data. Once the voter and those peers are a majority of the list, it serves: if its directory is an old copy nevertheless, most disks are lost.
A timeout, or the age of the last clean stop, would prove nothing. With auth the wait remains, because the caller cannot be checked yet. So it does for a script that first needs
a linearizable `member list`, or that adds one of four peers and waits for it. The [Helm chart](helm-chart.md) has none of these problems, because its empty pods answer.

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
