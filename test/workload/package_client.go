package workload

import (
	"fmt"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/test/harness"
	"steadykv.example/steadykv/test/history"
)

func (w *Workload) newPackageClient(members []*harness.Member) *clientv3.Client {
	client, err := failover.New(clientv3.Config{Endpoints: harness.ListEndpoints(members), TLS: w.cluster.ClientTLS, Logger: zap.NewNop()})
	harness.RequireNoError(w.t, err)
	return client
}

// ChangeEndpoints calls SetEndpoints on the client that has all members, and returns the endpoints. Their hosts
// alternate between 127.0.0.1 and localhost. The package closes its connections if it knows none of the new URLs.
func (w *Workload) ChangeEndpoints(members []*harness.Member) []string {
	endpoints := harness.ListEndpoints(members)
	if !strings.Contains(w.shared.Endpoints()[0], "localhost") {
		for index, endpoint := range endpoints {
			endpoints[index] = strings.Replace(endpoint, "127.0.0.1", "localhost", 1)
		}
	}
	w.shared.SetEndpoints(endpoints...)
	return endpoints
}

// checkWriteOrder requires that no put of the package's client with an unknown outcome has a
// higher revision than a write that the client started after that put had returned.
func (w *Workload) checkWriteOrder(finished *history.History) error {
	if !w.options.UsesPackage || w.cluster.IsEtcd() {
		return nil
	}
	revisionsByValue := map[uint64]int64{}
	for _, change := range finished.Changes {
		for _, event := range change.Events {
			revisionsByValue[event.Value] = event.ModRevision
		}
	}
	for _, abandoned := range w.sharedOperations {
		if abandoned.Outcome != history.OutcomeUnknown {
			continue
		}
		for _, request := range slices.Concat(abandoned.Then, abandoned.Else) {
			revision, isApplied := revisionsByValue[request.Value]
			if request.Kind != history.KindPut || !isApplied {
				continue
			}
			for _, later := range w.sharedOperations {
				if later.Call > abandoned.Return && later.HasChanged() && later.Revision < revision {
					return fmt.Errorf("the abandoned write %+v has revision %d, expected one below that of the later write %+v", abandoned, revision, later)
				}
			}
		}
	}
	return nil
}
