# Bug 617: a wiped member reported readiness without its data

- **Found by** a model tester of the operator's tools. Replacing three members in turn, each after `READY=1` and `/health`, lost 206 of 300 writes with 300 ms syncs and a 16 MiB buffer.
- **Cause.** A member that receives the log faster than it syncs forwards calls, and that mode passed every probe. A prefix of the log has "complete" history. `/readyz` also checked the promotion, but not that it was durable.
- **Fix.** `CheckHistory`, which every readiness signal includes, fails until the member is promoted and its disk is verified, and during an import.
- **Test.** `TestErasedMemberIsReadyOnlyWithDurableData`.
- **Cost.** After a wipe or an unclean reboot, readiness waits for the member's own disk.
