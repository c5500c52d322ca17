# Bug 949: with a password, a continuous backup had a gap after one member's kill (fixed)

- **Found by** a model's recorded workload, with compactions at the current revision and one member down at a time.
- **Symptom.** The timeline ended with `the changes after revision N are compacted`, although a running member held them.
- **Cause.** clientv3 logs in before each stream, and both calls advanced one round robin. With an even number of connected members, every stream went to the same half of them.
  The others held no changes, and the writer took one member's three refusals for those of all endpoints.
- **Fix.** Logins use a second client.
- **Test.** `backup.TestWriterWithPasswordUsesEveryEndpoint` fails without the fix.
