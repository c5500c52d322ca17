package fleet

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

const (
	metricsInterval = 2 * time.Second
	metricsTimeout  = 5 * time.Second
	// profileTimeout follows the duration of a profile. The window may have frozen a member.
	profileTimeout = 10 * time.Second
	// readyTimeout lets a member import what it has missed of the preload.
	readyTimeout = 3 * time.Minute
	// idleDelay lets the members release what only active connections need.
	idleDelay = 3 * time.Second
)

// memberClient reads the members' metrics and profiles.
type memberClient struct {
	client    *http.Client
	endpoints []string
}

func (m memberClient) readPath(ctx context.Context, memberIndex int, path string) ([]byte, error) {
	return localcluster.SendRequest(ctx, m.client, http.MethodGet, m.endpoints[memberIndex]+path, nil)
}

// resetRouting ends the drains that the unpaced preload has caused, and waits until every member is ready.
func (m memberClient) resetRouting(ctx context.Context) error {
	return load.RunParallel(ctx, len(m.endpoints), len(m.endpoints), func(ctx context.Context, i int) error {
		return wait.Until(ctx, readyTimeout, m.endpoints[i]+" is ready", func() bool {
			ctx, cancel := context.WithTimeout(ctx, metricsTimeout)
			defer cancel()
			_, _ = localcluster.SendRequest(ctx, m.client, http.MethodPost, m.endpoints[i]+"/debug/reset-routing", nil) // etcd lacks this path.
			_, err := m.readPath(ctx, i, "/readyz")
			return err == nil
		})
	})
}

// MemberUsage is what one member consumed during a window.
type MemberUsage struct {
	Cores                   float64 `json:"cores"`
	AllocatedBytesPerSecond int64   `json:"allocated_bytes_per_second"`
	CollectionCount         int64   `json:"collections"`
	MaxResidentBytes        int64   `json:"max_resident_bytes"`
	MaxGoroutineCount       int64   `json:"max_goroutines"`
}

// usageAccumulator sums the increase of a member's counters across its restarts.
type usageAccumulator struct {
	previousMetrics            string
	cpuSeconds, allocatedBytes float64
	usage                      MemberUsage
}

func (a *usageAccumulator) addMetrics(metrics string) {
	const allocatedMetric = "go_memstats_alloc_bytes_total"
	if a.previousMetrics == "" {
		a.previousMetrics = metrics
	} else if load.ParseMetric(metrics, allocatedMetric) < load.ParseMetric(a.previousMetrics, allocatedMetric) {
		a.previousMetrics = "" // After a restart, every counter starts at 0.
	}
	getIncrease := func(name string) float64 {
		return load.ParseMetric(metrics, name) - load.ParseMetric(a.previousMetrics, name)
	}
	a.cpuSeconds += getIncrease("process_cpu_seconds_total")
	a.allocatedBytes += getIncrease(allocatedMetric)
	a.usage.CollectionCount += int64(getIncrease("go_gc_duration_seconds_count"))
	a.usage.MaxResidentBytes = max(a.usage.MaxResidentBytes, int64(load.ParseMetric(metrics, "process_resident_memory_bytes")))
	a.usage.MaxGoroutineCount = max(a.usage.MaxGoroutineCount, int64(load.ParseMetric(metrics, "go_goroutines")))
	a.previousMetrics = metrics
}

// measureUsage samples the members' metrics until ctx ends.
func (m memberClient) measureUsage(ctx context.Context) []MemberUsage {
	usages, startTime := make([]MemberUsage, len(m.endpoints)), time.Now()
	var group sync.WaitGroup
	for i := range usages {
		group.Go(func() {
			var total usageAccumulator
			addSample := func() {
				ctx, cancel := context.WithTimeout(context.Background(), metricsTimeout)
				defer cancel()
				if metrics, err := m.readPath(ctx, i, "/metrics"); err == nil { // The window may have stopped the member.
					total.addMetrics(string(metrics))
				}
			}
			for addSample(); ctx.Err() == nil; addSample() {
				_ = wait.Sleep(ctx, metricsInterval) // The last sample follows the end of ctx.
			}
			seconds := time.Since(startTime).Seconds()
			usages[i] = total.usage
			usages[i].Cores, usages[i].AllocatedBytesPerSecond = total.cpuSeconds/seconds, int64(total.allocatedBytes/seconds)
		})
	}
	group.Wait()
	return usages
}

// ConnectionMemory is live memory of the members' processes. It excludes the kernel's sockets.
type ConnectionMemory struct {
	HeapBytes  int64 `json:"heap_bytes"`
	StackBytes int64 `json:"stack_bytes"`
}

// measureLiveMemory returns the sum over all members after forced garbage collections.
func (m memberClient) measureLiveMemory(ctx context.Context) (ConnectionMemory, error) {
	const collectPath = "/debug/pprof/heap?gc=1"
	var heapBytes, stackBytes atomic.Int64
	err := load.RunParallel(ctx, len(m.endpoints), len(m.endpoints), func(ctx context.Context, i int) error {
		if err := wait.Sleep(ctx, idleDelay); err != nil {
			return err
		}
		for range 2 { // A sync.Pool keeps its contents for one collection.
			if _, err := m.readPath(ctx, i, collectPath); err != nil {
				return fmt.Errorf("force a garbage collection (this needs --enable-pprof): %w", err)
			}
		}
		metrics, err := m.readPath(ctx, i, "/metrics")
		heapBytes.Add(int64(load.ParseMetric(string(metrics), "go_memstats_heap_alloc_bytes")))
		stackBytes.Add(int64(load.ParseMetric(string(metrics), "go_memstats_stack_inuse_bytes")))
		return err
	})
	return ConnectionMemory{heapBytes.Load(), stackBytes.Load()}, err
}

// saveProfiles writes each member's CPU and allocation profiles of the next duration, and then its heap profile.
func (m memberClient) saveProfiles(ctx context.Context, pathPrefix string, duration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, duration+profileTimeout)
	defer cancel()
	query := fmt.Sprintf("?seconds=%d", duration/time.Second)
	var group errgroup.Group
	for i := range m.endpoints {
		saveProfile := func(kind, resource string) error {
			profile, err := m.readPath(ctx, i, "/debug/pprof/"+resource)
			if err != nil {
				return err
			}
			return os.WriteFile(fmt.Sprintf("%s-member%d-%s.pprof", pathPrefix, i, kind), profile, 0o644)
		}
		group.Go(func() error { return saveProfile("cpu", "profile"+query) })
		group.Go(func() error { return errors.Join(saveProfile("allocs", "allocs"+query), saveProfile("heap", "heap")) })
	}
	return group.Wait()
}
