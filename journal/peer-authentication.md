# Telling members from clients under one authority

**Problem** ([bug 212](bugs/bug-212-client-certificate-as-peer.md)). kubeadm's flags have one authority and no list of names. A client with a server certificate could then open a session, copy the store, or forward calls as any user.

**Decision.** A member already trusts whoever passes TLS at a configured peer URL. It asks there for the key with which that peer dials, and accepts only such keys.
`internal/peer/transport/peer_keys.go` has the rules. Sessions, callbacks and all services start with one handshake, and UDP takes its keys from the session, so one check covers them.

| Option | Result |
|---|---|
| The certificate must be valid for a peer URL's host | Built for 0.4.0 and dropped. It admits every client on a member's machine or with a wildcard name. Until 0.5.0 it remained for a peer that had not answered since the start. |
| The key must be that of the server at the URL | Rejected. `--peer-client-cert-file` has another key. |
| A cluster secret, bound to the TLS session | Rejected by reading. An empty member would get it when a peer dials its URL, so it rests on the same trust. It adds a stored secret, a rotation at each removal, and a wiped member that cannot be dialed never gets it. |
| Ask the URL for its key, and for the keys of its peers | **Chosen.** No secret is stored, and a removal or a rotation takes effect by itself. |

No cluster version gates the check, because an empty member's version is low. It is off only while a peer answers as 0.4.0.

A model tester dropped the SYNs to one member, and restarted it with a renewed certificate. Release 0.4.0 served after 1 s, but the first build rejected it until the cut healed.
A peer therefore reports its certificate's names too, and while it does not answer, another certificate with exactly those is accepted. That includes its previous one, unless it is revoked.

## Cost

Each member opens one connection to each peer every 30 s. An unknown key waits for one query of each peer, and causes at most 20 a second for each. A member that cannot dial delays each accepted connection by 250 ms.

The secret would have been better in one case. A member that was down while all its peers were replaced knows no URL that answers, and rejects its leader until an operator lists the names or empties it.

## What no server can tell

1. **A peer that no member has ever reached.** Its certificate and messages equal those of a client on its host. Both are rejected since [bug 212's third fix](bugs/bug-212-client-certificate-as-peer.md), which saves the reports.
2. **A dial that claims an earlier cluster.** A founder on a reinstalled machine, or a sole voter on an old copy, must stop when a member that it has never known [dials it](host-record.md). That member and a client have
   equally unknown server certificates, and each can answer at a URL of its own. Stopping loses no data, and serving would, so the claim is believed. It gives no access to the data, but founders that are empty at that time follow the dialer.
   One certificate stopped three founders and a sole voter in a trial, and `--peer-cert-allowed-cn` prevented both. Counting certificates instead of member IDs would only require a second one, and would miss former members that share one.
   A time limit would miss former members that return late.
3. **Discovery queries** stay open, because a removed or unlisted member learns from them why it cannot join. They change nothing, and show the membership.

## Rules and limits at 0cbe9992

Members trust each other completely: a member that forwards a call vouches for the caller's certificate name. Any certificate of the peer authority
counts as a member's, unless `--trusted-ca-file` verifies it too. Then it must be a server certificate or have the member's own common name, and its key must be one that a member
reports at its peer URL. `--peer-cert-allowed-cn` or `--peer-cert-allowed-hostname` replaces that check. So does a separate authority for peers, which is the safest choice, because with one authority:

- while a peer does not answer, any certificate with the same subject and alternative names as its last counts as that peer's. If it has not answered since the member started, so does one for its host or with the member's own common name;
- a client with a server certificate can list the members. By posing as the cluster from which they were wiped, it can stop a cluster of one voter or of only its founders, or make empty founders join its own.
  The stopped members keep their data. Set `--peer-cert-allowed-cn`, delete the file that each one's error names, and start them;
- a member that was down while all its peers were replaced or moved rejects them. Start it with `--peer-cert-allowed-cn`, or on an empty directory;
- the check is off while a peer runs release 0.4.0.
