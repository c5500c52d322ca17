# Bounding an import that never overtakes the writes

## Problem

A round learns of a deletion only where its cursor passes. With a 20 MiB queue written at 96 MB/s and a link of 12.6 MB/s, the queue's head
stayed ahead of the cursor: after 100.7 MB the member was in round 1 and used 100.7 MB of disk. Those values were current, so they were
in memory too. The earlier tests wrote a fixed set of keys, in which every round ends.

## Options

| Option | Result |
|---|---|
| End the round at the keys that existed at its start | Not built. A chunk says that its whole range is synced, so skipping keys needs a format that 0.2.0 cannot replay. It also fails for a fixed set of keys through which large values move. |
| Read a whole round at one revision | Not built. The source would retain history for the round, and each interruption would move the revision. |
| Ask the source which received keys still exist | Not built: a second protocol, which 0.2.0 lacks. |
| Move the cursor back | Chosen. Format 1 already accepts a chunk whose end precedes its start, and the receiver writes it itself. |

When to rewind follows from what can be obsolete: versions behind the cursor that are newer than the round's start and older than the compact
revision. Both revisions are durable, so kills do not reset the measure. The limit is relative to the other data, so a store that really grows
is rewound a logarithmic number of times, and relative to the key listing that a rewind repeats.

## Results

The same test now peaks at 29.4 MB after 100.7 MB, in round 5 (one run, at 61 MB/s of writes). With 0.2.0 as the source, and the receiver rolled back to 0.2.0
after two rewinds, the import completed and no record was rejected (two runs).

Of seven write patterns, five exceeded the bound before: ascending keys, the same with overwrites instead of deletions, a ring, two queues, and queues at descending
prefixes. Descending and scattered keys did not. The search also found that 1 MiB keys made the range map, and so every request, 83 MB, above the
source's limit of 64 MiB. The map is now bounded in bytes too.

While a queue outruns the link, the keys after it are not transferred. The member could not follow the log at that rate either.
