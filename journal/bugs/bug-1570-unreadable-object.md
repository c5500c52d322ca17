# Bug 1570: one object that S3 could not deliver stopped the backup or blocked restores (fixed)

- **Found by** a model tester who flipped a bit in SeaweedFS's volume file. The service then closes each response for that object.
- **Symptoms.** A new writer saved nothing, or never replaced the broken chain. A restore ignored an intact earlier full backup, and `verify` stopped at the object.
- **Cause.** Every error but corruption, absence and EIO counted as an outage of the store, without a bound.
- **Fix.** After a failed download, `object.read` reads the start of another object, the failed one again, and the other one again. Success, failure, success cannot come from one outage,
  so the object is `ErrUnreadable`. Every user of `damageError` then avoids it. Messages say "unreadable", not "damaged", and the writer does not delete it as it does a corrupt upload.
  Retention still deletes only after it has read a full backup.
- **Bounds.** An increment is compared with other increments, so a fault of all of them causes no series of full backups. After two unreadable uploads in a row, the writer keeps reading the second
  until `--full-every`. A writer that starts, and can list but read nothing for a minute, begins a new timeline, which costs one full backup.
- **Rejected.** A list of status codes: services report a lost object as 403, 500, 503 or a closed connection. A time limit alone: an outage would mark every object.
- **Cost.** Each failed download adds up to four listings, six reads of 64 KiB and one more download. A network that fails twice at the right moments causes an unneeded full backup.
- **Also fixed (bug 1630, from a model tester's reading).** All listings of a check shared one timeout of 30 s, so a long chain on a slow store was never checked. Each now has its own.
- **Tests.** `archive.TestUnreadableObjectsBlockNoRestoreVerificationOrRetention`, `TestOutageMarksNoObjectAsUnreadable`, `TestWriterStartsNewTimelineIfLastObjectIsUnreadable`,
  `TestCheckTimeoutAppliesToEachListing` and `backup.TestWriterReplacesObjectThatServiceNeverDelivers`.
