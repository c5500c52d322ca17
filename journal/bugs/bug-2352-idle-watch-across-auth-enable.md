# Bug 2352: `auth enable` ends a watch that has been idle since before a compaction

- **Found by** a model tester that checked the fix of bug 2201. In 0.5.0, the channel closed silently.
- **Symptom.** clientv3 logged in after `auth enable` and resumed its watch, which ended as compacted although it had missed nothing.
- **Cause.** The key of an idle record includes the user. The record had the empty name, and the resumed watch looked only under its own.
- **Fix.** A permitted watch that its user's record does not cover also looks under the empty name, locally and on the holders. Only a watch that was created without auth writes such a record, and its client then had full access.
- **Cost.** With auth, a watch from a compacted revision that has no record asks the holders twice before it ends.
- **Test.** `watch.TestIdleRecordFromBeforeAuthEnableCoversEveryUser` fails without the fix. The tester's script passes with one, three and seven members, and through the proxy. [Bug 2150](bug-2150-idle-watch-across-auth-disable.md) is the opposite direction.
