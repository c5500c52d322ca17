# Bug 1421: `--at-time` selected a full backup that was older than saved increments (fixed)

- **Found by** a model tester.
- **Symptom.** `restore-keys` deleted a key that an increment had saved 10 s before the selected time.
- **Cause.** An object is named by the arrival of its header, which can be 30 s after the member captured the state. A time selected the object that arrived last.
- **Fix.** Among the objects that arrived by then, and within a minute of the last, it selects the highest log index. That includes a second writer's parallel timeline.
  The minute keeps an object from a wrong clock from being selected. Naming objects by their request was rejected: one could then hold a write after its time, and stored backups would keep the bug.
  The age metric had the same mistake, and now counts from the request.
- **Test.** `archive.TestTimeSelectsLatestStateBesideObjectThatArrivedLate`.
