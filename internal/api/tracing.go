package api

import (
	"context"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	otelcodes "go.opentelemetry.io/otel/codes"
	"go.opentelemetry.io/otel/propagation"
	"go.opentelemetry.io/otel/trace"
	"google.golang.org/grpc/status"

	"steadykv.example/steadykv/internal/rpc/grpcserver"
)

var tracer = otel.Tracer("steadykv")

// traceRequest follows a call with one request that has ended with err. The member that its client is connected to exports the span.
func (a *callAdmission) traceRequest(err error) {
	c := a.call
	if !c.server.config.Tracing.IsEnabled || c.origin == originPeer {
		return
	}
	fields := grpcserver.GetMetadata(c.ctx)
	parent := propagation.TraceContext{}.Extract(context.Background(), propagation.MapCarrier{"traceparent": fields.Get("traceparent"), "tracestate": fields.Get("tracestate")})
	_, span := tracer.Start(parent, c.method.fullName[1:], trace.WithSpanKind(trace.SpanKindServer), trace.WithTimestamp(a.record.arrivalTime))
	defer span.End()
	if !span.IsRecording() {
		return
	}
	span.SetAttributes(
		attribute.String("rpc.system", "grpc"), attribute.String("rpc.service", c.method.serviceName), attribute.String("rpc.method", c.method.stream.StreamName),
		attribute.Int("rpc.grpc.status_code", int(status.Code(err))), attribute.String("client.address", c.getClient(a).String()),
		attribute.String("steadykv.request", describeRequest(c.method.fullName, c.getRequest())), attribute.Float64("steadykv.queued_seconds", a.record.queueDuration.Seconds()),
	)
	if err != nil {
		span.SetStatus(otelcodes.Error, status.Code(err).String())
	}
}
