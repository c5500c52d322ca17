// Package kubernetes tests steadykv as the store of Kubernetes.
package kubernetes

import (
	"context"
	"errors"
	"flag"
	"strconv"
	"sync/atomic"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	etcdkubernetes "go.etcd.io/etcd/client/v3/kubernetes"
	"go.uber.org/zap"
	"k8s.io/apimachinery/pkg/api/apitesting"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/schema"
	"k8s.io/apimachinery/pkg/runtime/serializer"
	"k8s.io/apiserver/pkg/apis/example"
	examplev1 "k8s.io/apiserver/pkg/apis/example/v1"
	"k8s.io/apiserver/pkg/storage"
	"k8s.io/apiserver/pkg/storage/etcd3"
	suite "k8s.io/apiserver/pkg/storage/testing"
	"k8s.io/apiserver/pkg/storage/value"
	"k8s.io/utils/clock"

	"steadykv.example/steadykv/test/harness"
)

var useEtcd = flag.Bool("etcd", false, "run the storage suite against etcd, to check the test's own wiring")

// valuePrefix is what the suite expects the transformer to prepend.
const valuePrefix = "test!"

var (
	podResource = schema.GroupResource{Resource: "pods"}
	errInjected = errors.New("bits flipped")
)

// testStore is Kubernetes' etcd store on an empty cluster, with the callbacks that the suite needs.
type testStore struct {
	storage.Interface
	client            *etcdkubernetes.Client
	reads             *suite.KVRecorder
	lists             *suite.KubernetesRecorder
	codec             *failingCodec
	prefixTransformer *suite.PrefixTransformer
	transformer       replaceableTransformer
}

// startStore connects to a proxy or a follower of three members, so that every call involves the peers.
func startStore(t *testing.T, usesProxy bool) *testStore {
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseEtcd: *useEtcd, Arguments: []string{"--watch-progress-notify-interval=1s"}})
	server := cluster.ListOthers(cluster.WaitForLeader())[0]
	if usesProxy {
		server = cluster.StartProxy()
	}
	client, err := etcdkubernetes.New(clientv3.Config{Endpoints: []string{server.ClientURL}, Logger: zap.NewNop()})
	harness.RequireNoError(t, err)
	t.Cleanup(func() { client.Close() })

	scheme := runtime.NewScheme()
	metav1.AddToGroupVersion(scheme, metav1.SchemeGroupVersion)
	harness.RequireNoError(t, errors.Join(example.AddToScheme(scheme), examplev1.AddToScheme(scheme)))
	s := &testStore{
		client:            client,
		lists:             suite.NewKubernetesRecorder(client.Kubernetes),
		codec:             &failingCodec{Codec: apitesting.TestCodec(serializer.NewCodecFactory(scheme), examplev1.SchemeGroupVersion)},
		prefixTransformer: suite.NewPrefixTransformer([]byte(valuePrefix), false),
	}
	s.reads = suite.NewKVRecorder(client.KV, s.lists)
	client.KV, client.Kubernetes = s.reads, s.lists
	s.transformer.set(s.prefixTransformer)

	compactor := etcd3.NewCompactor(client.Client, 0, clock.RealClock{}, nil)
	t.Cleanup(compactor.Stop)
	leases := etcd3.NewDefaultLeaseManagerConfig()
	leases.ReuseDurationSeconds = 1
	versioner := storage.APIObjectVersioner{}
	store, err := etcd3.New(client, compactor, s.codec,
		func() runtime.Object { return &example.Pod{} }, func() runtime.Object { return &example.PodList{} },
		"", "/pods/", podResource, &s.transformer, leases, etcd3.NewDefaultDecoder(s.codec, versioner), versioner)
	harness.RequireNoError(t, err)
	t.Cleanup(store.Close)
	s.Interface = store
	return s
}

func (s *testStore) UpdateTransformer(modify suite.TransformerModifier) (restore func()) {
	original := s.transformer.get()
	s.transformer.set(modify(original))
	return func() { s.transformer.set(original) }
}

func (s *testStore) UpdatePrefixTransformer(modify suite.PrefixTransformerModifier) (restore func()) {
	return s.UpdateTransformer(func(value.Transformer) value.Transformer {
		return modify(suite.NewPrefixTransformer([]byte(valuePrefix), false))
	})
}

func (s *testStore) compactHistory(ctx context.Context, t *testing.T, resourceVersion string) {
	revision, err := strconv.ParseInt(resourceVersion, 10, 64)
	harness.RequireNoError(t, err)
	marker, err := s.client.KV.Get(ctx, "compact_rev_key")
	harness.RequireNoError(t, err)
	var markerVersion int64
	if len(marker.Kvs) > 0 {
		markerVersion = marker.Kvs[0].Version
	}
	_, _, _, err = etcd3.Compact(ctx, s.client.Client, markerVersion, revision)
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "the store observes the compaction", func() bool { return s.CompactRevision() == revision })
}

func (s *testStore) increaseRevision(ctx context.Context, t *testing.T) int64 {
	response, err := s.client.Put(ctx, "unrelated", "value")
	harness.RequireNoError(t, err)
	return response.Header.Revision
}

// listKeys returns the keys that the size estimate of Stats covers.
func (s *testStore) listKeys(ctx context.Context) (keys []string, err error) {
	response, err := s.client.KV.Get(ctx, "/pods/", clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, err
	}
	for _, keyValue := range response.Kvs {
		keys = append(keys, string(keyValue.Key))
	}
	return keys, nil
}

// validateKey requires that key holds a Pod.
func (s *testStore) validateKey(ctx context.Context, t *testing.T, key string) {
	response, err := s.client.KV.Get(ctx, key)
	if err != nil || len(response.Kvs) != 1 {
		t.Fatalf("Get(%q) returned %v, %v; expected one key", key, response, err)
	}
	harness.RequireNoError(t, runtime.DecodeInto(s.codec, response.Kvs[0].Value[len(valuePrefix):], &example.Pod{}))
}

// validateCalls requires that a list decoded objectCount objects, in pages that double from pageSize.
func (s *testStore) validateCalls(t *testing.T, pageSize, objectCount uint64) {
	expectedCalls := uint64(1)
	for covered := uint64(1); pageSize > 0 && covered < objectCount; covered += pageSize {
		pageSize *= 2
		expectedCalls++
	}
	decoded, calls := s.prefixTransformer.GetReadsAndReset(), s.reads.GetReadsAndReset()+s.reads.GetStreamReadsAndReset()
	if decoded != objectCount || calls != expectedCalls {
		t.Errorf("decoded %d objects in %d calls, expected %d in %d", decoded, calls, objectCount, expectedCalls)
	}
}

// replaceableTransformer lets a test change the transformer of a running store.
type replaceableTransformer struct {
	current   atomic.Pointer[value.Transformer]
	isFailing atomic.Bool
}

func (r *replaceableTransformer) get() value.Transformer     { return *r.current.Load() }
func (r *replaceableTransformer) set(next value.Transformer) { r.current.Store(&next) }

func (r *replaceableTransformer) TransformFromStorage(ctx context.Context, data []byte, dataContext value.Context) ([]byte, bool, error) {
	if r.isFailing.Load() {
		return nil, false, errInjected
	}
	return r.get().TransformFromStorage(ctx, data, dataContext)
}

func (r *replaceableTransformer) TransformToStorage(ctx context.Context, data []byte, dataContext value.Context) ([]byte, error) {
	return r.get().TransformToStorage(ctx, data, dataContext)
}

// newCorruptObjectError returns an error of the unexported type that marks an object as corrupt.
func newCorruptObjectError(ctx context.Context) error {
	var failing replaceableTransformer
	failing.isFailing.Store(true)
	_, _, err := etcd3.WithCorruptObjErrorHandlingTransformer(&failing).TransformFromStorage(ctx, nil, value.DefaultContext{})
	return err
}

type failingCodec struct {
	runtime.Codec
	isFailing atomic.Bool
}

func (c *failingCodec) Decode(data []byte, defaults *schema.GroupVersionKind, into runtime.Object) (runtime.Object, *schema.GroupVersionKind, error) {
	if c.isFailing.Load() {
		return nil, nil, errInjected
	}
	return c.Codec.Decode(data, defaults, into)
}
