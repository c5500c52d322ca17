package upstream

import (
	"context"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/pool"
	"steadykv.example/steadykv/internal/base/wire"
)

// The numbers of the fields that are read without decoding.
const (
	headerField   = 1 // of every unary response
	revisionField = 3 // of ResponseHeader
)

var kvMethodPrefix, leaseMethodPrefix = "/" + pb.KV_ServiceDesc.ServiceName + "/", "/" + pb.Lease_ServiceDesc.ServiceName + "/"

// ReadRevision returns the revision in the header of an encoded unary response.
func ReadRevision(response []byte) int64 {
	return int64(wire.FindField(response, headerField, revisionField).Varint)
}

// GetSeenRevision returns the highest revision in a response of the KV or Lease service to CallForClient.
func (c *Cluster) GetSeenRevision() int64 { return c.seenRevision.Load() }

// CallForClient is Call for a client's own request. It outlasts `no leader` from a minority, and updates GetSeenRevision.
func (c *Cluster) CallForClient(ctx context.Context, request Request) (*pool.Buffer, error) {
	if c.config.GetEndpoints != nil {
		c.update(func(time.Time) { c.followEndpoints() })
	}
	previous := c.seenRevision.Load()
	response, err := c.callWithLeaderSearch(ctx, request)
	if err == nil && (strings.HasPrefix(request.Method, kvMethodPrefix) || strings.HasPrefix(request.Method, leaseMethodPrefix)) {
		c.recordRevision(previous, ReadRevision(response.Data))
	}
	return response, err
}

// recordRevision takes the revision of a linearizable response to a call that began when seenRevision
// was previous. A lower one means that the cluster was restored from a backup.
func (c *Cluster) recordRevision(previous, revision int64) {
	for current := previous; revision != 0 && (current == previous || current < revision) && current != revision; current = c.seenRevision.Load() {
		if c.seenRevision.CompareAndSwap(current, revision) {
			return
		}
	}
}
