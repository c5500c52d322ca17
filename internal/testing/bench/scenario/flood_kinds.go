package scenario

import (
	"crypto/rand"
	"fmt"
	"maps"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"
)

const (
	floodTxnPuts       = 128
	floodListKeys      = 500
	floodShortListKeys = 10
)

// FloodKind is a kind of request that a runaway client repeats.
type FloodKind struct {
	// concurrency is the number of calls in flight that saturates a cluster.
	concurrency int
	// requestCount distinct requests are sent in rotation.
	requestCount int
	newRequest   func(floodTarget) floodRequest
	// preloadedKeyCount keys exist under each prefix before the flood.
	preloadedKeyCount int
	// isStreamed means that each connection sends the requests on one stream, in their order.
	isStreamed bool
}

// floodTarget is what the request with index may use.
type floodTarget struct {
	prefix  string
	index   int
	leaseID int64
}

type floodRequest struct {
	method  string
	message proto.Message
	encoded []byte
}

func (t floodTarget) getKey() []byte { return fmt.Appendf(nil, "%s%09d", t.prefix, t.index) }

func (t floodTarget) newPut(valueBytes int) *pb.PutRequest {
	value := make([]byte, valueBytes)
	rand.Read(value)
	return &pb.PutRequest{Key: t.getKey(), Value: value}
}

func (t floodTarget) newLargePut() floodRequest {
	return floodRequest{method: pb.KV_Put_FullMethodName, message: t.newPut(1 << 20)}
}

func (t floodTarget) newSmallPut() floodRequest {
	return floodRequest{method: pb.KV_Put_FullMethodName, message: t.newPut(256)}
}

func (t floodTarget) newTxn() floodRequest {
	request := new(pb.TxnRequest)
	for offset := range floodTxnPuts {
		put := floodTarget{prefix: t.prefix, index: t.index*floodTxnPuts + offset}.newPut(64)
		request.Success = append(request.Success, &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}})
	}
	return floodRequest{method: pb.KV_Txn_FullMethodName, message: request}
}

// newPutOrDelete deletes the key of the previous index as a range.
func (t floodTarget) newPutOrDelete() floodRequest {
	if t.index%2 == 0 {
		return t.newSmallPut()
	}
	previous := floodTarget{prefix: t.prefix, index: t.index - 1}
	return floodRequest{method: pb.KV_DeleteRange_FullMethodName, message: &pb.DeleteRangeRequest{Key: previous.getKey(), RangeEnd: t.getKey()}}
}

func (t floodTarget) newGet() floodRequest {
	return floodRequest{method: pb.KV_Range_FullMethodName, message: &pb.RangeRequest{Key: t.getKey()}}
}

func (t floodTarget) newRange(limit int64) floodRequest {
	return floodRequest{method: pb.KV_Range_FullMethodName, message: &pb.RangeRequest{Key: []byte(t.prefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(t.prefix)), Limit: limit}}
}

func (t floodTarget) newList() floodRequest      { return t.newRange(floodListKeys) }
func (t floodTarget) newShortList() floodRequest { return t.newRange(floodShortListKeys) }

func (floodTarget) newGrant() floodRequest {
	return floodRequest{method: pb.Lease_LeaseGrant_FullMethodName, message: &pb.LeaseGrantRequest{TTL: 5}}
}

func (t floodTarget) newRenewal() floodRequest {
	return floodRequest{method: pb.Lease_LeaseKeepAlive_FullMethodName, message: &pb.LeaseKeepAliveRequest{ID: t.leaseID}}
}

// newWatchRequest creates a watch, or cancels that of the previous index. With a start revision, a creation needs no round trip to the leader.
func (t floodTarget) newWatchRequest() floodRequest {
	id, request := int64(1+t.index/2), new(pb.WatchRequest)
	if t.index%2 == 0 {
		request.RequestUnion = &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{Key: t.getKey(), WatchId: id, StartRevision: math.MaxInt32}}
	} else {
		request.RequestUnion = &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}
	}
	return floodRequest{method: pb.Watch_Watch_FullMethodName, message: request}
}

// newMixedRequest has a large put, a list and a transaction in 1,000, 200 and 100 requests. The others are small.
func (t floodTarget) newMixedRequest() floodRequest {
	switch {
	case t.index%1000 == 0:
		return t.newLargePut()
	case t.index%200 == 1:
		return t.newList()
	case t.index%100 == 2:
		return t.newTxn()
	}
	small := []func() floodRequest{t.newSmallPut, t.newPutOrDelete, t.newGet, t.newShortList, t.newGrant}
	return small[t.index%len(small)]()
}

var floodKinds = map[string]FloodKind{
	"large-puts":   {concurrency: 20, requestCount: 64, newRequest: floodTarget.newLargePut},
	"transactions": {concurrency: 100, requestCount: 1000, newRequest: floodTarget.newTxn},
	"small-puts":   {concurrency: 2000, requestCount: 50_000, newRequest: floodTarget.newSmallPut},
	"deletes":      {concurrency: 2000, requestCount: 50_000, newRequest: floodTarget.newPutOrDelete},
	"grants":       {concurrency: 2000, requestCount: 1, newRequest: floodTarget.newGrant},
	"gets":         {concurrency: 2000, requestCount: 50_000, newRequest: floodTarget.newGet},
	"lists":        {concurrency: 50, requestCount: 20, preloadedKeyCount: floodListKeys, newRequest: floodTarget.newList},
	"short-lists":  {concurrency: 500, requestCount: 20, preloadedKeyCount: floodListKeys, newRequest: floodTarget.newShortList},
	"mixed":        {concurrency: 1000, requestCount: 10_000, preloadedKeyCount: floodListKeys, newRequest: floodTarget.newMixedRequest},
	"renewals":     {concurrency: 10_000, requestCount: 1, isStreamed: true, newRequest: floodTarget.newRenewal},
	"watches":      {concurrency: 10_000, requestCount: 1000, isStreamed: true, newRequest: floodTarget.newWatchRequest},
}

// ListFloodKinds returns the values of Flood.Kinds.
func ListFloodKinds() []string { return slices.Sorted(maps.Keys(floodKinds)) }
