package compat

import (
	"context"
	"encoding/hex"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	collectorpb "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

// spanCollector keeps one line for each span.
type spanCollector struct {
	collectorpb.UnimplementedTraceServiceServer
	mutex sync.Mutex
	lines []string
}

func (c *spanCollector) Export(_ context.Context, request *collectorpb.ExportTraceServiceRequest) (*collectorpb.ExportTraceServiceResponse, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, resource := range request.ResourceSpans {
		for _, scope := range resource.ScopeSpans {
			for _, span := range scope.Spans {
				c.lines = append(c.lines, hex.EncodeToString(span.TraceId)+resource.Resource.String()+span.String())
			}
		}
	}
	return new(collectorpb.ExportTraceServiceResponse), nil
}

func TestTracingFlagsExportSampledCallsWithoutValues(t *testing.T) {
	const traceID = "0123456789abcdef0123456789abcdef"
	for samplingRate, expectsAll := range map[string]bool{"0": false, "1000000": true} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		harness.RequireNoError(t, err)
		collector, server := new(spanCollector), grpc.NewServer()
		collectorpb.RegisterTraceServiceServer(server, collector)
		go func() { _ = server.Serve(listener) }()
		t.Cleanup(server.Stop)
		cluster := harness.StartCluster(t, harness.Options{MemberCount: 1, Arguments: []string{
			"--experimental-enable-distributed-tracing", "--distributed-tracing-address=" + listener.Addr().String(),
			"--distributed-tracing-service-name=test-service", "--distributed-tracing-sampling-rate=" + samplingRate,
		}})
		client, ctx := cluster.NewClient(), harness.NewContext(t)
		_, err = client.Put(ctx, "/without-parent", "hunter2")
		harness.RequireNoError(t, err)
		_, err = client.Put(metadata.AppendToOutgoingContext(ctx, "traceparent", "00-"+traceID+"-0123456789abcdef-01"), "/with-parent", "hunter2")
		harness.RequireNoError(t, err)
		var spans string
		harness.WaitUntil(t, "the collector has the span with a parent", func() bool {
			collector.mutex.Lock()
			defer collector.mutex.Unlock()
			spans = strings.Join(collector.lines, "\n")
			return strings.Contains(spans, "/with-parent")
		})
		for text, isExpected := range map[string]bool{traceID: true, "test-service": true, "etcdserverpb.KV/Put": true, "/without-parent": expectsAll, "hunter2": false} {
			if strings.Contains(spans, text) != isExpected {
				t.Errorf("sampling rate %s: the presence of %q is %t in %s", samplingRate, text, !isExpected, spans)
			}
		}
		harness.RequireNoError(t, cluster.Terminate(time.Minute))
	}
}
