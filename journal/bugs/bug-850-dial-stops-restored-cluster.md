# Bug 850: one dial stopped a member of a restored cluster for good

**Found by** a model tester. It came with the rule that stops restored members after a [return to the old cluster](../restore-succession.md), and is in no release.

**Cause.** A restored member believed a rejected dialer that described itself as the reinstated cluster. A query returns all that such a description needs,
and with [one authority](bug-212-client-certificate-as-peer.md) a client with a server certificate can send both.

**Fix.** The dial only makes the member ask the members in its backup, at their peer URLs. An answer decides.

**Test.** `TestDialOfUnconfirmedReinstatementDoesNotStopRestoredCluster` fails without it. It uses no TLS.

**Cost.** A member that joined after the restore, or whose backup lists no running old member, stops only if an old member answers at the URL of one of its peers ([bug 852](bug-852-restored-members-outlast-return.md)).
