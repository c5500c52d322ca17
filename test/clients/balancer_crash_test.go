package clients

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	benchclients "steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

// startHTTP2Balancer returns a Member that has only the URL of an HAProxy in `mode http`.
func startHTTP2Balancer(t *testing.T, first, second *harness.Member) *harness.Member {
	t.Helper()
	balancer, err := benchclients.StartHAProxy([]string{getAddress(first), getAddress(second)}, true)
	return requireBalancer(t, balancer, err)
}

func requireBalancer(t *testing.T, balancer *benchclients.HAProxy, err error) *harness.Member {
	t.Helper()
	if errors.Is(err, errors.ErrUnsupported) {
		harness.SkipOutsideCI(t, err.Error())
	}
	harness.RequireNoError(t, err)
	t.Cleanup(balancer.Close)
	return &harness.Member{ClientURL: "http://" + balancer.Address}
}

func requireNoRepeatedPutAcrossACrash(t *testing.T, client *clientv3.Client, faultTarget *harness.Member) {
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var writers sync.WaitGroup
	defer writers.Wait()
	for writerIndex := range 64 {
		writers.Go(func() {
			successCount := 0
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Sprint(writerIndex, "/", index)
				response, err := client.Put(ctx, key, "", clientv3.WithPrevKV())
				if err != nil {
					continue
				}
				successCount++
				if response.PrevKv != nil {
					t.Errorf("the put of %s was applied twice", key)
				}
			}
			if successCount == 0 {
				t.Errorf("no put of writer %d succeeded", writerIndex)
			}
		})
	}
	time.Sleep(time.Second)
	faultTarget.Kill()
}

func TestProxyAnswersAHealthCheckWithoutAHostField(t *testing.T) {
	t.Parallel()
	connection, err := net.Dial("tcp", getAddress(harness.StartCluster(t, harness.Options{}).StartProxy()))
	harness.RequireNoError(t, err)
	defer connection.Close()
	_, err = io.WriteString(connection, "GET /livez HTTP/1.0\r\n\r\n")
	harness.RequireNoError(t, errors.Join(err, connection.SetReadDeadline(time.Now().Add(harness.Timeout))))
	if response, err := io.ReadAll(connection); !strings.HasPrefix(string(response), "HTTP/1.0 200") {
		t.Errorf("the response is %q with err=%v, expected status 200", response, err)
	}
}

func TestCrashBehindHTTP2BalancerAppliesNoPutTwice(t *testing.T) {
	t.Parallel()
	t.Run("balancer, members", func(t *testing.T) {
		cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
		followers := cluster.ListOthers(cluster.WaitForLeader())
		requireNoRepeatedPutAcrossACrash(t, cluster.NewClient(startHTTP2Balancer(t, followers[0], followers[1])), followers[0])
	})
	t.Run("balancer that offers HTTP/1.1 too, members with TLS", func(t *testing.T) {
		options := harness.NewFaultOptions(3)
		options.Authority = testcert.NewAuthority(t)
		cluster, identity := harness.StartCluster(t, options), options.Authority.Issue(t, "balancer")
		followers := cluster.ListOthers(cluster.WaitForLeader())
		// HAProxy finds the key by this name.
		harness.RequireNoError(t, os.Rename(identity.KeyFile, identity.CertFile+".key"))
		addresses := []string{strings.TrimPrefix(followers[0].ClientURL, "https://"), strings.TrimPrefix(followers[1].ClientURL, "https://")}
		balancer, err := benchclients.StartTLSHAProxy(addresses, identity.CertFile, options.Authority.CertFile)
		requireNoRepeatedPutAcrossACrash(t, cluster.NewClient(requireBalancer(t, balancer, err)), followers[0])
	})
	t.Run("balancer, proxies, members", func(t *testing.T) {
		cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
		faultTarget := cluster.StartProxy()
		requireNoRepeatedPutAcrossACrash(t, cluster.NewClient(startHTTP2Balancer(t, faultTarget, cluster.StartProxy())), faultTarget)
	})
	t.Run("proxy, balancer, members", func(t *testing.T) {
		cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
		followers := cluster.ListOthers(cluster.WaitForLeader())
		proxy, err := cluster.Cluster.NewProxy([]string{startHTTP2Balancer(t, followers[0], followers[1]).ClientURL})
		harness.RequireNoError(t, err)
		proxy.Binary = harness.BuildSteadykv(t)
		cluster.StartMembers(proxy)
		requireNoRepeatedPutAcrossACrash(t, cluster.NewClient(proxy), followers[0])
	})
}
