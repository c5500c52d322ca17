package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"steadykv.example/steadykv/test/harness"
)

// cycleInterval keeps the load light enough for two CPUs.
const cycleInterval = 20 * time.Millisecond

// traffic creates, updates, lists and deletes objects, and stops at the first failed request or wrong response.
type traffic struct {
	t           *testing.T
	ctx         context.Context
	workers     *errgroup.Group
	isStopping  atomic.Bool
	cycleCounts []*atomic.Int64
	// maxCycleNanoseconds is reported, not asserted.
	maxCycleNanoseconds atomic.Int64
}

// startTraffic runs one worker for each server, on both a cached and an uncached resource.
func startTraffic(t *testing.T, servers ...*apiServer) *traffic {
	load := &traffic{t: t}
	load.workers, load.ctx = errgroup.WithContext(t.Context())
	for i, writer := range servers {
		for _, resource := range []string{"configmaps", "secrets"} {
			w := &worker{writer: writer, reader: servers[(i+1)%len(servers)], collection: "/api/v1/namespaces/test/" + resource, name: fmt.Sprint("worker", i)}
			cycleCount := &atomic.Int64{}
			load.cycleCounts = append(load.cycleCounts, cycleCount)
			load.workers.Go(func() error { return load.runWorker(w, cycleCount) })
		}
	}
	return load
}

func (l *traffic) runWorker(w *worker, cycleCount *atomic.Int64) error {
	watch, err := w.reader.open(l.ctx, http.MethodGet, w.getSelectorPath()+"&watch=true", nil)
	if err != nil {
		return err
	}
	defer watch.Close()
	w.events = json.NewDecoder(watch)
	for ticks := time.Tick(cycleInterval); !l.isStopping.Load(); <-ticks {
		startTime := time.Now()
		if err := w.runCycle(l.ctx); err != nil {
			return fmt.Errorf("%s on %s: %w", w.name, w.collection, err)
		}
		l.maxCycleNanoseconds.Store(max(l.maxCycleNanoseconds.Load(), int64(time.Since(startTime))))
		cycleCount.Add(1)
	}
	return nil
}

// waitForCycles returns once every worker has completed count more cycles and minDuration has elapsed.
func (l *traffic) waitForCycles(count int64, minDuration time.Duration) {
	l.t.Helper()
	endTime := time.Now().Add(minDuration)
	var targets []int64
	for _, cycleCount := range l.cycleCounts {
		targets = append(targets, cycleCount.Load()+count)
	}
	for i, target := range targets {
		harness.WaitUntil(l.t, "a worker completes its cycles", func() bool {
			harness.RequireNoError(l.t, context.Cause(l.ctx))
			return l.cycleCounts[i].Load() >= target && time.Now().After(endTime)
		})
	}
}

func (l *traffic) stop() {
	l.t.Helper()
	l.isStopping.Store(true)
	harness.RequireNoError(l.t, l.workers.Wait())
	var total int64
	for _, cycleCount := range l.cycleCounts {
		total += cycleCount.Load()
	}
	l.t.Logf("%d cycles of 3 writes, 3 lists and 3 watch events; the slowest took %s", total, time.Duration(l.maxCycleNanoseconds.Load()))
}

// worker writes one object through one server and observes it through another.
type worker struct {
	writer, reader   *apiServer
	collection, name string
	events           *json.Decoder
}

func (w *worker) getSelectorPath() string {
	return w.collection + "?fieldSelector=metadata.name=" + w.name
}

func (w *worker) runCycle(ctx context.Context) error {
	object := metav1.PartialObjectMetadata{ObjectMeta: metav1.ObjectMeta{Name: w.name}}
	for _, step := range []struct{ method, path, eventType string }{
		{http.MethodPost, w.collection, "ADDED"},
		{http.MethodPut, w.collection + "/" + w.name, "MODIFIED"},
		{http.MethodDelete, w.collection + "/" + w.name, "DELETED"},
	} {
		object.Labels = map[string]string{"step": step.eventType}
		body, err := json.Marshal(object)
		if err != nil {
			return err
		}
		if step.method == http.MethodDelete {
			body = nil
		}
		if body, err = w.writer.request(ctx, step.method, step.path, body); err != nil {
			return err
		}
		object = metav1.PartialObjectMetadata{} // The response to a deletion has no resource version.
		if err := json.Unmarshal(body, &object); err != nil {
			return err
		}
		if err := w.checkVisibility(ctx, step.eventType, object.ResourceVersion); err != nil {
			return err
		}
	}
	return nil
}

// checkVisibility requires that a consistent list and the next watch event show the last write.
func (w *worker) checkVisibility(ctx context.Context, eventType, resourceVersion string) error {
	body, err := w.reader.request(ctx, http.MethodGet, w.getSelectorPath(), nil)
	if err != nil {
		return err
	}
	var list metav1.PartialObjectMetadataList
	if err := json.Unmarshal(body, &list); err != nil {
		return err
	}
	var listedVersion string
	if len(list.Items) > 0 {
		listedVersion = list.Items[0].ResourceVersion
	}
	if listedVersion != resourceVersion {
		return fmt.Errorf("listed resourceVersion=%q, expected %q", listedVersion, resourceVersion)
	}
	var event struct {
		Type   string
		Object struct {
			Metadata metav1.ObjectMeta
			Message  string
		}
	}
	if err := w.events.Decode(&event); err != nil {
		return fmt.Errorf("read the watch: %w", err)
	}
	if event.Type != eventType || resourceVersion != "" && event.Object.Metadata.ResourceVersion != resourceVersion {
		return fmt.Errorf("received the event %+v, expected %s at resourceVersion=%q", event, eventType, resourceVersion)
	}
	return nil
}
