# After a lost quorum

**Problem.** Three of etcd's runbooks failed on release 0.4.0: `--force-new-cluster` stopped the start, a survivor gave no backup, and three restored members of five stayed `forming`.

## `--force-new-cluster`

| Option | Result |
|---|---|
| Append removals of the other members to the log, as etcd does | Rejected. The cluster ID stays, so a returning majority serves a second history under it, and revisions repeat. Every restart rule would need a case for it. |
| **Restore the member from its own state** | **Chosen.** The [succession](restore-succession.md) stops old members, and the [jump](revision-gaps.md) covers lost revisions. No consensus rule changes. It costs two passes over the data and space for two copies. |

- **The flag stays in a unit file.** It acts only if the previous start lacked it. A record of the forced cluster alone would not do: a member that joins on an empty directory with the flag would force a cluster at its next restart.
  The marker is therefore written at every start with the flag, and lies outside `member`, which wipes delete.
- **The flag is set on all members.** A restore alone would form one cluster for each, because they share no peer URL. A forced member therefore asks the old cluster's members, and waits or stops (`formation/forced.go`).
  Two that cannot reach each other both serve, as on etcd.
- **The flag is set by mistake.** The check needs the peer transport, so it follows the replacement. The earlier state is therefore kept.

## A survivor's backup

A fallback inside `Maintenance.Snapshot` would let `etcdctl snapshot save` work. It was rejected: a member cannot tell a lost quorum from its own isolation, so a backup job would save the same stale state for days and report success.
The explicit command uses HTTP, because no token can be issued without a leader. It saves the applied state. The log's later entries can hold acknowledged writes, but applying them needs a second copy of the index, so the command names them.
With 2 million values of 4 KB, it took 112 s for a file of 2.0 GB, including the verification (one run on 12 vCPUs of a busy machine). `--force-new-cluster` had not finished at that size when the run ended, about 50 s after its start.

## A restored majority

| Option | Result |
|---|---|
| A cluster ID from the file and the flags, as in etcd | Rejected. Two restores of one file would be one cluster, and members of the first would vote in the second. |
| Lock the first majority that a member sees | Rejected. Members that lock different sets never agree. |
| **The set of founders only grows** | **Chosen.** `formation.go` has the invariants, and `TestMajoritiesOfRestoredMembersFormOneCluster` checks them with lost and delayed answers. |

A member that starts later is no founder, so it is stale until it has caught up. The majority waits 3 s, so that members which start together are all founders.
`model/` has no formation, and no rule of elections changed. Its first state did: the cases with `lateVoters` begin with those members stale, and with no generation named for them.
If a founder dies in the few rounds of the agreement, the others [form the cluster with it](bugs/bug-1510-death-during-restored-formation.md).

A founder that returns to its restored directory could form a second cluster with the absent members, and lose the first one's writes. Its host record has the first cluster's origin, so it then waits for that cluster's members.
A cluster that begins empty still needs all: it has no origin by which to recognize that case.
