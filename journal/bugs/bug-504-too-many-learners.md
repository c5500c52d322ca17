# Bug 504: concurrent additions exceeded `--max-learners`

**Found by** the model tester `consensus`.

**Symptom.** Several concurrent `member add --learner` calls all succeeded with a limit of 1.

**Cause.** Only the member that received a call counted the learners, before it sent the change.

**Fix.** The leader counts them again when it appends the change, against its own `--max-learners`.

**Test.** `TestConcurrentAdditionsObeyMaxLearners` in `internal/node/replica`. The tester's case holds.

**Cost.** Earlier releases cannot decode the refusal, so their requests have only their own check.
