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

	"steadykv/internal/localcluster"
	"steadykv/internal/transport"
	"steadykv/internal/vfs"
)

// The healthy fsync latency of the reference load.
const (
	baselineSyncMedian = 2 * time.Millisecond
	baselineSyncP99    = 8 * time.Millisecond
)

const injectionTimeout = 10 * time.Second

// Fault is the complete fault state of one member. The zero value is healthy.
type Fault struct {
	Disk vfs.DiskFault       `json:"disk"`
	Link transport.LinkFault `json:"link"`
	// ClientLoss is the packet loss probability, each way, on the client link.
	ClientLoss float64 `json:"-"`
}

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
	case fault.ClientLoss > 0:
		return "", fmt.Errorf("loss on client links needs network namespaces: %w", errors.ErrUnsupported)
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
