# Bug 759: the restore procedure omitted the token

**Found by** a model tester.

**Symptom.** All restored members exited if one, which had been added later, lacked the founders' `--initial-cluster-token`, although every restore was given it. etcd forms its cluster.

**Cause.** The server's token applies here, and the restore's in etcd. `docs/backup.md` did not say so.

**Fix.** The procedure and the error say to start all members with one token. The same directories then form the cluster. The difference from etcd remains.

Using the restore's token was rejected on reading the code. An empty member [joins only with the cluster's token](bug-115-token-ignored.md), so if the restore had another token than the servers' flags,
no wiped member would rejoin by itself, which works today. That would show only at a later disk replacement, while this error shows at once.

**Test.** `backup.TestRestoredMembersReportDifferentTokensAndFormWithEqualOnes`.

**Cost.** None.
