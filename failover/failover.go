// Package failover returns etcd's Go client with a transport that masks a slow, frozen, cut-off or dead member.
//
// Replace clientv3.New by [New]. The result is a stock client, so concurrency, namespace and all other
// code for clientv3 works with it. It differs in how it reaches the cluster:
//
//   - It keeps two connections, to members or replicas that it discovers from Config.Endpoints.
//   - A call that is late at one member is copied to the other. A write is applied at most once.
//     One that timed out or was canceled never takes effect after a later write of the same client.
//   - Watch, keepalive and range streams continue on the other member, without a gap or a duplicate.
//
// It also works with etcd, so that programs can adopt it before their cluster migrates.
// There it copies reads and moves streams, but sends each write only once.
//
// Status, HashKV, Defragment, MoveLeader, Downgrade and Snapshot concern one member. They, Election.Leader
// and Election.Observe use clientv3's own connections to the given endpoints, and are not masked. The other calls of the
// Lock and Election services run in the client, whose Close waits up to 4 s until their waiters have deleted their keys.
//
// Of Config.DialOptions, interceptors, dialers, transport credentials, the authority and limits on message sizes apply
// to all calls. Stats handlers, compression, keepalive parameters and HTTPS_PROXY apply only to clientv3's own
// connections. [New] rejects grpc.WithPerRPCCredentials; use Config.Token, or the call option grpc.PerRPCCredentials.
package failover

import (
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/client/embedded"
)

// An Option changes a default of [New].
type Option func(*settings)

type settings struct{ zone string }

// WithZone prefers the members that run with --zone=name. A member on the same machine, and replicas if there are
// as many as voters, come before the zone. The standby connection goes to another zone.
func WithZone(name string) Option { return func(s *settings) { s.zone = name } }

// New is clientv3.New with the transport of this package. It connects in the
// background, and waits only for the login of config.Username. The client's Close releases everything.
func New(config clientv3.Config, options ...Option) (*clientv3.Client, error) {
	var chosen settings
	for _, apply := range options {
		apply(&chosen)
	}
	client, _, err := embedded.NewClient(config, chosen.zone)
	return client, err
}
