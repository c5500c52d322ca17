# Bug 634: with `--listen-client-http-urls`, `status` and `accept-unverified-disks` failed on the client URLs

**Found by** a model tester.

**Symptom.** With etcdctl's endpoints, both reported a reset connection.

**Cause.** They use HTTP/1.1, which those URLs then refused. The recovery command also took that for a stopped member, so it missed an unlisted one that was loading.

**Fix** (`internal/rpc/frontend/command_requests.go`). A gRPC port serves HTTP/1.1 for the paths under `/steadykv/`, and for no other.
The same tester found that `steadykv snapshot save`, which does not exist, printed the help and exited with 0. It now fails.

**Tests.** `TestGRPCPortServesOnlyTheCommandsOverHTTP` and `TestUnknownSnapshotCommandFails`.
