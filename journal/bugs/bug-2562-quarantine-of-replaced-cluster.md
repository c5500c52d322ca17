# Bug 2562: a member without its identity deleted a replaced cluster's data

- **Found by** a model tester of the fix of bug 311, which extended it from a corrupt `identity` to an unreadable one. Release 0.5.0 has the former.
- **Symptom.** A failed machine returned with the only copy of 20 writes that followed the backup. It quarantined its data, joined the restored cluster, and deleted the quarantine.
- **Cause.** The end of a repair assumed that the cluster is the quarantine's. Without the identity, nothing shows that.
- **Fix.** A quarantine that has the `identity`, and each earlier one, stays until an operator deletes it. The end of the repair [renames it](bug-2630-obsolete-quarantine.md), and logs that.
- **Cost.** After such a repair in the member's own cluster, the copy takes disk space until then.
- **Test.** `storage.TestQuarantineWithTheIdentityIsKeptAfterTheRepair`.
