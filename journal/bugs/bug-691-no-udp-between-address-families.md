# Bug 691: loss was not masked between IPv4 and IPv6 peers

- **Found by** a model tester of the clients.
- **Symptom.** Links between members that listen on different address families had the mode `tcp`. With 30% loss, write p99 was 22-129 ms instead of 15 ms, on a loaded machine.
- **Cause.** UDP sockets existed only for the listeners, so the dialer had none of its peer's family.
- **Fix.** The dialer then binds an ephemeral port on the local address of its TCP connection. The acceptor learns it from the first packet, as before, so the protocol is unchanged. One run of the tester's case had a p99 of 18 ms.
- **Test.** `transport.TestPeersOfDifferentAddressFamiliesUseUDP`.
- **Cost.** Only in such clusters: a socket and 2 MiB for each local address, at most eight. Behind a stateless firewall the link stays `tcp`.
