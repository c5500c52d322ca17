# Bug 2280: a member rejects the first dial of a peer that it cannot dial (open)

- **Found by** a model, by reading, while it fixed [bug 2370](bug-2370-confirmed-peer-key-forgotten.md). Only a unit test has shown it.
- **Symptom:** clients and peers share an authority. Member 1 has never reached member 2, as after a wipe during a one-way cut, and member 3 stops before member 2 first dials member 1. The two have no quorum until member 3 or the link returns.
- **Cause:** nothing that member 1 has saved distinguishes member 2 from a client on its host. Release 0.5.0 accepted both, which was [bug 212](bug-212-client-certificate-as-peer.md).
- **Not tried:** a key list with member IDs and names, which member 1 could save before any dial. It needs a new version of the response, and helps only if member 3 has answered once. Saving the list without IDs would keep removed members' keys.
- **Workaround:** `--peer-cert-allowed-cn`.
- **Test:** `transport.TestMemberWithoutKeyReportsAcceptsAPeerThatItCannotDial`, an expected failure.
