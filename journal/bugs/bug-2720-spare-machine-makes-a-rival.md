# Bug 2720: a spare machine made two unrelated clusters rivals

- **Found by** a model tester of the fix of bug 2600, which caused it. No release has it.
- **Symptom.** A cluster was restored from its own backup on a machine that another restored cluster had left. One of them exited entirely, and again after `conflict` was deleted (4 of 4). A forced drill stopped production too.
- **Cause.** A disk in `Succession.Replaced` counted as a common source. That list has the host records of whichever cluster used a machine before.
- **Fix** (`sharesSourceVoter`). Only a disk in both backups counts.
- **Cost.** A restore of a restore is no rival of a forced member, with or without host records. That is the open part of bug 2600.
- **Test.** The case "the later is an unrelated restore on a spare machine" of `formation.TestOnlyOneOfTwoRivalsStops`, whose inputs had required a stop. The tester's three cases hold.
- **Leads.** `IsUnchanged` is per process, so only two of three restored members exited in one run. No test names `IsUnnoticedByRival`.
