package testbed

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"reflect"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
)

// The healthy fsync latency of the reference load.
const (
	baselineSyncMedian = 2 * time.Millisecond
	baselineSyncP99    = 8 * time.Millisecond
)

const injectionTimeout = 10 * time.Second

// Fault is the complete fault state of one member. The zero value is healthy.
type Fault struct {
	Disk    vfs.DiskFault       `json:"disk"`
	Link    transport.LinkFault `json:"link"`
	Network NetworkFault        `json:"-"`
	Process ProcessFault        `json:"-"`
}

// NetworkFault holds the link faults that need network namespaces.
type NetworkFault struct {
	// PeerDelayIn is the counterpart of Fault.Link.Delay for incoming packets.
	PeerDelayIn time.Duration
	// ClientDelayIn and ClientDelayOut are added to the packets from and to clients.
	ClientDelayIn, ClientDelayOut time.Duration
	// ClientLoss is the packet loss probability, each way, on the client link.
	ClientLoss float64
	// ClientBytesPerSecond caps the client link, each way.
	ClientBytesPerSecond int64
}

// ProcessFault holds the faults that the kernel imposes on a running process.
type ProcessFault struct {
	// The process is stopped for the first PauseDuration of every PausePeriod. With no period there is one pause.
	PauseDuration, PausePeriod time.Duration
	// CPUQuota is a cgroup's limit, in CPUs.
	CPUQuota float64
	// DiskIOPS is a cgroup's limit on the reads per second, and likewise on the writes.
	DiskIOPS int
	// PageOutPeriod is the time between evictions of the executable's pages.
	PageOutPeriod time.Duration
}

// NeedsBlockDevice reports whether the fault needs MachineConfig.UseBlockDevices.
func (f ProcessFault) NeedsBlockDevice() bool { return f.DiskIOPS > 0 || f.PageOutPeriod > 0 }

var errNeedsNamespaces = fmt.Errorf("the network fault needs network namespaces: %w", errors.ErrUnsupported)

// ErrNeedsTestbed reports a fault that cannot be injected into a running cluster.
var ErrNeedsTestbed = fmt.Errorf("the fault needs members that the benchmark started: %w", errors.ErrUnsupported)

func (f Fault) hasLinkFault() bool { return !reflect.ValueOf(f.Link).IsZero() }

func (f Fault) withBaseline(hasBaseline bool) Fault {
	if hasBaseline {
		f.Disk.SyncMedian, f.Disk.SyncP99 = baselineSyncMedian, baselineSyncP99
	}
	return f
}

// Injector applies faults to the members of a cluster.
type Injector interface {
	// GetMechanism names the means by which SetFault would inject fault, or
	// returns an error that wraps errors.ErrUnsupported.
	GetMechanism(fault Fault) (string, error)
	// SetFault replaces the fault of a member. memberIDs translates the IDs in
	// fault.Link to member indexes.
	SetFault(ctx context.Context, memberIndex int, fault Fault, memberIDs []uint64) error
}

// HTTPInjector uses the fault endpoint of steadykv members that were started
// with --unsafe-fault-injection.
type HTTPInjector struct {
	Client    *http.Client
	Endpoints []string
	// HasBaselineFsync adds the healthy fsync latency to every fault.
	HasBaselineFsync bool
}

// GetMechanism implements Injector.
func (h HTTPInjector) GetMechanism(fault Fault) (string, error) {
	switch {
	case fault.Network != NetworkFault{}:
		return "", errNeedsNamespaces
	case fault.Process != ProcessFault{}:
		return "", ErrNeedsTestbed
	case fault.hasLinkFault():
		return "in-process shaping", nil
	}
	return "delay layer", nil
}

// SetFault implements Injector.
func (h HTTPInjector) SetFault(ctx context.Context, memberIndex int, fault Fault, _ []uint64) error {
	body, err := json.Marshal(fault.withBaseline(h.HasBaselineFsync))
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, injectionTimeout)
	defer cancel()
	if _, err := localcluster.SendRequest(ctx, h.Client, http.MethodPut, h.Endpoints[memberIndex]+"/debug/faults", bytes.NewReader(body)); err != nil {
		return fmt.Errorf("inject fault (this needs steadykv with --unsafe-fault-injection): %w", err)
	}
	return nil
}
