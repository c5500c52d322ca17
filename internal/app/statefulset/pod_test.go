package statefulset

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

const ownClusterID = 7

// createClaims returns one claim per ordinal, with these creation times in Unix seconds.
func createClaims(creationTimes ...int64) []claim {
	claims := make([]claim, len(creationTimes))
	for ordinal, seconds := range creationTimes {
		claims[ordinal].Metadata.Name = fmt.Sprint("data-kv-", ordinal)
		claims[ordinal].Metadata.CreationTimestamp = time.Unix(seconds, 0)
	}
	return claims
}

// startKubernetesMock returns the directory of a service account for a loopback API server. The context ends at
// the fourth read of the scale, by which time one attempt has failed.
func startKubernetesMock(t *testing.T, replicaCount int, claims []claim) (ctx context.Context, accountDirectory string) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	t.Cleanup(cancel)
	permittedReads := make(chan struct{}, 3)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/scale") {
			select {
			case permittedReads <- struct{}{}:
			default:
				cancel()
			}
		}
		_ = json.NewEncoder(writer).Encode(map[string]any{"spec": map[string]int{"replicas": replicaCount}, "items": claims})
	}))
	t.Cleanup(server.Close)
	host, port, err := net.SplitHostPort(server.Listener.Addr().String())
	require.NoError(t, err)
	t.Setenv("KUBERNETES_SERVICE_HOST", host)
	t.Setenv("KUBERNETES_SERVICE_PORT", port)
	accountDirectory = t.TempDir()
	authority := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	for name, content := range map[string][]byte{"namespace": []byte("test"), "token": []byte("test"), "ca.crt": authority} {
		require.NoError(t, os.WriteFile(filepath.Join(accountDirectory, name), content, 0o600))
	}
	return ctx, accountDirectory
}

// clusterMock answers for every endpoint, and records the membership changes.
type clusterMock struct {
	clientv3.Cluster
	clusterID uint64
	podNames  []string
	changes   []string
}

func (c *clusterMock) MemberList(context.Context, ...clientv3.OpOption) (*clientv3.MemberListResponse, error) {
	response := &clientv3.MemberListResponse{Header: &pb.ResponseHeader{ClusterId: c.clusterID}}
	for index, name := range c.podNames {
		response.Members = append(response.Members, &pb.Member{ID: uint64(index), Name: name, PeerURLs: []string{"http://" + name + ".localhost:2380"}})
	}
	return response, nil
}

func (c *clusterMock) MemberAdd(_ context.Context, peerURLs []string) (*clientv3.MemberAddResponse, error) {
	c.changes = append(c.changes, "add "+peerURLs[0])
	return &clientv3.MemberAddResponse{}, nil
}

func createOptions(t *testing.T, name string, cluster *clusterMock) Options {
	return Options{
		Settings: &config.Config{
			Name: name, DataDirectory: t.TempDir(),
			AdvertisePeerURLs:   []url.URL{{Scheme: "http", Host: name + ".localhost:2380"}},
			AdvertiseClientURLs: []url.URL{{Scheme: "http", Host: name + ".localhost:2379"}},
		},
		Logger: slog.New(slog.DiscardHandler),
		Notify: func(string) {},
		NewClient: func(ctx context.Context, _ string) (*clientv3.Client, error) {
			client := clientv3.NewCtxClient(ctx)
			client.Cluster = cluster
			return client, nil
		},
	}
}

func createPod(options Options, accountDirectory string) *pod {
	podNames := require.Value(parseNames(options.Settings))
	return &pod{Options: options, names: podNames, scale: require.Value(newScaleReader(podNames.setName, accountDirectory))}
}

func TestFindOlderClaim(t *testing.T) {
	for name, test := range map[string]struct {
		claims       []claim
		replicaCount int
		expected     string
	}{
		"replaced first claim":         {createClaims(9, 1, 1), 1, "data-kv-1"},
		"only claims beyond the count": {createClaims(9, 1, 1), 2, "data-kv-2"},
		"every claim has a pod":        {createClaims(9, 1, 1), 3, ""},
		"scaled-down installation":     {createClaims(1, 1, 2), 1, ""},
		"no claims":                    {nil, 1, ""},
	} {
		if actual := findOlderClaim(test.claims, test.replicaCount); actual != test.expected {
			t.Errorf("%s: findOlderClaim returned %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestEmptyPodStartsNoServer(t *testing.T) {
	for name, podName := range map[string]string{"beyond the replica count": "kv-1", "beside an older claim": "kv-0"} {
		t.Run(name, func(t *testing.T) {
			ctx, accountDirectory := startKubernetesMock(t, 1, createClaims(9, 1))
			options := createOptions(t, podName, &clusterMock{})
			require.NoError(t, runPod(ctx, options, accountDirectory))
			if files := require.Value(os.ReadDir(options.Settings.DataDirectory)); len(files) > 0 {
				t.Errorf("the data directory has %v, expected no files", files)
			}
		})
	}
}

func TestOnlyFirstPodAcceptsForceFlag(t *testing.T) {
	_, accountDirectory := startKubernetesMock(t, 1, nil)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for name, expectsRejection := range map[string]bool{"kv-0": false, "kv-1": true, "kv-10": true} {
		options := createOptions(t, name, &clusterMock{})
		options.Settings.ForcesNewCluster = true
		err := runPod(ctx, options, accountDirectory)
		if (err != nil) != expectsRejection || err != nil && !strings.Contains(err.Error(), "--force-new-cluster") {
			t.Errorf("pod %s returned %v, expected a refusal of the flag: %t", name, err, expectsRejection)
		}
	}
}

func writeIdentity(t *testing.T, dataDirectory string) {
	store, err := storage.Open(storage.Config{Directory: dataDirectory, RunID: 1, Now: func() time.Duration { return 0 }})
	require.NoError(t, err)
	configuration := &raft.Configuration{Members: []raft.Member{{ID: 1}}}
	identity := formation.Identity{ID: 1, ClusterID: ownClusterID, IsFormed: true, Position: raft.Position{Configuration: configuration}}
	require.NoError(t, store.WriteIdentity(formation.AppendIdentity(nil, identity)))
	require.NoError(t, store.Close())
}

func TestRemovedStateIsDiscardedOnlyBesideItsCluster(t *testing.T) {
	for name, test := range map[string]struct {
		cluster        clusterMock
		expectsDiscard bool
	}{
		"same cluster":           {clusterMock{clusterID: ownClusterID, podNames: []string{"kv-0"}}, true},
		"other cluster ID":       {clusterMock{clusterID: ownClusterID + 1, podNames: []string{"kv-0"}}, false},
		"member is still listed": {clusterMock{clusterID: ownClusterID, podNames: []string{"kv-0", "kv-1"}}, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, accountDirectory := startKubernetesMock(t, 2, nil)
			p := createPod(createOptions(t, "kv-1", &test.cluster), accountDirectory)
			writeIdentity(t, p.Settings.DataDirectory)
			require.NoError(t, p.discardRemovedState(ctx))
			if isDiscarded := p.needsJoin(); isDiscarded != test.expectsDiscard {
				t.Errorf("isDiscarded=%t, expected %t", isDiscarded, test.expectsDiscard)
			}
		})
	}
}

func TestPodJoinsNoClusterOfAnotherStatefulSet(t *testing.T) {
	for listedName, expectedChanges := range map[string][]string{"kv-0": {"add http://kv-1.localhost:2380"}, "other-0": nil, "kv-2-0": nil} {
		t.Run(listedName, func(t *testing.T) {
			ctx, accountDirectory := startKubernetesMock(t, 2, nil)
			cluster := &clusterMock{podNames: []string{listedName}}
			_, err := createPod(createOptions(t, "kv-1", cluster), accountDirectory).reconcileMembers(ctx, 2)
			if !slices.Equal(cluster.changes, expectedChanges) || (err != nil) != (expectedChanges == nil) {
				t.Errorf("the changes are %q with error %v, expected %q", cluster.changes, err, expectedChanges)
			}
		})
	}
}
