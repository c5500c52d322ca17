# Bug 1304: a restore downloaded one increment at a time (fixed)

- **Found by** a model tester.
- **Symptom.** With 30 ms for each request, 601 increments took 38 s, so those of six hours would take about 11 minutes.
- **Cause.** Both passes of a restore opened the next object only after they had read the last.
- **Fix.** They download up to 32 objects of at most 4 MiB ahead. A larger one is streamed as before, and so is one whose download failed, which keeps the errors in one place.
  The 601 increments took 1.7 s, against 0.9 s without the delay, in one run.
- **Cost.** Up to 128 MiB of memory.
- **Test.** `archive.TestRestoreDownloadsIncrementsConcurrently`.
