# A wiped member that names only itself

## Problem

kubeadm's first member keeps an `--initial-cluster` that names only itself. After a wipe it has no peer to ask. Release
0.2.0 waited 0.6 s for a peer to dial it, and then formed an empty cluster for good: later dials were rejected as another
cluster's, and `/readyz` passed. The only test kept the peers running, so they always dialed in time.

## Options

| Option | Result |
|---|---|
| Wait longer | Rejected: no timeout outlasts a partition, and every new cluster of one pays it |
| Exit at any dial of another cluster | Rejected: a forgotten process, or a reused address, could stop a healthy cluster, and all its members at once |
| Join the dialing cluster automatically | Rejected: that gives up a directory that opens, with writes that were acknowledged |
| Exit, and keep no record | Rejected: the supervisor restarts the member, which serves until the next dial, or for good if the peer stops |
| Exit on specific evidence, and record it in a file | Chosen |

The handshake already has the evidence. A founder's ID is a hash of its peer URLs and token, and the cluster ID is
random. So the previous cluster asks for this very member ID under another cluster ID. That needs no new message, and
works with peers that run 0.2.0.

Only a cluster that has had one member all its life, and was not restored, reacts. A restore or a `member add` shows
that an operator intended the cluster. After a restore in particular, the lost members may well return.

## What remains

- Until a peer dials, the member serves an empty cluster. Nothing on the machine distinguishes it from a new one.
- A deliberate new cluster of one, with the same URL and token, looks the same while an old member still runs. The
  error says to stop that member and delete the file.
- A founder whose peer URL was changed, or that was removed and added again, has another ID. Only the 0.6 s wait covers it.
