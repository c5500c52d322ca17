package clients

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	benchclients "steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/internal/testing/knownbug"
	"steadykv.example/steadykv/test/harness"
)

func TestCrashBehindHTTP2BalancerAppliesNoPutTwice(t *testing.T) {
	t.Parallel()
	knownbug.AllowFailure(t, 729, "was applied twice")
	cluster := harness.StartCluster(t, harness.NewFaultOptions(3))
	followers := cluster.ListOthers(cluster.WaitForLeader())
	balancer, err := benchclients.StartHAProxy([]string{getAddress(followers[0]), getAddress(followers[1])}, true)
	if errors.Is(err, errors.ErrUnsupported) {
		harness.SkipOutsideCI(t, err.Error())
	}
	harness.RequireNoError(t, err)
	defer balancer.Close()
	client := cluster.NewClient(&harness.Member{ClientURL: "http://" + balancer.Address})
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	var writers sync.WaitGroup
	defer writers.Wait()
	for writerIndex := range 64 {
		writers.Go(func() {
			for index := 0; ctx.Err() == nil; index++ {
				key := fmt.Sprint(writerIndex, "/", index)
				if response, err := client.Put(ctx, key, "", clientv3.WithPrevKV()); err == nil && response.PrevKv != nil {
					t.Errorf("the put of %s was applied twice", key)
				}
			}
		})
	}
	time.Sleep(time.Second)
	followers[0].Kill()
}
