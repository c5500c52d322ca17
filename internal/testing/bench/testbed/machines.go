package testbed

import (
	"errors"
	"fmt"
	"reflect"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// MachineConfig selects what separates the members. Any field needs a process
// that RunInPrivateNetwork started.
type MachineConfig struct {
	// UseNamespaces gives each member a network namespace.
	UseNamespaces bool
	// UseBlockDevices gives each member a loop device for its data and its executable.
	UseBlockDevices bool
	// PeerRoundTrips and ClientRoundTrips hold, by member, what its link adds to every
	// round trip from its start on. They need UseNamespaces.
	PeerRoundTrips, ClientRoundTrips []time.Duration
	// PeerMegabits, unless 0, caps every peer link from its start on, in Mbit/s each way. It needs UseNamespaces.
	PeerMegabits uint
	Zones        Zones
}

// Machines injects the faults that lie outside the members' processes, and so work
// with any server. Its methods are safe for concurrent use.
type Machines struct {
	config  MachineConfig
	network *network // nil without namespaces

	mutex    sync.Mutex
	machines map[*localcluster.Member]*machine
}

// NewMachines changes the addresses and paths of members that have never started.
// The result must be closed even after an error.
func NewMachines(members []*localcluster.Member, config MachineConfig) (m *Machines, err error) {
	m = &Machines{config: config, machines: map[*localcluster.Member]*machine{}}
	if config.UseNamespaces {
		m.network, err = createNetwork(members)
	}
	if count := max(len(config.PeerRoundTrips), len(config.ClientRoundTrips)); count > len(members) || count > 0 && !config.UseNamespaces {
		return m, fmt.Errorf("round trips for %d members, expected network namespaces and at most %d", count, len(members))
	}
	if config.PeerMegabits > 0 && !config.UseNamespaces {
		return m, fmt.Errorf("a cap of %d Mbit/s: %w", config.PeerMegabits, errNeedsNamespaces)
	}
	if err == nil {
		err = m.assignZones(members)
	}
	for i, member := range members {
		if err == nil && config.UseNamespaces {
			m.network.hosts[i].peer.setBaseRate(int64(config.PeerMegabits) * 1e6 / 8)
			err = m.network.setDistance(i, getOrZero(config.PeerRoundTrips, i), getOrZero(config.ClientRoundTrips, i))
		}
		if err == nil && config.UseBlockDevices {
			m.getMachine(member).disk, err = createBlockDevice(member)
		}
	}
	return m, err
}

func getOrZero(durations []time.Duration, index int) time.Duration {
	if index >= len(durations) {
		return 0
	}
	return durations[index]
}

func (m *Machines) getMachine(member *localcluster.Member) *machine {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.machines[member] == nil {
		m.machines[member] = &machine{member: member}
	}
	return m.machines[member]
}

// Close releases the devices of members that have exited.
func (m *Machines) Close() (err error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, machine := range m.machines {
		machine.mutex.Lock()
		err = errors.Join(err, machine.clearProcessFault())
		if machine.disk != nil {
			err = errors.Join(err, machine.disk.close())
		}
		machine.mutex.Unlock()
	}
	if m.network != nil {
		err = errors.Join(err, m.network.close())
	}
	return err
}

// getInternalPart returns the part of fault that Machines does not inject.
func (m *Machines) getInternalPart(fault Fault) Fault {
	if m.config.UseNamespaces {
		return Fault{Disk: fault.Disk}
	}
	return Fault{Disk: fault.Disk, Link: fault.Link}
}

// GetMechanism is like Injector.GetMechanism. It returns "" if no part of fault is external.
func (m *Machines) GetMechanism(member *localcluster.Member, fault Fault) (string, error) {
	switch process := fault.Process; {
	case fault.Network != NetworkFault{} && !m.config.UseNamespaces:
		return "", errNeedsNamespaces
	case process.NeedsBlockDevice() && !m.config.UseBlockDevices:
		return "", fmt.Errorf("the fault needs a block device for each member, and so network namespaces: %w", errors.ErrUnsupported)
	case process.CPUQuota > 0 || process.DiskIOPS > 0:
		for _, limit := range m.getMachine(member).listLimits(process) {
			if err := checkCgroupSupport(limit); err != nil {
				return "", err
			}
		}
		return "cgroup", nil
	case process != ProcessFault{}:
		return "signal", nil
	case !m.config.UseNamespaces || !fault.hasLinkFault() && fault.Network == NetworkFault{}:
		return "", nil
	case max(fault.Link.Delay, fault.Network.PeerDelayIn, fault.Network.ClientDelayIn, fault.Network.ClientDelayOut) > 0:
		return "packet relay", nil
	case max(fault.Link.BytesPerSecond, fault.Network.ClientBytesPerSecond) > 0:
		return "tbf", nil
	}
	return "nftables", nil
}

// SetFault replaces the fault of member, and passes the part that lies inside the
// process to setInternal. memberIDs is described in Injector.
func (m *Machines) SetFault(member *localcluster.Member, fault Fault, memberIDs []uint64, setInternal func(Fault) error) error {
	mechanism, err := m.GetMechanism(member, fault)
	if err != nil {
		return err
	}
	machine := m.getMachine(member)
	machine.mutex.Lock()
	defer machine.mutex.Unlock()
	previous, internal, pid := machine.fault, m.getInternalPart(fault), member.PID()
	// An external fault can make the member unreachable, even after its end, so setInternal
	// precedes one, and is omitted if only the external part changes.
	needsInternal := pid != machine.pid || reflect.DeepEqual(fault, previous) && mechanism == "" || !reflect.DeepEqual(internal, m.getInternalPart(previous))
	if needsInternal && mechanism != "" {
		err = setInternal(internal)
	}
	if err == nil {
		err = machine.setProcessFault(fault.Process)
	}
	if err == nil && m.network != nil {
		err = m.network.setFault(member.Index, fault, memberIDs)
	}
	if err == nil && needsInternal && mechanism == "" {
		err = setInternal(internal)
	}
	if err == nil {
		machine.fault, machine.pid = fault, pid
	}
	return err
}

// GetMonitoringURL returns the --listen-metrics-urls of a member in a network
// namespace, which no network fault affects. Without one it returns the client URL.
func (m *Machines) GetMonitoringURL(member *localcluster.Member) string {
	if m.network == nil {
		return member.ClientURL
	}
	return formatMonitoringURL(member.Index)
}
