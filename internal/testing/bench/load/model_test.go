package load

import (
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/testing/bench/payload"
)

const (
	testKeyCount = 4
	// All keys are created at preloadRevision, and the cluster is at startRevision.
	preloadRevision = 2
	startRevision   = 10
)

var preloadedVersion = keyVersion{revision: preloadRevision, sequence: 1, version: 1}

// fixture is a generator without connections, whose checks receive constructed answers.
type fixture struct {
	*Generator
	t *testing.T
}

func newFixture(t *testing.T) fixture {
	t.Helper()
	values, err := payload.NewSource(payload.Config{MeanBytes: 100, IsRandom: true, RewriteInterval: 4}, testKeyCount)
	if err != nil {
		t.Fatal(err)
	}
	f := fixture{&Generator{config: NewReferenceConfig(), startTime: time.Now(), model: newModel("/test/", testKeyCount, values)}, t}
	for i := range testKeyCount {
		f.model.updateState(i, func(state *keyState) { state.keyVersion = preloadedVersion })
	}
	f.model.observedRevision.Store(startRevision)
	return f
}

func (f fixture) buildKeyValue(index int, version keyVersion) *mvccpb.KeyValue {
	keyValue := &mvccpb.KeyValue{
		Key: []byte(f.model.formatKey(index)), CreateRevision: preloadRevision, ModRevision: version.revision, Version: int64(version.version),
		Value: f.model.values.AppendValue(nil, payload.Header{KeyIndex: uint32(index), Sequence: version.sequence, ScheduledUnixNanos: 1}),
	}
	if version.version == 1 {
		keyValue.CreateRevision = version.revision
	}
	return keyValue
}

func buildRange(revision int64, keyValues ...*mvccpb.KeyValue) *clientv3.GetResponse {
	return &clientv3.GetResponse{Header: &pb.ResponseHeader{Revision: revision}, Kvs: keyValues, Count: int64(len(keyValues))}
}

func buildCommit(revision, deletedCount int64) *clientv3.TxnResponse {
	return &clientv3.TxnResponse{Header: &pb.ResponseHeader{Revision: revision}, Succeeded: true, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponseDeleteRange{ResponseDeleteRange: &pb.DeleteRangeResponse{Deleted: deletedCount}}},
	}}
}

func buildFailedCompare(revision int64, keyValues ...*mvccpb.KeyValue) *clientv3.TxnResponse {
	return &clientv3.TxnResponse{Header: &pb.ResponseHeader{Revision: revision}, Responses: []*pb.ResponseOp{
		{Response: &pb.ResponseOp_ResponseRange{ResponseRange: &pb.RangeResponse{Kvs: keyValues}}},
	}}
}

func (f fixture) beginWrite(index int, kind writeKind) keyAttempt {
	f.t.Helper()
	attempt, isClaimed := f.model.beginWrite(index, kind)
	if !isClaimed {
		f.t.Fatalf("key %d has a write in flight", index)
	}
	return attempt
}

// commitWrite acknowledges a write at revision and returns the key's new state.
func (f fixture) commitWrite(index int, kind writeKind, revision int64) keyVersion {
	f.t.Helper()
	requireHealthStatus(f.t, f.model.finishWrite(f.beginWrite(index, kind), buildCommit(revision, 1)), "")
	return f.model.getState(index).keyVersion
}

// requireHealthStatus expects no error for an empty expectedText.
func requireHealthStatus(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || err != nil && !strings.Contains(err.Error(), expectedText) {
		t.Fatalf("err=%v, expected %q", err, expectedText)
	}
}

type checkCase struct {
	name, expectedText string
	run                func(fixture) error
}

func runCheckCases(t *testing.T, cases []checkCase) {
	for _, c := range cases {
		t.Run(c.name, func(t *testing.T) { requireHealthStatus(t, c.run(newFixture(t)), c.expectedText) })
	}
}

func TestWriteChecks(t *testing.T) {
	successor := preloadedVersion.getSuccessor(11)
	runCheckCases(t, []checkCase{
		{"revision not above an earlier response", "stale response", func(f fixture) error {
			return f.model.finishWrite(f.beginWrite(0, writePut), buildCommit(startRevision, 0))
		}},
		{"stale compare succeeds", "stale compare succeeded", func(f fixture) error {
			return f.model.finishWrite(f.beginWrite(0, writeConflict), buildCommit(11, 0))
		}},
		{"stale compare fails", "", func(f fixture) error {
			return f.model.finishWrite(f.beginWrite(0, writeConflict), buildFailedCompare(10, f.buildKeyValue(0, preloadedVersion)))
		}},
		{"delete removes nothing", "expected 1 deleted key", func(f fixture) error {
			return f.model.finishWrite(f.beginWrite(0, writeDelete), buildCommit(11, 0))
		}},
		{"correct compare fails", "evaluated wrongly", func(f fixture) error {
			return f.model.finishWrite(f.beginWrite(0, writePut), buildFailedCompare(10, f.buildKeyValue(0, preloadedVersion)))
		}},
		{"acknowledged write is lost", "lost", func(f fixture) error {
			f.commitWrite(0, writePut, 11)
			return f.model.finishWrite(f.beginWrite(0, writePut), buildFailedCompare(11, f.buildKeyValue(0, preloadedVersion)))
		}},
		{"write is applied twice", "repeated", func(f fixture) error {
			return f.model.finishWrite(f.beginWrite(0, writePut), buildFailedCompare(11, f.buildKeyValue(0, successor)))
		}},
		{"timed-out put has committed", "", func(f fixture) error {
			f.model.abandonWrite(f.beginWrite(0, writePut))
			return f.model.finishWrite(f.beginWrite(0, writePut), buildFailedCompare(11, f.buildKeyValue(0, successor)))
		}},
		{"timed-out delete has committed", "", func(f fixture) error {
			f.model.abandonWrite(f.beginWrite(0, writeDelete))
			return f.model.finishWrite(f.beginWrite(0, writePut), buildFailedCompare(11))
		}},
		{"key vanishes after a timed-out put", "lost", func(f fixture) error {
			f.model.abandonWrite(f.beginWrite(0, writePut))
			return f.model.finishWrite(f.beginWrite(0, writePut), buildFailedCompare(11))
		}},
	})
}

func TestKeyWithFailedWriteIsNeverDeleted(t *testing.T) {
	f := newFixture(t)
	attempt := f.beginWrite(0, writePut)
	if _, isClaimed := f.model.beginWrite(0, writePut); isClaimed {
		t.Error("a key with a write in flight was claimed again")
	}
	f.model.abandonWrite(attempt)
	f.commitWrite(0, writePut, 11)
	if kind := f.beginWrite(0, writeDelete).kind; kind != writePut {
		t.Errorf("kind=%d, expected a put", kind)
	}
}

func TestReadChecks(t *testing.T) {
	successor := preloadedVersion.getSuccessor(11)
	checkRead := func(f fixture, response *clientv3.GetResponse) error {
		return f.model.checkRead(0, f.model.getState(0), f.model.observedRevision.Load(), response)
	}
	checkChanged := func(change func(*mvccpb.KeyValue)) func(fixture) error {
		return func(f fixture) error {
			keyValue := f.buildKeyValue(0, f.commitWrite(0, writePut, 11))
			change(keyValue)
			return checkRead(f, buildRange(12, keyValue))
		}
	}
	runCheckCases(t, []checkCase{
		{"current value", "", checkChanged(func(*mvccpb.KeyValue) {})},
		{"corrupt value", "differs from the one written", checkChanged(func(kv *mvccpb.KeyValue) { kv.Value = append(kv.Value, 0) })},
		{"wrong mod_revision", "differs from the acknowledged", checkChanged(func(kv *mvccpb.KeyValue) { kv.ModRevision++ })},
		{"wrong version", "differs from the acknowledged", checkChanged(func(kv *mvccpb.KeyValue) { kv.Version++ })},
		{"wrong create_revision", "inconsistent", checkChanged(func(kv *mvccpb.KeyValue) { kv.CreateRevision = 11 })},
		{"other key", "outside the expected range", func(f fixture) error { return checkRead(f, buildRange(10, f.buildKeyValue(1, preloadedVersion))) }},
		{"old header revision", "stale response", func(f fixture) error { return checkRead(f, buildRange(9, f.buildKeyValue(0, preloadedVersion))) }},
		{"old value", "stale read", func(f fixture) error {
			f.commitWrite(0, writePut, 11)
			return checkRead(f, buildRange(11, f.buildKeyValue(0, preloadedVersion)))
		}},
		{"deleted value", "stale read", func(f fixture) error {
			f.commitWrite(0, writeDelete, 11)
			return checkRead(f, buildRange(11, f.buildKeyValue(0, preloadedVersion)))
		}},
		{"missing key", "is missing", func(f fixture) error { return checkRead(f, buildRange(10)) }},
		{"value never sent", "never written", func(f fixture) error { return checkRead(f, buildRange(11, f.buildKeyValue(0, successor))) }},
		{"put in flight", "", func(f fixture) error {
			f.beginWrite(0, writePut)
			return checkRead(f, buildRange(11, f.buildKeyValue(0, successor)))
		}},
		{"delete in flight", "", func(f fixture) error {
			f.beginWrite(0, writeDelete)
			return checkRead(f, buildRange(11))
		}},
		{"deleted and created during the read", "", func(f fixture) error {
			before := f.model.getState(0)
			f.commitWrite(0, writeDelete, 11)
			f.commitWrite(0, writePut, 12)
			return f.model.checkRead(0, before, startRevision, buildRange(11))
		}},
	})
}

func TestListChecks(t *testing.T) {
	// Key 3 changes at revision 11, between two pages of a list pinned at revision 10.
	checkPages := func(change func(f fixture, first, second *clientv3.GetResponse)) func(fixture) error {
		return func(f fixture) error {
			list := f.model.beginList(0, testKeyCount, 2)
			first := buildRange(10, f.buildKeyValue(0, preloadedVersion), f.buildKeyValue(1, preloadedVersion))
			first.Count, first.More = testKeyCount, true
			f.commitWrite(3, writePut, 11)
			second := buildRange(11, f.buildKeyValue(2, preloadedVersion), f.buildKeyValue(3, preloadedVersion))
			change(f, first, second)
			if err := list.checkPage(first); err != nil {
				return err
			}
			return list.checkPage(second)
		}
	}
	type page = *clientv3.GetResponse
	runCheckCases(t, []checkCase{
		{"correct", "", checkPages(func(fixture, page, page) {})},
		{"count too high", "expected count=3", checkPages(func(_ fixture, first, _ page) { first.Count++ })},
		{"more is unset", "more=false", checkPages(func(_ fixture, first, _ page) { first.More = false })},
		{"key repeated", "outside the expected range", checkPages(func(_ fixture, first, second page) { second.Kvs[0] = first.Kvs[1] })},
		{"key omitted consistently", "is missing", checkPages(func(_ fixture, first, second page) {
			first.Count, second.Count, second.Kvs = 3, 1, second.Kvs[:1]
		})},
		{"revision not pinned", "newer than the revision", checkPages(func(f fixture, _, second page) {
			second.Kvs[1] = f.buildKeyValue(3, preloadedVersion.getSuccessor(11))
		})},
		{"change below the pinned revision omitted", "stale read", checkPages(func(_ fixture, first, _ page) { first.Header.Revision = 11 })},
	})
}
