# Bug 1247: wrong passwords from one address kept other addresses from logging in (fixed)

- **Found by** a model tester. One address repeated two wrong passwords for each of 150 users, and 9 of 9 correct logins from another address timed out.
- **Cause.** Guesses are counted for each user and address, so none of these was throttled. Within a priority, the queue for bcrypt was in order of arrival.
- **Fix.** Within a priority, the queue serves the source hosts in round robin. A login waits for at most two computations of each other host, whatever those present.
  A count of guesses for each address was rejected: a fleet behind a proxy or NAT with old passwords would throttle all its users. One position for each address would limit such a fleet to one slot.
- **Cost.** Remembered passwords do not queue. Clients behind one proxy share its turn.
- **Tests.** `auth.TestWrongPasswordsOfManyUsersDoNotDelayAnotherAddress` and `auth.TestSequentialCallersDoNotStarveAnAddressWithManyCalls`.
