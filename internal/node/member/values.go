package member

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/kv/mvcc"
	"steadykv.example/steadykv/internal/node/replica"
	"steadykv.example/steadykv/internal/peer/transport"
)

const (
	// valueFetchTimeout bounds the time in which a request for a peer's copies of values makes no progress.
	// It doubles after each timeout, up to maxValueFetchTimeout, because that peer's disk may be slow and have the only copy.
	valueFetchTimeout    = 3 * time.Second
	maxValueFetchTimeout = 8 * valueFetchTimeout
)

// valuePeers implements mvcc.Peers.
type valuePeers struct {
	*replica.Replica
	ctx    context.Context
	client peerClient

	mutex sync.Mutex
	// timeouts holds those above valueFetchTimeout, by peer.
	timeouts map[uint64]time.Duration
}

func (n *node) newValuePeers() *valuePeers {
	return &valuePeers{Replica: n.replica, ctx: n.ctx, client: n.newPeerClient(transport.ServiceValues, valueFetchTimeout), timeouts: map[uint64]time.Duration{}}
}

func (p *valuePeers) FetchValues(peer uint64, request []byte) ([]byte, error) {
	client, start := p.client, time.Now()
	p.mutex.Lock()
	client.progressTimeout = max(client.progressTimeout, p.timeouts[peer])
	p.mutex.Unlock()
	response, err := client.call(p.ctx, peer, request)
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if errors.Is(err, context.DeadlineExceeded) {
		p.timeouts[peer] = min(2*client.progressTimeout, maxValueFetchTimeout)
	} else if time.Since(start) < p.client.progressTimeout {
		delete(p.timeouts, peer)
	}
	return response, err
}

// serveValues answers the peers whose copies of values are corrupted.
func (n *node) serveValues(ctx context.Context) error {
	return n.servePeerCalls(ctx, transport.ServiceValues, n.machine.Store().ServeValues)
}

// describeUnavailableValues returns the elements of Status.Errors for values that no peer supplies.
func (n *node) describeUnavailableValues() (descriptions []string) {
	store := n.machine.Store()
	for _, value := range store.ListUnavailableValues() {
		descriptions = append(descriptions, describeValue(*value))
	}
	if count := store.Stats().UnavailableValues; count > int64(len(descriptions)) {
		descriptions = append(descriptions, fmt.Sprintf("no member supplies %d damaged values in all; if they are too many to replace, use `steadykv snapshot restore`", count))
	}
	if value, isBlocked := errors.AsType[*mvcc.ValueError](n.replica.Applier().GetBlockedEntry().Cause); isBlocked && errors.Is(value, mvcc.ErrCorrupted) {
		descriptions = append(descriptions, fmt.Sprintf("the next entry compares the damaged value of revision %d, so this member applies nothing; "+
			"start all members, and use `steadykv snapshot export` and `steadykv snapshot restore` if all report this", value.Revision))
	}
	return descriptions
}

// describeValue omits the key, because Status needs no credentials.
func describeValue(value mvcc.ValueError) string {
	value.Key = []byte("KEY")
	return value.Error() + "; this member's log names KEY"
}
