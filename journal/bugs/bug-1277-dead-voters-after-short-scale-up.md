# Bug 1277: killed pods beyond the replica count stayed voters

**Found by** a model tester of the operator's tools, at 51832636.

**Symptom.** Three pods were scaled to five and back within 5 s, and the new pods were killed. The cluster kept five voters, two of them gone.

**Cause.** A pod listed the members only if the count differed from the last one that it had read.

**Fix.** It compares the members with the count every 5 s, and remembers nothing.

**Rejected.** The `resourceVersion` of the scale would show such a change without a call to the cluster, but not a member that is added after the last comparison.

**Cost.** Each pod makes one connection and one `MemberList` every 5 s, and one login if it has the root password.

**Test.** `TestMemberBeyondAnUnchangedReplicaCountIsRemoved` fails without the fix. The tester's script passes.
