package transport

import (
	"context"
	"time"
)

// maxForeignDials bounds ForeignDials. Further ones are dropped, and their dialers repeat them.
const maxForeignDials = 64

// ForeignDial is a connection that was rejected because this transport did not have the dialer's cluster ID.
type ForeignDial struct {
	ClusterID uint64
	// ExpectedID is the member that the dialer expects at this address.
	ExpectedID uint64
}

func (t *Transport) reportForeignDial(request *handshakeRequest) {
	select {
	case t.foreignDials <- ForeignDial{ClusterID: request.clusterID, ExpectedID: request.to}:
	default:
	}
}

// ForeignDials delivers the dials of any cluster before SetIdentity, and of other clusters after it.
func (t *Transport) ForeignDials() <-chan ForeignDial { return t.foreignDials }

// WaitForDialingCluster returns the ID of a cluster that expects a member at this
// address, or 0 if none of its members dials in time. It must precede SetIdentity.
func (t *Transport) WaitForDialingCluster(ctx context.Context) uint64 {
	select {
	case dial := <-t.foreignDials:
		return dial.ClusterID
	case <-time.After(slowRedialInterval + maxRedialInterval):
	case <-ctx.Done():
	}
	return 0
}
