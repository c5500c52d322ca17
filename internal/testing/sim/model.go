package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sort"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
)

// model is the specification of the key store. It shares no code with package
// mvcc, and discards no history.
type model struct {
	revision, compactRevision int64
	// keys is sorted. versions has the changes of each key in order, and a deletion has Version 0.
	keys     []string
	versions map[string][]*mvccpb.KeyValue
	// events has every change in order, with its previous value.
	events []*mvccpb.Event
	leases map[int64]bool
	gaps   []revisionGap
}

// outcome is what a client learns from a write.
type outcome struct {
	err       error
	revision  int64
	succeeded bool
	// keyValues has the previous values and the ranges of all operations.
	keyValues []*mvccpb.KeyValue
}

func (o outcome) String() string {
	return fmt.Sprintf("error=%v revision=%d succeeded=%t key_values=%v", o.err, o.revision, o.succeeded, o.keyValues)
}

func newModel() model {
	return model{revision: 1, compactRevision: -1, versions: map[string][]*mvccpb.KeyValue{}, leases: map[int64]bool{}}
}

// isInRange supports a single key, or the keys from start up to end.
func isInRange(key, start, end []byte) bool {
	if len(end) == 0 {
		return bytes.Equal(key, start)
	}
	return bytes.Compare(key, start) >= 0 && bytes.Compare(key, end) < 0
}

// getVersion returns nil if key did not exist at revision.
func (m *model) getVersion(key string, revision int64) *mvccpb.KeyValue {
	versions := m.versions[key]
	count := sort.Search(len(versions), func(i int) bool { return versions[i].ModRevision > revision })
	if count == 0 || versions[count-1].Version == 0 {
		return nil
	}
	return versions[count-1]
}

func (m *model) readRange(start, end []byte, revision int64) (found []*mvccpb.KeyValue) {
	for _, key := range m.keys {
		if isInRange([]byte(key), start, end) {
			if version := m.getVersion(key, revision); version != nil {
				found = append(found, version)
			}
		}
	}
	return found
}

// listEvents returns the changes of the revisions in [from, to] to the keys in a range.
func (m *model) listEvents(start, end []byte, from, to int64) (found []*mvccpb.Event) {
	first := sort.Search(len(m.events), func(i int) bool { return m.events[i].Kv.ModRevision >= from })
	for _, event := range m.events[first:] {
		if event.Kv.ModRevision > to {
			break
		}
		if isInRange(event.Kv.Key, start, end) {
			found = append(found, event)
		}
	}
	return found
}

// addChange records next as part of the revision after m.revision, and returns the previous value or nil.
func (m *model) addChange(eventType mvccpb.Event_EventType, next *mvccpb.KeyValue) *mvccpb.KeyValue {
	key := string(next.Key)
	next.ModRevision = m.revision + 1
	previous := m.getVersion(key, next.ModRevision)
	if eventType == mvccpb.Event_PUT {
		next.CreateRevision, next.Version = next.ModRevision, previous.GetVersion()+1
		if previous != nil {
			next.CreateRevision = previous.CreateRevision
		}
	}
	m.versions[key] = append(m.versions[key], next)
	if len(m.versions[key]) == 1 {
		m.keys = slices.Sorted(maps.Keys(m.versions))
	}
	m.events = append(m.events, &mvccpb.Event{Type: eventType, Kv: next, PrevKv: previous})
	return previous
}

// publishChanges advances the revision if addChange was called.
func (m *model) publishChanges() {
	if len(m.events) > 0 {
		m.revision = max(m.revision, m.events[len(m.events)-1].Kv.ModRevision)
	}
}

func (m *model) isSatisfied(compare *pb.Compare) bool {
	current := m.getVersion(string(compare.Key), m.revision)
	if compare.Target == pb.Compare_VALUE {
		return current != nil && bytes.Equal(current.Value, compare.GetValue())
	}
	return current.GetModRevision() == compare.GetModRevision()
}

func (m *model) validateOperation(operation *pb.RequestOp) error {
	switch put, revision := operation.GetRequestPut(), operation.GetRequestRange().GetRevision(); {
	case put.GetLease() != 0 && !m.leases[put.Lease]:
		return rpctypes.ErrGRPCLeaseNotFound
	case put.GetIgnoreValue() && m.getVersion(string(put.Key), m.revision) == nil:
		return rpctypes.ErrGRPCKeyNotFound
	case revision > m.revision:
		return rpctypes.ErrGRPCFutureRev
	case revision > 0 && revision < m.compactRevision, m.isSkipped(revision):
		return rpctypes.ErrGRPCCompacted
	}
	return nil
}

// applyTxn supports equality comparisons of ModRevision and Value, and operations that ask for previous values.
func (m *model) applyTxn(request *pb.TxnRequest) outcome {
	result, operations := outcome{succeeded: true}, request.Success
	for _, compare := range request.Compare {
		if !m.isSatisfied(compare) {
			result.succeeded, operations = false, request.Failure
		}
	}
	for _, operation := range operations {
		if err := m.validateOperation(operation); err != nil {
			return outcome{err: err, revision: m.revision}
		}
	}
	for _, operation := range operations {
		if put := operation.GetRequestPut(); put != nil {
			next := &mvccpb.KeyValue{Key: put.Key, Value: put.Value, Lease: put.Lease}
			if put.IgnoreValue {
				next.Value = m.getVersion(string(put.Key), m.revision).Value
			}
			if previous := m.addChange(mvccpb.Event_PUT, next); previous != nil {
				result.keyValues = append(result.keyValues, previous)
			}
		} else if deletion := operation.GetRequestDeleteRange(); deletion != nil {
			for _, version := range m.readRange(deletion.Key, deletion.RangeEnd, m.revision+1) {
				result.keyValues = append(result.keyValues, m.addChange(mvccpb.Event_DELETE, &mvccpb.KeyValue{Key: version.Key}))
			}
		} else {
			read := operation.GetRequestRange()
			result.keyValues = append(result.keyValues, m.readRange(read.Key, read.RangeEnd, cmp.Or(read.Revision, m.revision+1))...)
		}
	}
	m.publishChanges()
	result.revision = m.revision
	return result
}

func (m *model) compact(revision int64) outcome {
	if revision <= m.compactRevision {
		return outcome{err: rpctypes.ErrGRPCCompacted, revision: m.revision}
	}
	m.compactRevision = max(revision, m.findGap(revision).next)
	return outcome{revision: m.revision}
}

func (m *model) grantLease(id int64) outcome {
	m.leases[id] = true
	return outcome{revision: m.revision}
}

func (m *model) revokeLease(id int64) outcome {
	if !m.leases[id] {
		return outcome{err: rpctypes.ErrGRPCLeaseNotFound, revision: m.revision}
	}
	for _, key := range m.keys {
		if m.getVersion(key, m.revision).GetLease() == id {
			m.addChange(mvccpb.Event_DELETE, &mvccpb.KeyValue{Key: []byte(key)})
		}
	}
	delete(m.leases, id)
	m.publishChanges()
	return outcome{revision: m.revision}
}

func isSameKeyValue(a, b *mvccpb.KeyValue) bool {
	if a == nil || b == nil {
		return a == b
	}
	return bytes.Equal(a.Key, b.Key) && bytes.Equal(a.Value, b.Value) && a.Lease == b.Lease &&
		a.CreateRevision == b.CreateRevision && a.ModRevision == b.ModRevision && a.Version == b.Version
}
