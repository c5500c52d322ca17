package failover_test

import (
	"context"
	"fmt"
	"runtime"
	"syscall"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"steadykv.example/steadykv/failover"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/require"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

func readMemoryBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties the pools.
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc + statistics.StackInuse)
}

func readCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkIdleAgent reports what one client with mutual TLS, a watch and a lease of 30 s costs its process. Run it with -benchtime 10x.
func BenchmarkIdleAgent(b *testing.B) {
	for _, agentCount := range []int{20, 2000} {
		for name, newClient := range map[string]func(clientv3.Config) (*clientv3.Client, error){
			"clientv3": clientv3.New,
			"failover": func(config clientv3.Config) (*clientv3.Client, error) { return failover.New(config) },
		} {
			b.Run(fmt.Sprint(agentCount, "/", name), func(b *testing.B) {
				cluster := harness.StartCluster(b, harness.Options{MemberCount: 5, Authority: testcert.NewAuthority(b)})
				ctx, initialBytes, initial := b.Context(), readMemoryBytes(), countResources()
				harness.RequireNoError(b, load.RunParallel(ctx, agentCount, 64, func(context.Context, int) error {
					client := require.Value(newClient(clientv3.Config{Endpoints: cluster.Endpoints(), TLS: cluster.ClientTLS, Logger: zap.NewNop()}))
					b.Cleanup(func() { client.Close() })
					startWatch(ctx, client, "key")
					<-require.Value(client.KeepAlive(ctx, require.Value(client.Grant(ctx, 30)).ID))
					return nil
				}))
				time.Sleep(2 * time.Second) // Each client learns the final number of its member's streams.
				memoryBytes, resources, count := readMemoryBytes()-initialBytes, countResources(), float64(agentCount)
				initialTime := readCPUTime()
				for b.Loop() {
					time.Sleep(time.Second)
				}
				b.ReportMetric(float64((readCPUTime()-initialTime).Microseconds())/b.Elapsed().Seconds()/count, "cpu-µs/s")
				b.ReportMetric(memoryBytes/count/1000, "KB")
				b.ReportMetric(float64(resources[0]-initial[0])/count, "goroutines")
				b.ReportMetric(float64(resources[1]-initial[1])/count, "connections")
			})
		}
	}
}
