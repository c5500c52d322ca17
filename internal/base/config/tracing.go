package config

import (
	"flag"
	"fmt"
)

// MaxTracingSamplingRate is the Tracing.SamplingRate that samples every call.
const MaxTracingSamplingRate = 1_000_000

// Tracing has etcd's settings for OpenTelemetry.
type Tracing struct {
	// IsEnabled exports a span of each sampled call, which ties a client's trace to the time that the call spent here.
	// It is off by default, as in etcd, because it needs an OTLP collector, and each call then pays for the sampling decision.
	// Turn it on where kube-apiserver or another client is traced. See journal/top.md.
	IsEnabled                        bool
	Address, ServiceName, InstanceID string
	// SamplingRate applies to the calls that continue no trace.
	SamplingRate int
}

// defineFlags also defines the spelling of etcd 3.5.
func (t *Tracing) defineFlags(f *flag.FlagSet) {
	f.BoolVar(&t.IsEnabled, "enable-distributed-tracing", false, "Export OpenTelemetry spans of calls.")
	f.StringVar(&t.Address, "distributed-tracing-address", "localhost:4317", "HOST:PORT of the OTLP collector, which is reached over gRPC without TLS.")
	f.StringVar(&t.ServiceName, "distributed-tracing-service-name", "etcd", "service.name of the spans.")
	f.StringVar(&t.InstanceID, "distributed-tracing-instance-id", "", "service.instance.id of the spans (default: --name).")
	f.IntVar(&t.SamplingRate, "distributed-tracing-sampling-rate", 0, "Spans per million calls that continue no trace.")
	f.Var(f.Lookup("enable-distributed-tracing").Value, "experimental-enable-distributed-tracing", "")
	for _, name := range []string{"address", "service-name", "instance-id", "sampling-rate"} {
		f.Var(f.Lookup("distributed-tracing-"+name).Value, "experimental-distributed-tracing-"+name, "")
	}
}

func (t *Tracing) validate() error {
	if t.IsEnabled && (t.SamplingRate < 0 || t.SamplingRate > MaxTracingSamplingRate) {
		return fmt.Errorf("--distributed-tracing-sampling-rate is %d, expected 0 to %d", t.SamplingRate, MaxTracingSamplingRate)
	}
	return nil
}
