// Package robustness runs the traffic and the validator of etcd's robustness
// tests against a steadykv cluster under faults.
package robustness

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/tests/v3/robustness/client"
	"go.etcd.io/etcd/tests/v3/robustness/identity"
	"go.etcd.io/etcd/tests/v3/robustness/model"
	"go.etcd.io/etcd/tests/v3/robustness/report"
	"go.etcd.io/etcd/tests/v3/robustness/traffic"
	"go.etcd.io/etcd/tests/v3/robustness/validate"
	"go.uber.org/zap"
	"golang.org/x/time/rate"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/test/harness"
)

const (
	validationTimeout = 5 * time.Minute
	// revisionsPerFault is the progress that each fault waits for.
	revisionsPerFault  = 40
	compactionInterval = 50 * time.Millisecond
	pauseDuration      = 1500 * time.Millisecond
)

func TestEtcdValidatorAcceptsHistory(t *testing.T) {
	for name, mix := range map[string]traffic.Traffic{"etcd": traffic.EtcdPut, "kubernetes": traffic.Kubernetes} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			reports, observerID := recordHistory(t, mix)
			observer := &findReport(reports, observerID).Watch[0]
			closeRevisionGap(t, reports, observer)
			committed := listCommittedRequests(reports, observer)
			runValidator := func() validate.RobustnessResult {
				return validate.ValidateAndReturnVisualize(zap.NewNop(), validate.Config{ExpectRevisionUnique: mix.ExpectUniqueRevision()}, reports, committed, validationTimeout)
			}
			// A validation that was skipped has the status Unknown, which is not an error.
			result := runValidator()
			for _, part := range []validate.Result{result.Assumptions, result.Linearization.Result, result.Watch, result.Serializable} {
				if part.Status != validate.Success {
					t.Fatalf("assumptions: %v; linearization: %v; watch: %v; serializable: %v", result.Assumptions, result.Linearization.Result, result.Watch, result.Serializable)
				}
			}
			t.Logf("validated %d clients and %d committed requests", len(reports), len(committed))

			index := slices.IndexFunc(observer.Responses, func(response model.WatchResponse) bool { return len(response.Events) > 0 })
			observer.Responses = slices.Delete(observer.Responses, index, index+1)
			if result := runValidator(); result.Watch.Status != validate.Failure {
				t.Fatalf("watch validation of a history without one response returned %v", result.Watch)
			}
		})
	}
}

// recordHistory returns the clients' reports, and the ID of the client whose first watch has every event.
func recordHistory(t *testing.T, mix traffic.Traffic) (reports []report.ClientReport, observerID int) {
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	endpoints, clients := cluster.Endpoints(), client.NewSet(identity.NewIDProvider(), time.Now())
	defer clients.Close()
	harness.RequireNoError(t, traffic.CheckEmptyDatabaseAtStart(t.Context(), zap.NewNop(), endpoints, clients))
	observer, err := clients.NewClient(endpoints)
	harness.RequireNoError(t, err)
	var observedRevision, observedCount atomic.Int64
	go func() {
		for response := range observer.Watch(t.Context(), "", 1, true, false, true) {
			for _, event := range response.Events {
				if observedRevision.Swap(event.Kv.ModRevision) != event.Kv.ModRevision {
					observedCount.Add(1)
				}
			}
		}
	}()
	waitForProgress := func() {
		expectedCount := observedCount.Load() + revisionsPerFault
		harness.WaitUntil(t, "the observer receives more revisions", func() bool { return observedCount.Load() >= expectedCount })
	}

	var workers sync.WaitGroup
	finish, stop := context.WithCancel(t.Context())
	defer stop()
	profile, keys, storage := traffic.KeyValueMedium, traffic.NewKeyStore(10, "key"), traffic.NewKubernetesStorage()
	limiter := rate.NewLimiter(rate.Limit(2*profile.MaximalQPS), profile.ClusterClientCount)
	harness.RequireNoError(t, traffic.SimulateKeyValueTraffic(t.Context(), &workers, &profile, endpoints, clients, mix, traffic.RunTrafficLoopParam{
		QPSLimiter: limiter, IDs: clients.IdentityProvider(), LeaseIDStorage: identity.NewLeaseIDStorage(), KeyStore: keys, Storage: storage,
		NonUniqueRequestConcurrencyLimiter: traffic.NewConcurrencyLimiter(profile.MaxNonUniqueRequestConcurrency), Finish: finish.Done(),
	}))
	harness.RequireNoError(t, traffic.SimulateWatchTraffic(t.Context(), &workers, &traffic.WatchDefault, endpoints, clients, mix, traffic.RunWatchLoopParam{
		Config: traffic.WatchDefault, QPSLimiter: limiter, KeyStore: keys, Storage: storage, Finish: finish.Done(), Logger: zap.NewNop(),
	}))
	compactor, err := clients.NewClient(endpoints)
	harness.RequireNoError(t, err)
	workers.Go(func() { runCompactor(finish, t, compactor, observedRevision.Load) })
	faults := listFaults(t, cluster)
	for _, inject := range faults {
		waitForProgress()
		leader := cluster.WaitForLeader()
		inject(leader)
		waitForProgress()
		if !leader.IsRunning() {
			cluster.StartMembers(leader)
		}
		cluster.SetFault(leader, harness.Fault{})
		cluster.WaitForMembers(leader)
	}
	stop()
	workers.Wait()

	// The validator requires that the last operation succeeds.
	last, err := observer.Put(harness.NewContext(t), "last", "true")
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "the observer receives the last revision", func() bool { return observedRevision.Load() >= last.Header.Revision })
	reports = clients.Reports()
	compactions := &findReport(reports, compactor.ID).KeyValue
	attemptCount := len(*compactions)
	*compactions = mergeRepeatedCompactions(*compactions)
	t.Logf("%d compactions in %d attempts", len(*compactions), attemptCount)
	if len(*compactions) < len(faults) {
		t.Errorf("%d compactions succeeded, expected at least %d", len(*compactions), len(faults))
	}
	return reports, observer.ID
}

func findReport(reports []report.ClientReport, clientID int) *report.ClientReport {
	return &reports[slices.IndexFunc(reports, func(r report.ClientReport) bool { return r.ClientID == clientID })]
}

// runCompactor compacts throughout the faults, but never past the observer, as etcd's
// own compactor would. It repeats each request until the revision is compacted.
func runCompactor(finish context.Context, t *testing.T, compactor *client.RecordingClient, getObservedRevision func() int64) {
	for compactedRevision := int64(1); finish.Err() == nil; time.Sleep(compactionInterval) {
		revision := getObservedRevision()
		for revision > compactedRevision && t.Context().Err() == nil {
			ctx, cancel := context.WithTimeout(t.Context(), traffic.RequestTimeout)
			_, err := compactor.Compact(ctx, revision)
			cancel()
			if err == nil || errors.Is(err, rpctypes.ErrCompacted) {
				compactedRevision = revision
			} else {
				time.Sleep(compactionInterval)
			}
		}
	}
}

// mergeRepeatedCompactions turns the attempts for one revision into one operation
// that took effect between the first call and the last return. Each attempt with
// an unknown outcome would stay open for ever, and double the validator's search.
func mergeRepeatedCompactions(attempts []porcupine.Operation) (merged []porcupine.Operation) {
	getRevision := func(operation porcupine.Operation) int64 { return operation.Input.(model.EtcdRequest).Compact.Revision }
	for _, attempt := range attempts {
		if last := len(merged) - 1; last >= 0 && getRevision(merged[last]) == getRevision(attempt) {
			merged[last].Return, merged[last].Output = attempt.Return, model.MaybeEtcdResponse{Persisted: true}
		} else {
			merged = append(merged, attempt)
		}
	}
	return merged
}

func listFaults(t *testing.T, cluster *harness.Cluster) []func(leader *harness.Member) {
	return []func(*harness.Member){
		(*harness.Member).Kill,
		func(leader *harness.Member) { cluster.SetFault(leader, harness.NewIsolation()) },
		func(leader *harness.Member) { cluster.SetFault(leader, harness.Fault{Disk: vfs.DiskFault{Hang: true}}) },
		func(leader *harness.Member) {
			harness.RequireNoError(t, leader.Pause())
			time.Sleep(pauseDuration)
			harness.RequireNoError(t, leader.Resume())
		},
		func(leader *harness.Member) { harness.RequireNoError(t, leader.Erase()) },
		func(*harness.Member) {
			cluster.Kill()
			for _, member := range cluster.Members {
				cluster.DeleteMarkers(member)
			}
			cluster.StartMembers(cluster.Members...)
		},
	}
}

// listCommittedRequests returns what etcd's tests read from its log. Each revision
// is the request that was acknowledged with it, so that the watches are compared
// with the responses. Only where the outcome was unknown is it built from observer's events.
func listCommittedRequests(reports []report.ClientReport, observer *model.WatchOperation) []model.EtcdRequest {
	byRevision := map[int64]model.EtcdRequest{}
	for _, response := range observer.Responses {
		for _, event := range response.Events {
			if byRevision[event.Revision].Txn == nil {
				byRevision[event.Revision] = model.EtcdRequest{Type: model.Txn, Txn: &model.TxnRequest{}}
			}
			operation := model.EtcdOperation{Type: event.Type, Delete: model.DeleteOptions{Key: event.Key}}
			if event.Type == model.PutOperation {
				operation = model.EtcdOperation{Type: event.Type, Put: model.PutOptions{Key: event.Key, Value: event.Value}}
			}
			txn := byRevision[event.Revision].Txn
			txn.OperationsOnSuccess = append(txn.OperationsOnSuccess, operation)
		}
	}
	for _, clientReport := range reports {
		for _, operation := range clientReport.KeyValue {
			request, response := operation.Input.(model.EtcdRequest), operation.Output.(model.MaybeEtcdResponse)
			if response.Txn != nil && hasChangedKey(request.Txn, response.Txn) {
				byRevision[response.Revision] = request
			}
		}
	}
	var committed []model.EtcdRequest
	for revision := int64(2); byRevision[revision].Txn != nil; revision++ {
		committed = append(committed, byRevision[revision])
	}
	return committed
}

func hasChangedKey(request *model.TxnRequest, response *model.TxnResponse) bool {
	operations := request.OperationsOnSuccess
	if response.Failure {
		operations = request.OperationsOnFailure
	}
	for i, operation := range operations {
		if operation.Type == model.PutOperation || response.Results[i].Deleted > 0 {
			return true
		}
	}
	return false
}
