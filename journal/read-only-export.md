# Exporting the last copy

## Problem

Export opened a directory as the server does. On a damaged one it moved the files to the quarantine and refused. It also stopped at the last
applied index in the log, which is recorded only with the next write: after one put and SIGKILL it exported no key. The only test stopped its member cleanly,
which records that index.

## Decisions

- **A file system that cannot write**, under the server's own recovery code, instead of a mode in each step.
- **The log's tail is applied.** An acknowledged write can be in the tail of every member. The cost is that a deposed leader's uncommitted writes are exported too.
  In the test, it and a current member both reach revision 3, so the former advice, to take the highest revision, was wrong. Export prints the term and index, which Raft compares.
- **No replay on an incomplete state.** A compare with a missing key has another result, and shifts every later revision. So a damaged frame ends the replay, and
  a damaged block of keys yields the other blocks as of the checkpoint. Each export is a state that existed, less a list of keys.
- **Blocks decode alone, and are small.** Keys were prefix-compressed across blocks, and one inverted byte in the first block cost every key of the test. In a
  checkpoint of 0.2.0 it still costs the following keys with the same first byte.
- Correcting one byte from a block's CRC was not built. For 1 MiB, 6% of all syndromes look like one wrong byte (calculated), so it would produce wrong keys.

The test inverts bytes in, truncates and removes the files of a directory, and compares each export, less what it reports, with the state after the entry that it names.

With 1 MiB zeroed in the middle of a 6.4 MB checkpoint of 300,000 keys, export recovered 248,891 keys, and 149,009 from a directory that 0.2.0 had
written and quarantined (one run each). Both lacked the 960 or so entries after the checkpoint.

## Rules and limits at 0cbe9992

### After the quorum is lost for good

Acknowledged writes that no survivor has are lost. Make sure that the lost members do not serve elsewhere, and take one of three ways.

#### Continue from one survivor

1. Run `steadykv status --endpoints SURVIVORS`. Choose the member whose log ends at the highest term, and then index.
2. Stop every survivor.
3. Start that member with its usual flags and `--force-new-cluster`. It needs free space for two more copies of its data, and then serves alone.
4. Remove the flag from its unit file. While it stays, restarts ignore it; the file `force-new-cluster` in the data directory records that.
5. Empty the other data directories, and [add](../docs/operations.md#changing-the-membership) each machine.
6. Delete `before-force-TIME` in the data directory. It has the earlier state, which you can export.

This is a [restore](../docs/backup.md#restoring) of the member's own state, so revisions jump and [old members stop](../docs/backup.md#the-replaced-cluster). The member exits if the old cluster still serves,
or another survivor has formed a new one. It waits while a running survivor's log ends later, or has the flag too. It refuses damaged data.

#### Back up a running survivor

1. Run `steadykv snapshot save backup.db --without-quorum --endpoints SURVIVORS`, with `--user` if auth is enabled.
2. If it names log entries that the file lacks, prefer one of the other two ways.
3. [Restore](../docs/backup.md#restoring) the file. A majority of the listed members is enough to serve.

Without that flag, and with `etcdctl`, a backup needs a quorum, so that a member that is cut off never returns a stale one.

#### Export a stopped survivor

```sh
steadykv snapshot export m1.steadykv exported.db
```

Export every survivor, and restore the file with the highest **term, and then index**. If the survivors are a majority, it has every
acknowledged write. It can also have writes that were never acknowledged; `--committed-only` omits those, and the last acknowledged ones.

Export changes nothing in the directory, which can be mounted read-only. It reads quarantined data if you name that subdirectory,
or if the member has not replaced it. It prints a `Missing:` line for each loss, and then writes the file only with `--allow-incomplete`.

| Damage or condition | Missing |
|---|---|
| A log frame, or an entry that fails to apply | That entry and all later ones |
| The log's last write | That write. A crash in an unacknowledged write looks the same, and is reported too. |
| The log's last segment | Its writes. The loss is unnoticed if an earlier release began that segment, or if power failed just after its first write. |
| A value, or a segment before the checkpoint | Each key whose current value is affected, and the history up to it |
| The checkpoint | Nothing, if the log is whole or only the list of segments is damaged. Otherwise a range of keys or the leases and auth, the history, and the writes after the checkpoint. |
| An unfinished catch-up | The history; before the cutover, also one consistent revision |
