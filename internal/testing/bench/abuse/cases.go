// Package abuse has clients that misuse a cluster, and measures what they cost a well-behaved one.
package abuse

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

const (
	observeMethod  = "/v3electionpb.Election/Observe"
	campaignMethod = "/v3electionpb.Election/Campaign"
	lockMethod     = "/v3lockpb.Lock/Lock"
)

// Case is one kind of client.
type Case struct {
	Name, Description string
	// start starts goroutines of c, which run until its context ends.
	start func(c *clients)
}

// List returns all cases. The counts apply to each member, at scale 1.
func List() []Case {
	return []Case{
		{"none", "no other client", func(*clients) {}},
		{"json-lists", "60 lists of 100 MB through the JSON gateway", func(c *clients) { c.repeatJSON(60, "/v3/kv/range", newRange(listPrefix)) }},
		{"json-puts", "200 puts of 1.4 MB through the JSON gateway", func(c *clients) { c.repeatJSON(200, "/v3/kv/put", newLargePut("json")) }},
		{"large-puts", "4,000 puts of 1.4 MB", func(c *clients) { c.repeatCall(4000, 0, pb.KV_Put_FullMethodName, newLargePut("put")) }},
		{"canceled-puts", "200 puts of 1.4 MB, canceled after 50 ms", func(c *clients) {
			c.repeatCall(200, 50*time.Millisecond, pb.KV_Put_FullMethodName, newLargePut("put"))
		}},
		{"gzip-requests", "10,000 requests of 2 KB that expand to 1.4 MB", func(c *clients) {
			c.openUnreadCalls(20, 10_000, pb.KV_Range_FullMethodName, compressMessage(&pb.RangeRequest{Key: make([]byte, largeValueBytes)}))
		}},
		{"empty-compares", "100 transactions of 700,000 empty compares", func(c *clients) {
			c.repeatCall(100, 0, pb.KV_Txn_FullMethodName, &pb.TxnRequest{Compare: slices.Repeat([]*pb.Compare{{}}, 700_000)})
		}},
		{"backups", "100 backups", func(c *clients) { c.repeatCall(100, 0, pb.Maintenance_Snapshot_FullMethodName, &pb.SnapshotRequest{}) }},
		{"lists", "300 lists of 100 MB, and 10 of a million keys", func(c *clients) {
			c.repeatCall(300, 0, pb.KV_Range_FullMethodName, newRange(listPrefix))
			c.repeatCall(10, 0, pb.KV_Range_FullMethodName, newRange(smallPrefix))
		}},
		{"range-streams", "1,000 streamed lists of 100 MB", func(c *clients) { c.repeatCall(1000, 0, pb.KV_RangeStream_FullMethodName, newRange(listPrefix)) }},
		{"sorts", "300 sorts of a million keys with limit 1, canceled after 1 s", startSorts},
		{"filters", "300 ranges that filter out a million keys", func(c *clients) {
			request := newRange(smallPrefix)
			request.MaxModRevision = 1
			c.repeatCall(300, 0, pb.KV_Range_FullMethodName, request)
		}},
		{"txn-gets", "20 transactions of 4,096 gets of 1.4 MB, and 4,000 failed swaps that get it once", startTxnGets},
		{"range-compares", "writes with 128 compares of a million keys, and with one", startRangeCompares},
		{"observers", "20,000 idle Observe streams", func(c *clients) {
			c.openUnreadCalls(4, 20_000, observeMethod, encodeMessage(newNameRequest("election")))
		}},
		{"contenders", "2,000 waiting Lock calls, and as many of Campaign", func(c *clients) {
			c.openUnreadCalls(4, 2000, lockMethod, encodeMessage(newNameRequest("lock")))
			c.openUnreadCalls(4, 2000, campaignMethod, encodeMessage(newNameRequest("campaign")))
		}},
		{"headers-only", "40,000 puts that send only headers", func(c *clients) { c.openUnreadCalls(4, 40_000, pb.KV_Put_FullMethodName, nil) }},
		{"stalled-senders", "4,000 puts of 1.4 MB that stop after 48 KB", func(c *clients) {
			c.openUnreadCalls(20, 4000, pb.KV_Put_FullMethodName, encodeMessage(newLargePut("put"))[:48<<10])
		}},
		{"stalled-readers", "20,000 unread responses of 200 KB", func(c *clients) {
			request := newRange(listPrefix)
			request.Limit = 50
			c.openUnreadCalls(20, 20_000, pb.KV_Range_FullMethodName, encodeMessage(request))
		}},
		{"resets", "20,000 lists a second that are reset at once", func(c *clients) {
			c.resetCalls(20_000, pb.KV_Range_FullMethodName, encodeMessage(newRange(smallPrefix)))
		}},
		{"idle-connections", "1,500 connections without a call", func(c *clients) { c.openUnreadCalls(c.scaleCount(1500), 0, "", nil) }},
		{"slow-watchers", "4,000 prefix watchers that read 100 KB/s, of 2 MB/s", startSlowWatchers},
		{"large-deletes", "deletes of 10,000 keys of 4 KB, with 200 prev_kv watchers and one that resumes at each", startLargeDeletes},
	}
}

// Describe returns one line per case.
func Describe() string {
	var text strings.Builder
	for _, c := range List() {
		fmt.Fprintf(&text, "  %-18s%s\n", c.Name, c.Description)
	}
	return text.String()
}

// Find returns the cases with the given names, or all for "all". A name of the form a+b combines cases.
func Find(names []string) (selected []Case, err error) {
	catalog := List()
	if slices.Contains(names, "all") {
		return catalog, nil
	}
	for _, combination := range names {
		var parts []Case
		for name := range strings.SplitSeq(combination, "+") {
			index := slices.IndexFunc(catalog, func(c Case) bool { return c.Name == name })
			if index < 0 {
				return nil, fmt.Errorf("unknown case %q; the cases are:\n%s", name, Describe())
			}
			parts = append(parts, catalog[index])
		}
		selected = append(selected, Combine(parts))
	}
	return selected, nil
}

// Combine returns a case that runs all parts at once.
func Combine(parts []Case) Case {
	var names []string
	for _, part := range parts {
		names = append(names, part.Name)
	}
	return Case{Name: strings.Join(names, "+"), start: func(c *clients) {
		for _, part := range parts {
			part.start(c)
		}
	}}
}

// newNameRequest returns a message that is also a request of Lock, Campaign or Observe for name.
func newNameRequest(name string) *pb.RangeRequest {
	return &pb.RangeRequest{Key: []byte(keyPrefix + name)}
}

func startSorts(c *clients) {
	for _, target := range []pb.RangeRequest_SortTarget{pb.RangeRequest_KEY, pb.RangeRequest_VERSION, pb.RangeRequest_VALUE} {
		request := newRange(smallPrefix)
		request.Limit, request.SortTarget, request.SortOrder = 1, target, pb.RangeRequest_DESCEND
		c.repeatCall(100, time.Second, pb.KV_Range_FullMethodName, request)
	}
}

func startTxnGets(c *clients) {
	get := []*pb.RequestOp{{Request: &pb.RequestOp_RequestRange{RequestRange: &pb.RangeRequest{Key: []byte(keyPrefix + largeName)}}}}
	nested := []*pb.RequestOp{{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: slices.Repeat(get, 64)}}}}
	c.repeatCall(20, 0, pb.KV_Txn_FullMethodName, &pb.TxnRequest{Success: slices.Repeat(nested, 64)})
	c.repeatCall(4000, 0, pb.KV_Txn_FullMethodName, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(keyPrefix + largeName), Target: pb.Compare_MOD}},
		Success: []*pb.RequestOp{newPutOperation(keyPrefix+"swap", nil)}, Failure: get,
	})
}

func startRangeCompares(c *clients) {
	keys := newRange(smallPrefix)
	compare := []*pb.Compare{{Key: keys.Key, RangeEnd: keys.RangeEnd, Target: pb.Compare_MOD, Result: pb.Compare_GREATER}}
	for _, compareCount := range []int{128, 1} {
		c.repeatCall(10, 0, pb.KV_Txn_FullMethodName, &pb.TxnRequest{
			Compare: slices.Repeat(compare, compareCount), Success: []*pb.RequestOp{newPutOperation(keyPrefix+"swap", nil)},
		})
	}
}

func startSlowWatchers(c *clients) {
	const prefix, keyCount = keyPrefix + "watched/", 500
	c.watchPrefix(4000, prefix, 100_000, false, 0)
	c.repeatWrite(time.Second, func(ctx context.Context, kv pb.KVClient) error {
		return putKeys(ctx, kv, prefix, keyCount, listValueBytes)
	})
}

func startLargeDeletes(c *clients) {
	const prefix, bytesPerSecond = keyPrefix + "deleted/", 10_000_000
	c.watchPrefix(200, prefix, bytesPerSecond, true, 0)
	c.repeatWrite(time.Second, func(ctx context.Context, kv pb.KVClient) error {
		if err := putKeys(ctx, kv, prefix, c.scaleCount(10_000), listValueBytes); err != nil {
			return err
		}
		deleted, err := kv.DeleteRange(ctx, &pb.DeleteRangeRequest{Key: []byte(prefix), RangeEnd: newRange(prefix).RangeEnd})
		if err == nil {
			c.watchPrefix(1, prefix, bytesPerSecond, true, deleted.Header.Revision)
		}
		return err
	})
}
