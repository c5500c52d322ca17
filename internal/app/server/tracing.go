package server

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"time"

	"go.opentelemetry.io/otel"
	"go.opentelemetry.io/otel/attribute"
	"go.opentelemetry.io/otel/exporters/otlp/otlptrace/otlptracegrpc"
	"go.opentelemetry.io/otel/sdk/resource"
	sdktrace "go.opentelemetry.io/otel/sdk/trace"

	"steadykv.example/steadykv/internal/base/config"
)

// spanFlushTimeout bounds what an unreachable collector adds to a stop.
const spanFlushTimeout = time.Second

// startTracing sets the tracer provider of the process. Its queue is bounded, and drops spans instead of delaying calls.
func startTracing(settings *config.Config, logger *slog.Logger) (stopTracing func(), err error) {
	tracing := settings.Tracing
	exporter, err := otlptracegrpc.New(context.Background(), otlptracegrpc.WithInsecure(), otlptracegrpc.WithEndpoint(tracing.Address))
	if err != nil {
		return nil, fmt.Errorf("--distributed-tracing-address %q: %w", tracing.Address, err)
	}
	provider := sdktrace.NewTracerProvider(
		sdktrace.WithBatcher(exporter),
		sdktrace.WithSampler(sdktrace.ParentBased(sdktrace.TraceIDRatioBased(float64(tracing.SamplingRate)/config.MaxTracingSamplingRate))),
		sdktrace.WithResource(resource.NewSchemaless(
			attribute.String("service.name", tracing.ServiceName), attribute.String("service.instance.id", cmp.Or(tracing.InstanceID, settings.Name)))),
	)
	otel.SetErrorHandler(otel.ErrorHandlerFunc(func(err error) { logger.Warn("cannot export spans", "address", tracing.Address, "error", err) }))
	otel.SetTracerProvider(provider)
	return func() {
		ctx, cancel := context.WithTimeout(context.Background(), spanFlushTimeout)
		defer cancel()
		_ = provider.Shutdown(ctx) // The last spans are lost if it fails.
	}, nil
}
