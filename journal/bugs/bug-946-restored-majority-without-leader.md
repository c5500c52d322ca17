# Bug 946: a restored majority elected no leader after one of them was restarted (fixed)

- **Found by** a model that read `member/bootstrap.go`, and then reproduced it with three and five members.
- **Symptom.** A restored member is restarted while it waits for the others. A bare majority then forms the cluster, but asks for `accept-unverified-disks`, also after all members have started.
- **Cause.** A founder whose nonce is from an earlier process is unverified. An election then needs every voter, and the late ones are stale.
- **Fix.** A restored member records its nonce only with its first tentative cluster ID. No cluster can form with the nonce before that, so an earlier restart draws another.
  A copy of the directory from that time is like one from before its first start. A restart within the few rounds of the agreement still needs the command.
- **Test.** `backup.TestRestoredMajorityServesAfterRestartOfWaitingMember` fails without the fix.
