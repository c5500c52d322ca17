package compat

import (
	"bytes"
	"math"
	"math/rand/v2"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// generatedKeys has at most 12 elements. etcd's sort is stable up to that length,
// and above it the order of equal sort targets is unspecified.
var generatedKeys = []string{"\x00", "a", "a\x00", "a/1", "a/2", "a/3", "b", "b/1", "b/2", "c", "\xff", "\xff\xff"}

const (
	maxTxnDepth    = 3
	leaseIDCount   = 4
	invalidPercent = 1
)

// generator builds random requests, of which a few are invalid.
type generator struct {
	*rand.Rand
	// The servers' current and compacted revisions.
	revision, compactRevision int64
	// skipsInvalidSort avoids the undefined sort options, which crash etcd 3.5.
	skipsInvalidSort bool
	// deletedRanges holds the deletions so far of the Txn that is being built.
	deletedRanges []keyrange.Range
}

func (g *generator) drawBool(percent int) bool { return g.IntN(100) < percent }

func drawElement[T any](g *generator, elements ...T) T { return elements[g.IntN(len(elements))] }

// drawEnum returns a value below valueCount, or rarely an undefined one.
func (g *generator) drawEnum(valueCount int32) int32 {
	if g.drawBool(invalidPercent) {
		return drawElement(g, -1, valueCount)
	}
	return g.Int32N(valueCount)
}

func (g *generator) drawKey() []byte {
	if g.drawBool(invalidPercent) {
		return nil
	}
	return []byte(drawElement(g, generatedKeys...))
}

// drawRangeEnd makes a range a single key, unbounded, bounded, empty or inverted.
func (g *generator) drawRangeEnd(singleKeyPercent int) []byte {
	if g.drawBool(singleKeyPercent) {
		return nil
	}
	return []byte(drawElement(g, "\x00", "a0", "b0", "d", drawElement(g, generatedKeys...)))
}

func (g *generator) drawValue() []byte {
	switch choice := g.IntN(20); choice {
	case 0:
		return bytes.Repeat([]byte{byte(g.Uint32())}, g.IntN(8<<10))
	case 1:
		value := make([]byte, g.IntN(2<<10))
		for i := range value {
			value[i] = byte(g.Uint32())
		}
		return value
	default:
		return []byte(drawElement(g, "", "1", "2", "10", "\x00"))
	}
}

// drawRevision returns 0 unless it is selected with the probability percent.
func (g *generator) drawRevision(percent int) int64 {
	switch {
	case !g.drawBool(percent):
		return 0
	case g.drawBool(25):
		return drawElement(g, -1, 1, g.compactRevision-1, g.compactRevision, g.revision, g.revision+1, math.MaxInt64)
	default:
		return g.revision - g.Int64N(min(g.revision, 20))
	}
}

func (g *generator) drawLeaseID() int64 {
	return drawElement(g, 1+g.Int64N(leaseIDCount), 1+g.Int64N(leaseIDCount), -7)
}

func (g *generator) drawRange() *pb.RangeRequest {
	request := &pb.RangeRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(20), Revision: g.drawRevision(30), Limit: drawElement[int64](g, 0, 0, 0, 1, 2, 5, -1, math.MaxInt64),
		Serializable: g.drawBool(10), KeysOnly: g.drawBool(15), CountOnly: g.drawBool(10),
		MinModRevision: g.drawRevision(8), MaxModRevision: g.drawRevision(8),
		MinCreateRevision: g.drawRevision(8), MaxCreateRevision: g.drawRevision(8),
	}
	if g.drawBool(40) {
		request.SortOrder, request.SortTarget = pb.RangeRequest_SortOrder(g.drawEnum(3)), pb.RangeRequest_SortTarget(g.drawEnum(5))
		if g.skipsInvalidSort {
			request.SortOrder, request.SortTarget = max(request.SortOrder, 0)%3, max(request.SortTarget, 0)%5
		}
	}
	return request
}

func (g *generator) drawPut() *pb.PutRequest {
	request := &pb.PutRequest{Key: g.drawKey(), PrevKv: g.drawBool(40), IgnoreValue: g.drawBool(7), IgnoreLease: g.drawBool(7)}
	if !request.IgnoreValue || g.drawBool(10) {
		request.Value = g.drawValue()
	}
	if g.drawBool(20) {
		request.Lease = g.drawLeaseID()
	}
	return request
}

func (g *generator) drawDeleteRange() *pb.DeleteRangeRequest {
	return &pb.DeleteRangeRequest{Key: g.drawKey(), RangeEnd: g.drawRangeEnd(70), PrevKv: g.drawBool(50)}
}

func (g *generator) drawCompare() *pb.Compare {
	compare := &pb.Compare{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(75),
		Result: pb.Compare_CompareResult(g.drawEnum(4)), Target: pb.Compare_CompareTarget(g.drawEnum(5)),
	}
	operandType := compare.Target
	if g.drawBool(5) {
		operandType = pb.Compare_CompareTarget(g.IntN(6)) // The operand is absent or of another type.
	}
	switch operandType {
	case pb.Compare_VERSION:
		compare.TargetUnion = &pb.Compare_Version{Version: g.Int64N(4) - 1}
	case pb.Compare_CREATE:
		compare.TargetUnion = &pb.Compare_CreateRevision{CreateRevision: g.drawRevision(70)}
	case pb.Compare_MOD:
		compare.TargetUnion = &pb.Compare_ModRevision{ModRevision: g.drawRevision(70)}
	case pb.Compare_VALUE:
		compare.TargetUnion = &pb.Compare_Value{Value: g.drawValue()}
	case pb.Compare_LEASE:
		compare.TargetUnion = &pb.Compare_Lease{Lease: drawElement(g, 0, g.drawLeaseID())}
	}
	return compare
}

func (g *generator) drawTxn() *pb.TxnRequest {
	g.deletedRanges = nil
	return g.drawNestedTxn(0)
}

func (g *generator) drawNestedTxn(depth int) *pb.TxnRequest {
	request := &pb.TxnRequest{}
	for range g.IntN(3) {
		request.Compare = append(request.Compare, g.drawCompare())
	}
	for _, branch := range []*[]*pb.RequestOp{&request.Success, &request.Failure} {
		for range g.IntN(5 - depth) {
			*branch = append(*branch, g.drawOperation(depth))
		}
	}
	return request
}

func (g *generator) drawOperation(depth int) *pb.RequestOp {
	switch choice := g.IntN(100); {
	case choice < invalidPercent:
		return &pb.RequestOp{}
	case choice < 35:
		put := g.drawPut()
		if slices.ContainsFunc(g.deletedRanges, func(keys keyrange.Range) bool { return keys.Contains(put.Key) }) {
			put.IgnoreValue, put.IgnoreLease = false, false // They would crash etcd.
		}
		return &pb.RequestOp{Request: &pb.RequestOp_RequestPut{RequestPut: put}}
	case choice < 50:
		deletion := g.drawDeleteRange()
		g.deletedRanges = append(g.deletedRanges, keyrange.Range{Key: deletion.Key, End: deletion.RangeEnd})
		return &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: deletion}}
	case choice < 65 && depth+1 < maxTxnDepth:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: g.drawNestedTxn(depth + 1)}}
	default:
		return &pb.RequestOp{Request: &pb.RequestOp_RequestRange{RequestRange: g.drawRange()}}
	}
}

func (g *generator) drawWatch() *pb.WatchCreateRequest {
	request := &pb.WatchCreateRequest{
		Key: g.drawKey(), RangeEnd: g.drawRangeEnd(30), StartRevision: min(g.drawRevision(60), g.revision+3),
		PrevKv: g.drawBool(50), ProgressNotify: g.drawBool(20), Fragment: g.drawBool(20),
	}
	if g.drawBool(25) {
		request.WatchId = g.Int64N(12)
	}
	for g.drawBool(20) {
		request.Filters = append(request.Filters, pb.WatchCreateRequest_FilterType(g.drawEnum(2)))
	}
	return request
}
