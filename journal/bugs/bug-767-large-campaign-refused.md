# Bug 767: a Campaign with a large value was refused

**Found by** a model tester.

**Symptom.** A value of 530 KB failed with `request is too large`, although etcd accepts 1.4 MB. Release 04687cf accepts 530 KB, but not 1.4 MB.

**Cause.** One Txn held the value three times: to create the key, to compare it and to replace it.

**Fix.** Each of those steps is a Txn of its own. The last two run only if the key exists.

**Test.** `compat.TestCampaignAcceptsValuesNearTheRequestLimit`.

**Cost.** One more read for a repeated Campaign, and one more write request if its value differs.
