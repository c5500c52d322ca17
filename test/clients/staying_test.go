package clients

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"go.uber.org/zap/zaptest/observer"
	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health/grpc_health_v1"

	"steadykv.example/steadykv/internal/base/localcluster"
	benchclients "steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/test/harness"
)

// waitForReadiness waits until /readyz and the gRPC health service both report isReady, while /livez passes.
func waitForReadiness(t *testing.T, member *harness.Member, health grpc_health_v1.HealthClient, isReady bool) {
	harness.WaitUntil(t, fmt.Sprint("the member's readiness is ", isReady), func() bool {
		_, readinessErr := localcluster.SendRequest(t.Context(), http.DefaultClient, http.MethodGet, member.ClientURL+"/readyz", nil)
		_, livenessErr := localcluster.SendRequest(t.Context(), http.DefaultClient, http.MethodGet, member.ClientURL+"/livez", nil)
		response, err := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
		isServing := response.GetStatus() == grpc_health_v1.HealthCheckResponse_SERVING
		return err == nil && livenessErr == nil && isServing == isReady && (readinessErr == nil) == isReady
	})
}

func TestDrainFailsReadinessButKeepsClientsWithOneEndpoint(t *testing.T) {
	runInNamespaces(t, func(cluster *harness.Cluster) {
		ctx, faultTarget := harness.NewContext(t), cluster.ListOthers(cluster.WaitForLeader())[0]
		// Without the JSON client, the listener would close for the client of the name.
		set := startClients(t, benchclients.Config{Kinds: []benchclients.Kind{benchclients.JSON, benchclients.DNSName}}, slices.Insert(cluster.ListOthers(faultTarget), 0, faultTarget))
		var dialCount atomic.Int64
		logCore, warnings := observer.New(zap.WarnLevel)
		single, err := clientv3.New(clientv3.Config{Endpoints: []string{faultTarget.ClientURL}, Logger: zap.New(logCore), DialOptions: []grpc.DialOption{
			grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
				dialCount.Add(1)
				return new(net.Dialer).DialContext(ctx, "tcp", address)
			}),
		}})
		harness.RequireNoError(t, err)
		defer single.Close()
		loadCtx, stopLoad := context.WithCancel(ctx)
		defer stopLoad()
		var callers errgroup.Group
		repeatCall := func(call func() error) {
			callers.Go(func() (err error) {
				for ; err == nil && loadCtx.Err() == nil; time.Sleep(20 * time.Millisecond) {
					err = call()
				}
				return err
			})
		}
		for _, client := range []*clientv3.Client{single, cluster.NewClient(), cluster.NewClient(), cluster.NewClient()} {
			repeatCall(func() error {
				_, err := client.Get(ctx, time.Now().String())
				return err
			})
		}
		repeatCall(func() error {
			conn, err := net.Dial("tcp", getAddress(faultTarget))
			if err != nil {
				return err
			}
			return conn.Close()
		})
		var watches []clientv3.WatchChan
		for _, member := range cluster.Members {
			watches = append(watches, cluster.NewClient(member).Watch(ctx, "key"))
		}
		health := grpc_health_v1.NewHealthClient(dialRoundRobin(t, []*harness.Member{faultTarget}))
		waitForReadiness(t, faultTarget, health, true)
		time.Sleep(connectionCountsDelay)
		if rejections := warnings.Filter(isRejectionWarning).All(); len(rejections) > 0 {
			t.Errorf("the endpoint checks caused the warnings %v", rejections)
		}

		cluster.SetFault(faultTarget, newDelayFault())
		waitForDrain(t, cluster, faultTarget, func() {})
		waitForReadiness(t, faultTarget, health, false)
		waitForCalls(t, set, 100)
		_, err = single.Put(ctx, "key", "")
		harness.RequireNoError(t, err)
		for index, watch := range watches {
			response := <-watch
			for response.IsProgressNotify() {
				response = <-watch
			}
			if len(response.Events) != 1 {
				t.Errorf("the watch on member %d got %+v, expected one event", index, response)
			}
		}
		waitForReadiness(t, faultTarget, health, false)
		stopLoad()
		harness.RequireNoError(t, callers.Wait())
		requireNoFailure(t, set)
		if dialCount.Load() != 1 {
			t.Errorf("the client with one endpoint connected %d times, expected 1", dialCount.Load())
		}
		cluster.SetFault(faultTarget, harness.Fault{})
		harness.WaitUntil(t, "the drain ends", func() bool {
			endHoldDown(cluster, faultTarget)
			time.Sleep(time.Second)
			_, err := localcluster.SendRequest(ctx, http.DefaultClient, http.MethodGet, faultTarget.ClientURL+"/readyz", nil)
			return err == nil
		})
		waitForReadiness(t, faultTarget, health, true)
	})
}

func isRejectionWarning(entry observer.LoggedEntry) bool {
	return strings.Contains(fmt.Sprint(entry.ContextMap()), "REFUSED_STREAM")
}
