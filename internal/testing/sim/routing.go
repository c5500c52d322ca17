package sim

import (
	"time"

	"steadykv.example/steadykv/internal/consensus/routing"
	"steadykv.example/steadykv/internal/node/replica"
)

// simulatedConnectionCount is the number of client connections that each member reports.
const simulatedConnectionCount = 16

// reportClients gives the routing policy the measurements of clients that share the member's
// interface with its peers. Their links have the faults that all its outgoing links have.
func (p *process) reportClients() {
	clients := routing.Clients{ConnectionCount: simulatedConnectionCount, SampledCount: simulatedConnectionCount}
	if decision, _ := p.replica.GetDecision(); decision.IsDrained {
		p.count("drained")
		clients = routing.Clients{}
	} else if p.parameters.sharesClientInterface {
		clients.SlowShare, clients.RoundTrip = 1, time.Hour
		for _, peer := range p.hosts {
			l := p.getLink(peer.id)
			if p.now >= l.degradedUntil {
				l = &link{}
			}
			// A call needs about three packets.
			clients.SlowShare, clients.RoundTrip = min(clients.SlowShare, 3*l.lossProbability), min(clients.RoundTrip, 2*l.extraDelay)
		}
	}
	p.replica.UpdateEnvironment(func(environment *replica.Environment) { environment.Clients = clients })
}
