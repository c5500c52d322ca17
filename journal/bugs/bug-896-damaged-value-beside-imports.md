# Bug 896: a value that is damaged on one member ends as lost on all (fixed)

- **Found by** the simulator, in one of about 19,000 seeds: 23280 at `873d5654`.
- **Symptom.** A sole voter's copy of a value is damaged, and a put with `ignore_value` repeats it. Three lagging learners have the earlier version intact, but import state. Every member then reports the value as lost.
- **Cause.** That put stores no value, and nothing recorded that both versions are equal. The learners stored placeholders for the later version, and discarded the earlier one as compacted.
- **Fix.** Each version counts the versions directly before it that have its value, in a spare byte of its record. Checkpoints and catch-up chunks carry the count in bits that release 0.4.0 ignores.
  An import or a backfill replaces a placeholder by the member's own copy if the count covers that. The peers then repair their copies from it.
- **Rejected.** Comparing digests serves a wrong value after a collision, and all values of one length that end in their own CRC32C collide. Comparing addresses on the source fails once it has compacted the earlier version.
- **Second fix.** The byte covered only 254 repetitions of a value other than a key's first. A table beside the index now has the higher counts, and 24 more bits carry them in checkpoints and chunks.
  Release 0.5.0 reads the remainder by 255, which is never too high. Widening the record was rejected, because it would add 8 bytes to every version.
- **Cost.** One map entry, which no quota counts, for each retained version beyond the 253rd repetition. The count ends at 4.2 billion.
- **Tests.** `mvcc.TestImportKeepsOwnCopyOfRepeatedValue` and the two backfill tests beside it fail without the fix. `TestImportDoesNotKeepOtherValueWithEqualDigest` covers collisions.
