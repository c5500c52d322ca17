# Bug 2222: `snapshot save` tried only one member

**Found by** a model tester of the operator's tools. Release 0.5.0 has it too.

**Symptom.** Beside one follower of five that was cut off from its peers, a fifth of the saves failed after 10 s, with advice for a lost quorum.

**Cause.** The command made one call, on the member that the round robin selected.

**Fix.** After `Unavailable` it repeats the call, up to once for each endpoint.

**Cost.** Without a quorum, the error follows after one timeout for each endpoint.

**Test.** `backup.TestSnapshotSaveSucceedsBesideAMemberThatIsCutOff`.
