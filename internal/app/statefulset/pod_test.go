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
	"strconv"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/internal/consensus/formation"
	"steadykv.example/steadykv/internal/consensus/raft"
	"steadykv.example/steadykv/internal/node/member"
	"steadykv.example/steadykv/internal/storage"
	"steadykv.example/steadykv/internal/testing/require"
)

const ownClusterID = 7

func createClaim(name, phase string) (created claim) {
	created.Metadata.Name, created.Status.Phase = name, phase
	return created
}

// createClaims returns one claim per ordinal, with these phases.
func createClaims(phases ...string) (claims []claim) {
	for ordinal, phase := range phases {
		claims = append(claims, createClaim(fmt.Sprint("data-kv-", ordinal), phase))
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
		response := map[string]any{"spec": map[string]any{"replicas": replicaCount, "volumeClaimTemplates": []claim{createClaim("data", "")}}}
		// Each page has one claim. The first request has no token.
		index, _ := strconv.Atoi(request.URL.Query().Get("continue"))
		if index < len(claims) {
			response["items"], response["metadata"] = claims[index:index+1], map[string]string{"continue": strconv.Itoa(index + 1)}
		}
		_ = json.NewEncoder(writer).Encode(response)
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
		Logger:     slog.New(slog.DiscardHandler),
		Notify:     func(string) {},
		ReadStatus: func(context.Context, string) *member.Status { return nil },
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

func TestStartPlanNamesExcessClaimWithVolume(t *testing.T) {
	otherClaims := []claim{createClaim("data-other-kv-1", "Bound"), createClaim("data-kv-2-1", "Bound"), createClaim("7", "Bound")}
	for name, test := range map[string]struct {
		claims       []claim
		replicaCount int
		expected     string
	}{
		"bound claims":                 {createClaims("Bound", "Bound", "Bound"), 1, "data-kv-1"},
		"only claims beyond the count": {createClaims("Bound", "Bound", "Lost"), 2, "data-kv-2"},
		"every claim has a pod":        {createClaims("Bound", "Bound", "Bound"), 3, ""},
		"scaled-down installation":     {createClaims("Bound", "Pending", "Pending"), 1, ""},
		"claims of other sets":         {otherClaims, 1, ""},
		"no claims":                    {nil, 1, ""},
	} {
		ctx, accountDirectory := startKubernetesMock(t, test.replicaCount, test.claims)
		plan, err := createPod(createOptions(t, "kv-0", &clusterMock{}), accountDirectory).readStartPlan(ctx)
		if err != nil || plan.excessClaim != test.expected {
			t.Errorf("%s: excessClaim is %q with error %v, expected %q", name, plan.excessClaim, err, test.expected)
		}
	}
}

func TestPendingClaimWithDataSourceIsExcess(t *testing.T) {
	for spec, expected := range map[string]string{
		`{"storageClassName":"local"}`:        "",
		`{"volumeName":"retained"}`:           "data-kv-1",
		`{"dataSource":{"name":"backup"}}`:    "data-kv-1",
		`{"dataSourceRef":{"name":"backup"}}`: "data-kv-1",
	} {
		pending := claim{ordinal: 1}
		require.NoError(t, json.Unmarshal([]byte(`{"metadata":{"name":"data-kv-1"},"status":{"phase":"Pending"},"spec":`+spec+`}`), &pending))
		if actual := findExcessClaim([]claim{pending}, 1); actual != expected {
			t.Errorf("spec %s: findExcessClaim returned %q, expected %q", spec, actual, expected)
		}
	}
}

func TestEmptyPodStartsNoServer(t *testing.T) {
	for name, podName := range map[string]string{"beyond the replica count": "kv-1", "beside an excess claim": "kv-0"} {
		t.Run(name, func(t *testing.T) {
			ctx, accountDirectory := startKubernetesMock(t, 1, createClaims("Bound", "Bound"))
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

func TestRemovedStateIsDiscardedBesideASoleVoterOnlyIfThatHasTheRemoval(t *testing.T) {
	for name, test := range map[string]struct {
		log            *member.SoleVoterLog
		expectsDiscard bool
	}{
		"has the removal":  {&member.SoleVoterLog{ClusterID: ownClusterID, RemovedIDs: []uint64{1}}, true},
		"old copy":         {&member.SoleVoterLog{ClusterID: ownClusterID, RemovedIDs: []uint64{2}}, false},
		"other cluster ID": {&member.SoleVoterLog{ClusterID: ownClusterID + 1, RemovedIDs: []uint64{1}}, false},
		"no sole voter":    {nil, false},
	} {
		t.Run(name, func(t *testing.T) {
			ctx, accountDirectory := startKubernetesMock(t, 2, nil)
			p := createPod(createOptions(t, "kv-1", &clusterMock{}), accountDirectory)
			p.ReadStatus = func(context.Context, string) *member.Status { return &member.Status{SoleVoter: test.log} }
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
			err := createPod(createOptions(t, "kv-1", cluster), accountDirectory).reconcileMembers(ctx, 2)
			if !slices.Equal(cluster.changes, expectedChanges) || (err != nil) != (expectedChanges == nil) {
				t.Errorf("the changes are %q with error %v, expected %q", cluster.changes, err, expectedChanges)
			}
		})
	}
}
