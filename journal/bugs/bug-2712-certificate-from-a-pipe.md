# Bug 2712: `--cert-file` could no longer be a pipe

- **Found by** a model tester of the fix of [bug 2623](bug-2623-cross-signed-peer-authority.md), whose cost it is.
- **Symptom.** With an authority for clients and one for peers, a member whose `--cert-file` was `/dev/stdin` exited with `has no PEM certificate`.
- **Cause.** The peer side reads that file too, as it does `--trusted-ca-file`.
- **Not changed.** Certificate files are read again when they change, and no document offers pipes. The changelog has the upgrade step.
