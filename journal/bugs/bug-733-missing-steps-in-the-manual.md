# Bug 733: two procedures of the manual lacked a step

**Found by** a model tester who followed them.

| Procedure | Symptom | Added step |
|---|---|---|
| Adding TLS to a formed cluster | No quorum; the log names the `http` peer URLs | `member update` to `https` beforehand, which worked in two of two runs |
| Restoring as root for the systemd unit | The member exits with `permission denied` | `chown -R` |

The product is unchanged, so there is no test and no cost.

The installations of both units were run as written, under Debian 12's systemd in a container at ae9a675. A wait of 100 s for the other founders,
a restart, a kill, both watchdogs, a wipe and a removal behaved as documented.
