# Recovery procedures at 8 GB

## Method

`steadykv-bench load --lean-client` filled one member on tmpfs with 2 million keys of 4 KB: 4.3 GB in its directory, and 2.0 GB as a compact backup.
The data had no leases and almost no history, and there were no writes during the steps. Each step ran once, at `c36da682`, against etcd 3.7.4 and SeaweedFS on loopback.

**The machine was overloaded,** with a load average of 100 to 240 on 32 vCPUs. The steps had 12 of them, which they shared with each other and with other benchmarks.
The times are therefore upper bounds. The dry run, which does less than the restore, took 2.6 times as long.

After a step, the check counted the keys (1,999,485) and hashed 5,000 of them from five ranges, with values, revisions and versions. Every result equalled the source's.

| Step | Seconds | Check |
|---|---|---|
| `etcdctl snapshot save`, 8.6 GB to a disk | 45 | |
| `etcdutl snapshot status`, beside the next step | 29 | The source's revision |
| `etcdutl snapshot restore` | 42 | |
| etcd's start from that, until a put | 40 | Count and sample |
| `steadykv check-config` of that etcd | 0.1 | Exit status |
| `member add` of an empty member, until it is a ready voter | 37 | Count, sample and `hashkv` |
| `--force-new-cluster` on one of those two members, until a put | 171 | Count, sample and member list |
| `backup run` to S3, until the full backup is verified | 141 | |
| `backup extract` from S3 | 93 | By the last row |
| `backup restore-keys --dry-run` of 99,971 deleted keys | 144 | It reports them, and the count is unchanged |
| `backup restore-keys` | 56 | Count; all values of the prefix equal those of the last row |
| Two concurrent `snapshot restore` of the extract, and a put on two of three members | 36 | Count and sample on both |

The Helm chart itself did not run with this data. It grows a cluster by the join of an empty member.

## Findings

- `--force-new-cluster` logged nothing during its export, the first 121 s. It now logs the bytes that it has written. The check of the values before that still has no progress line.
- `backup run` logs only the start and the end of a full backup.
