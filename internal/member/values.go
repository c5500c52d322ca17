package member

import (
	"context"
	"fmt"
	"time"

	"steadykv/internal/replica"
	"steadykv/internal/transport"
)

// valueFetchTimeout bounds one request for a peer's copies of damaged values.
const valueFetchTimeout = 3 * time.Second

// valuePeers implements mvcc.Peers. Release 0.2.0 refuses its connections, and logs nothing.
type valuePeers struct {
	*replica.Replica
	ctx    context.Context
	client peerClient
}

func (n *node) newValuePeers() valuePeers {
	return valuePeers{n.replica, n.ctx, n.newPeerClient(transport.ServiceValues, valueFetchTimeout)}
}

func (p valuePeers) FetchValues(peer uint64, request []byte) ([]byte, error) {
	return p.client.call(p.ctx, peer, request)
}

// serveValues answers the peers whose copies of values are damaged.
func (n *node) serveValues(ctx context.Context) error {
	return n.servePeerCalls(ctx, transport.ServiceValues, n.machine.Store().ServeValues)
}

// describeUnavailableValues returns the elements of Status.Errors for values that no peer supplies.
func (n *node) describeUnavailableValues() (descriptions []string) {
	store := n.machine.Store()
	for _, value := range store.ListUnavailableValues() {
		descriptions = append(descriptions, value.Error())
	}
	if count := store.Stats().UnavailableValues; count > int64(len(descriptions)) {
		descriptions = append(descriptions, fmt.Sprintf("no member supplies %d damaged values in all; if they are too many to replace, use `steadykv snapshot restore`", count))
	}
	if err := n.replica.GetApplyError(); err != nil {
		descriptions = append(descriptions, fmt.Sprintf("%v; if no member can apply that entry, use `steadykv snapshot restore`", err))
	}
	return descriptions
}
