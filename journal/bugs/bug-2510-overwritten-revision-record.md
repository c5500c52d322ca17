# Bug 2510: a follower with a slow clock could overwrite a higher revision record (fixed)

- **Found by** a model tester, who read the code. It was not reproduced on processes, and no release has it.
- **Cause.** A cluster that began empty ignores the record of an earlier one at its peer URLs, but wrote the same file. A follower whose clock is behind the leader's takes a jump for a lead, and records it.
  A restore of the earlier cluster on that machine would then miss its revision.
- **Fix.** The file's name has the cluster ID, and a member reads all files of its peer URLs.
- **Cost.** A machine keeps one file of 25 bytes for each cluster whose revision was ahead of its clock.
- **Test.** `member.TestRecordOfAnotherClusterDoesNotOverwriteAHigherOne`.
