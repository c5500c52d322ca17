package mvcc

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/protobuf/proto"

	"steadykv.example/steadykv/internal/base/keyrange"
)

// model is a naive store that keeps a full copy of every revision.
type model struct {
	states          []map[string]*mvccpb.KeyValue // by revision
	events          [][]*mvccpb.Event             // by revision
	compactRevision int64
	hasChanges      bool // of the running transaction
}

func newModel() *model {
	return &model{states: []map[string]*mvccpb.KeyValue{{}, {}}, events: make([][]*mvccpb.Event, 2), compactRevision: -1}
}

func (m *model) getRevision() int64 { return int64(len(m.states) - 1) }

func (m *model) list(key, end []byte, revision int64) (keyValues []*mvccpb.KeyValue) {
	for _, name := range slices.Sorted(maps.Keys(m.states[revision])) {
		if (keyrange.Range{Key: key, End: end}).Contains([]byte(name)) {
			keyValues = append(keyValues, proto.CloneOf(m.states[revision][name]))
		}
	}
	return keyValues
}

func (m *model) readRange(request *pb.RangeRequest) (*pb.RangeResponse, error) {
	revision := request.Revision
	switch {
	case revision <= 0:
		revision = m.getRevision()
	case revision > m.getRevision():
		return nil, rpctypes.ErrGRPCFutureRev
	case revision < m.compactRevision:
		return nil, rpctypes.ErrGRPCCompacted
	}
	keyValues := m.list(request.Key, request.RangeEnd, revision)
	response := &pb.RangeResponse{Header: &pb.ResponseHeader{Revision: m.getRevision()}, Count: int64(len(keyValues))}
	if request.CountOnly {
		return response, nil
	}
	isOutside := func(value, low, high int64) bool { return low != 0 && value < low || high != 0 && value > high }
	if request.MinModRevision|request.MaxModRevision|request.MinCreateRevision|request.MaxCreateRevision != 0 {
		keyValues = slices.DeleteFunc(keyValues, func(kv *mvccpb.KeyValue) bool {
			return isOutside(kv.ModRevision, request.MinModRevision, request.MaxModRevision) ||
				isOutside(kv.CreateRevision, request.MinCreateRevision, request.MaxCreateRevision)
		})
	} else if request.SortOrder == pb.RangeRequest_NONE && request.Limit > 0 {
		keyValues = keyValues[:min(int64(len(keyValues)), request.Limit+1)]
	}
	slices.SortFunc(keyValues, func(a, b *mvccpb.KeyValue) int {
		if request.SortOrder == pb.RangeRequest_DESCEND {
			a, b = b, a
		}
		return [...]int{bytes.Compare(a.Key, b.Key), cmp.Compare(a.Version, b.Version), cmp.Compare(a.CreateRevision, b.CreateRevision),
			cmp.Compare(a.ModRevision, b.ModRevision), bytes.Compare(a.Value, b.Value)}[request.SortTarget]
	})
	response.More = request.Limit > 0 && int64(len(keyValues)) > request.Limit
	if response.More {
		keyValues = keyValues[:request.Limit]
	}
	for _, keyValue := range keyValues {
		if request.KeysOnly {
			keyValue.Value = nil
		}
	}
	response.Kvs = keyValues
	return response, nil
}

func (m *model) selectBranch(request *pb.TxnRequest, revision int64) (bool, []*pb.RequestOp) {
	for _, compare := range request.Compare {
		keyValues := m.list(compare.Key, compare.RangeEnd, revision)
		if len(keyValues) == 0 {
			if compare.Target == pb.Compare_VALUE {
				return false, request.Failure
			}
			keyValues = []*mvccpb.KeyValue{{}}
		}
		for _, kv := range keyValues {
			order := [...]int{cmp.Compare(kv.Version, compare.GetVersion()), cmp.Compare(kv.CreateRevision, compare.GetCreateRevision()),
				cmp.Compare(kv.ModRevision, compare.GetModRevision()), bytes.Compare(kv.Value, compare.GetValue()), cmp.Compare(kv.Lease, compare.GetLease())}[compare.Target]
			if ![...]bool{order == 0, order > 0, order < 0, order != 0}[compare.Result] {
				return false, request.Failure
			}
		}
	}
	return true, request.Success
}

func hasTestLease(leaseID int64) bool { return leaseID < 4 }

func (m *model) checkTxn(request *pb.TxnRequest) error {
	_, branch := m.selectBranch(request, m.getRevision())
	for _, operation := range branch {
		put, revision := operation.GetRequestPut(), operation.GetRequestRange().GetRevision()
		switch {
		case revision > m.getRevision():
			return rpctypes.ErrGRPCFutureRev
		case revision != 0 && revision < m.compactRevision:
			return rpctypes.ErrGRPCCompacted
		case !hasTestLease(put.GetLease()):
			return rpctypes.ErrGRPCLeaseNotFound
		case (put.GetIgnoreLease() || put.GetIgnoreValue()) && len(m.list(put.Key, nil, m.getRevision())) == 0:
			return rpctypes.ErrGRPCKeyNotFound
		case operation.GetRequestTxn() != nil:
			if err := m.checkTxn(operation.GetRequestTxn()); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *model) applyTxn(request *pb.TxnRequest) (*pb.TxnResponse, error) {
	if err := m.checkTxn(request); err != nil {
		return nil, err
	}
	m.hasChanges = false
	response := m.executeTxn(request, m.getRevision())
	response.Header.Revision = m.getRevision()
	return response, nil
}

// addChange writes keyValue, or deletes its key if Version is 0.
func (m *model) addChange(keyValue *mvccpb.KeyValue) {
	if !m.hasChanges {
		m.hasChanges = true
		m.states, m.events = append(m.states, maps.Clone(m.states[m.getRevision()])), append(m.events, nil)
	}
	revision, key := m.getRevision(), string(keyValue.Key)
	keyValue.ModRevision = revision
	event := &mvccpb.Event{Kv: keyValue, PrevKv: m.states[revision-1][key]}
	m.states[revision][key] = keyValue
	switch keyValue.Version {
	case 0:
		event.Type = mvccpb.Event_DELETE
		delete(m.states[revision], key)
	case 1:
		keyValue.CreateRevision, event.PrevKv = revision, nil
	}
	m.events[revision] = append(m.events[revision], event)
}

func (m *model) executeTxn(request *pb.TxnRequest, baseRevision int64) *pb.TxnResponse {
	succeeded, branch := m.selectBranch(request, baseRevision)
	response := &pb.TxnResponse{Header: &pb.ResponseHeader{}, Succeeded: succeeded}
	for _, operation := range branch {
		result := &pb.ResponseOp{}
		switch typed := operation.Request.(type) {
		case *pb.RequestOp_RequestRange:
			rangeResponse, _ := m.readRange(typed.RequestRange)
			result.Response = &pb.ResponseOp_ResponseRange{ResponseRange: rangeResponse}
		case *pb.RequestOp_RequestPut:
			put := typed.RequestPut
			previous := m.states[m.getRevision()][string(put.Key)]
			next := &mvccpb.KeyValue{Key: put.Key, Value: put.Value, Lease: put.Lease, CreateRevision: previous.GetCreateRevision(), Version: previous.GetVersion() + 1}
			if put.IgnoreValue {
				next.Value = previous.GetValue()
			}
			if put.IgnoreLease {
				next.Lease = previous.GetLease()
			}
			m.addChange(next)
			if !put.PrevKv {
				previous = nil
			}
			result.Response = &pb.ResponseOp_ResponsePut{ResponsePut: &pb.PutResponse{Header: &pb.ResponseHeader{Revision: m.getRevision()}, PrevKv: previous}}
		case *pb.RequestOp_RequestDeleteRange:
			deleted := m.list(typed.RequestDeleteRange.Key, typed.RequestDeleteRange.RangeEnd, m.getRevision())
			for _, keyValue := range deleted {
				m.addChange(&mvccpb.KeyValue{Key: keyValue.Key})
			}
			deleteResponse := &pb.DeleteRangeResponse{Header: &pb.ResponseHeader{Revision: m.getRevision()}, Deleted: int64(len(deleted))}
			if typed.RequestDeleteRange.PrevKv {
				deleteResponse.PrevKvs = deleted
			}
			result.Response = &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: deleteResponse}
		case *pb.RequestOp_RequestTxn:
			result.Response = &pb.ResponseOp_ResponseTxn{ResponseTxn: m.executeTxn(typed.RequestTxn, baseRevision)}
		}
		response.Responses = append(response.Responses, result)
	}
	return response
}

func (m *model) deleteLeaseKeys(leaseID int64) (keys [][]byte) {
	m.hasChanges = false
	for _, keyValue := range m.list([]byte{0}, []byte{0}, m.getRevision()) {
		if keyValue.Lease == leaseID {
			keys = append(keys, keyValue.Key)
			m.addChange(&mvccpb.KeyValue{Key: keyValue.Key})
		}
	}
	return keys
}
