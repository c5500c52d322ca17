# Telling a torn tail from corruption, and an old disk from a current one

## Problem

A bad checksum at the end of a log is either a write that never finished, which must be cut, or damage to data that was
acknowledged, which must not be. Recycled files make it harder: valid old frames follow the end of the log.

## Options

1. Cut at the first bad checksum. One damaged byte then silently drops every later entry.
2. Call it corruption if any valid frame follows. Sectors of one batch reach the disk in any order, so an ordinary
   power loss would quarantine the disk, and a full power loss could do so on all members.
3. Write a commit record after each sync. That doubles the writes per commit.
4. Put the synced address in every frame header. A later batch then proves that the earlier ones were synced, at no
   cost in I/O.

## Choice

Option 4. After the chain ends, recovery scans the rest of that file, and every file that could be newer, for an intact
header whose synced address is beyond the end. Headers have their own checksum, salted per directory and bound to their
offset, so a stored value cannot pass for one.

Nothing on the disk vouches for the last batch. After a process restart the marker does, and the disk is stale. After a
reboot the disk is unverified anyway. A clean shutdown writes one more frame as proof. The log's test damages every
byte of a small log in turn: only damage to the last batch goes unreported.

Recovery never writes. Each run starts a new segment whose first frame names the frame it follows, and the newest such
claim wins, so a cut tail stays cut even if it later reads correctly. Recovery syncs the last segment and the
directories first, because after a process crash it may have read data that is not durable.

## The marker

A sequence number alone is not enough. Restore an old copy, let the member be repaired, then restore a copy with a
longer log from before the repair: it is ahead of the marker, yet lacks the later votes. So the marker holds a random
run ID with the address, and the log must end in that run. A run that synced but died before updating the marker is
recognized by its start record, which holds the marker's value at that start.

The same record holds the verdict. It stays in force across restarts until the consensus core writes a hard state, so
that no earlier sync, of a catch-up record for example, can turn a stale disk into a verified one.

## Commit hint

The plan was to log the commit index and replay up to it. Replay could then run further than the live machine had when
an import began. The log records the applied index instead, which makes replay exact.

## Rules and limits at 0cbe9992

### Recovery

Recovery loads the checkpoint, on up to eight processors, and replays the log up to the last applied index that it records. The member then
serves, and reads values on demand while they load in the background.

Each frame names its predecessor and the address up to which the log was synced when it was written. So:

| Finding | Meaning | Result |
|---|---|---|
| The chain ends, and nothing shows a later sync | Torn tail | Cut. The next run starts a new segment, so the tail cannot return. |
| The chain ends, but a later frame or the checkpoint shows a later sync | Corruption | Quarantine; the directory opens empty and stale |
| A bad checkpoint, or a missing file that the replay needs | Corruption | The same |
| `EIO` in a file that neither the checkpoint nor the chain needs | A free file, if the marker confirms the log's end | Deleted |
| Any other `EIO` in the checkpoint or the log | A bad sector, or an outage that all members may share | The start is repeated. From the eleventh, the data is quarantined if a majority of the voters serves without it and no quarantine exists. |
| The log ends before the segment in `last-segment` | Deleted file | Stale |
| The log ends before the marker, or has a lower term or commit index | Old copy, or damage to the last batch | Stale |
| No marker, or that of another run | Reboot, or a moved volume | Unverified |

A value that precedes the replay is verified when it is read, as is every value in memory. Six hours after a start or the previous pass, each member also *scrubs* its copies
on disk, at up to 64 values and 1 MiB a second and 5% of the disk's time, and logs `scrubbed the stored values`. A copy in the page cache can hide damage until it is evicted.
The index in memory has checksums too. A member that finds one inverted bit there exits, and its next start reads the intact disk. Other memory is not verified, so use ECC.
