package member

import (
	"context"
	"errors"
	"fmt"
	"time"

	"steadykv/internal/mvcc"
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
		descriptions = append(descriptions, n.describeValue(*value))
	}
	if count := store.Stats().UnavailableValues; count > int64(len(descriptions)) {
		descriptions = append(descriptions, fmt.Sprintf("no member supplies %d damaged values in all; if they are too many to replace, use `steadykv snapshot restore`", count))
	}
	if value, isBlocked := errors.AsType[*mvcc.ValueError](n.replica.GetApplyError()); isBlocked && errors.Is(value, mvcc.ErrDamaged) {
		descriptions = append(descriptions, fmt.Sprintf("the next entry compares the damaged value of revision %d, so this member applies nothing; "+
			"start all members, and use `steadykv snapshot restore` if all report this", value.Revision))
	}
	return descriptions
}

// describeValue omits the key while auth is enabled, because a caller of Status needs no permission.
func (n *node) describeValue(value mvcc.ValueError) string {
	if !n.machine.Auth().IsEnabled() {
		return value.Error()
	}
	value.Key = []byte("KEY")
	return value.Error() + "; this member's log names KEY"
}
