package testbed

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
)

// machine holds the faults of one member's process.
type machine struct {
	member *localcluster.Member
	disk   *blockDevice // nil without MachineConfig.UseBlockDevices

	mutex sync.Mutex
	// fault is the latest one, and pid is the process that it was set on.
	fault Fault
	pid   int
	// undoSteps end the active process faults.
	undoSteps []func() error
}

func (m *machine) clearProcessFault() (err error) {
	for _, undo := range m.undoSteps {
		err = errors.Join(err, undo())
	}
	m.undoSteps = nil
	return err
}

func (m *machine) setProcessFault(fault ProcessFault) error {
	if err := m.clearProcessFault(); err != nil {
		return err
	}
	pid := m.member.PID()
	if pid == 0 {
		return nil
	}
	for _, limit := range m.listLimits(fault) {
		group, err := createCgroup(limit)
		if err != nil {
			return err
		}
		m.undoSteps = append(m.undoSteps, group.remove)
		if err := moveProcess(group.directory, pid); err != nil {
			return err
		}
	}
	if fault.PageOutPeriod > 0 {
		path := m.member.Binary
		m.repeatStep(fault.PageOutPeriod, func(context.Context) error { return reclaimFilePages(m.member.PID(), path) })
	}
	if fault.PauseDuration > 0 {
		// Signals fail only for a process that has exited. The first pause starts before this call returns.
		_ = m.member.Pause()
		m.repeatStep(fault.PausePeriod, func(ctx context.Context) error {
			_ = m.member.Pause()
			_ = wait.Sleep(ctx, fault.PauseDuration) // The end of the fault shortens the pause.
			_ = m.member.Resume()
			return nil
		})
	}
	return nil
}

func (m *machine) listLimits(fault ProcessFault) (limits []cgroupLimit) {
	if fault.CPUQuota > 0 {
		limits = append(limits, newCPULimit(fault.CPUQuota))
	}
	if fault.DiskIOPS > 0 {
		limits = append(limits, newDiskLimit(m.disk.number, fault.DiskIOPS))
	}
	return limits
}

// repeatStep calls step now and every period until the fault ends, or once if period is 0.
func (m *machine) repeatStep(period time.Duration, step func(context.Context) error) {
	ctx, cancel := context.WithCancel(context.Background())
	var group errgroup.Group
	group.Go(func() error {
		for {
			nextTime := time.Now().Add(period)
			if err := step(ctx); err != nil || period == 0 || wait.Sleep(ctx, time.Until(nextTime)) != nil {
				return err
			}
		}
	})
	m.undoSteps = append(m.undoSteps, func() error {
		cancel()
		return group.Wait()
	})
}
