package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/internal/testing/bench/latency"
	"steadykv.example/steadykv/internal/testing/bench/load"
)

// Matrix runs every scenario on every role and target, RunCount times.
type Matrix struct {
	Targets   []Target
	Scenarios []Scenario
	Roles     []Role
	RunCount  int
	Timing
	// Cooldown is the load after a fault has ended, during which leader changes
	// are attributed to the recovery.
	Cooldown time.Duration
	// UseFreshClusters gives each run its own cluster and alternates the targets.
	// Otherwise the runs of a target share one cluster and one preload.
	UseFreshClusters bool
	// If StartTime is set, the warm-up of run n starts at StartTime+n*RunInterval,
	// which aligns generators on different machines.
	StartTime   time.Time
	RunInterval time.Duration
	// Clients, if it has Kinds, describes further clients for each measurement.
	Clients clients.Config
	// HasBreakdown sets Run.Breakdown.
	HasBreakdown bool
	// Markers receives the lines VICTIM and READY when a measurement starts, and
	// MARK when it has ended.
	Markers io.Writer
	// OnRun is called with all finished runs after each run.
	OnRun func([]Run) error
}

// Run is one measurement of a Matrix.
type Run struct {
	Server       string `json:"server"`
	Fault        string `json:"fault"`
	Role         Role   `json:"role,omitempty"`
	FaultTargets []int  `json:"victims,omitempty"`
	Mechanism    string `json:"mechanism"`
	// Result is nil if Error is set. IsSkipped marks an unsupported fault.
	Result    *load.Result `json:"result,omitempty"`
	Error     string       `json:"error,omitempty"`
	IsSkipped bool         `json:"skipped,omitempty"`
	Reaction  Reaction     `json:"reaction"`
	// KilledCalls counts the failed calls that were in flight on a member that the fault killed.
	KilledCalls int64 `json:"killed_calls,omitempty"`
	// RelayLag is described in testbed.Testbed.TakeRelayLag.
	RelayLag latency.Milliseconds `json:"relay_lag_p99_ms,omitempty"`
	// RepeatedWrites is set by the scenario repeated-request.
	RepeatedWrites *latency.Summary `json:"repeated_writes,omitempty"`
	// Clients includes the warm-up and the cooldown.
	Clients []clients.Result `json:"clients,omitempty"`
	// Breakdown is the result of breakdown.Format.
	Breakdown string `json:"breakdown,omitempty"`
}

type matrixCell struct {
	scenario Scenario
	role     Role
}

func (m *Matrix) listCells() []matrixCell {
	var cells []matrixCell
	for range m.RunCount {
		for _, scenario := range m.Scenarios {
			roles := m.Roles
			if scenario.IsClusterWide {
				roles = []Role{""}
			} else if scenario.Role != "" {
				roles = []Role{scenario.Role}
			}
			for _, role := range roles {
				cells = append(cells, matrixCell{scenario, role})
			}
		}
	}
	return cells
}

// Run executes the matrix. After a run fails, the remaining ones continue on a
// new cluster; the error covers all failures and wrong responses.
func (m *Matrix) Run(ctx context.Context) ([]Run, error) {
	var runs []Run
	var err error
	cells := m.listCells()
	batchSize := len(cells)
	if m.UseFreshClusters {
		batchSize = 1
	}
	for ; len(cells) > 0; cells = cells[batchSize:] {
		for _, target := range m.Targets {
			for _, scenario := range m.Scenarios {
				scenario.ConfigureTestbed(&target.Testbed)
			}
			if m.HasBreakdown {
				target.Testbed.Server.Arguments = append(slices.Clip(target.Testbed.Server.Arguments), "--enable-pprof")
			}
			for remaining := cells[:batchSize]; len(remaining) > 0; {
				earlierCount := len(runs)
				sessionErr := RunSession(ctx, target, func(ctx context.Context, session *Session) error {
					return m.runCells(ctx, session, remaining, &runs)
				})
				if sessionErr != nil {
					err = errors.Join(err, fmt.Errorf("%s: %w", target.Label, sessionErr))
				}
				if len(runs) == earlierCount || ctx.Err() != nil {
					return runs, err
				}
				remaining = remaining[len(runs)-earlierCount:]
			}
		}
	}
	return runs, err
}

func (m *Matrix) runCells(ctx context.Context, session *Session, cells []matrixCell, runs *[]Run) error {
	var scenarios []Scenario
	for _, cell := range cells {
		scenarios = append(scenarios, cell.scenario)
		if NeedsReset(scenarios) {
			if err := session.Reset(ctx, cell.scenario, session.Generator.RestoreStreams); err != nil {
				return err
			}
		}
		if !m.StartTime.IsZero() {
			delay := time.Until(m.StartTime.Add(time.Duration(len(*runs)) * m.RunInterval))
			session.Generator.Logf("the agreed start of the next run is in %s", delay.Round(time.Millisecond))
			if err := wait.Sleep(ctx, delay); err != nil {
				return err
			}
		}
		run, err := m.runCell(ctx, session, cell)
		if err != nil {
			run.Error, run.IsSkipped = err.Error(), errors.Is(err, errors.ErrUnsupported)
			session.Generator.Logf("%s %s: %v", run.Fault, run.Role, err)
		}
		if run.IsSkipped {
			err = nil
		}
		*runs = append(*runs, run)
		if err := errors.Join(err, m.OnRun(*runs)); err != nil {
			return err
		}
	}
	return nil
}

func (m *Matrix) runCell(ctx context.Context, session *Session, cell matrixCell) (Run, error) {
	f := FaultPhase{Phase: session.NewPhase(formatFault(cell.scenario.Name, cell.role), m.Timing), Scenario: cell.scenario, Role: cell.role, Markers: m.Markers}
	if cell.scenario.Name != HealthyScenario {
		f.Phase.Cooldown = m.Cooldown
	}
	if cell.scenario.IsTrigger {
		f.OnInject = func(_ context.Context, waitForInjection func() error) error { return waitForInjection() }
	}
	runPhase := session.RunFaultPhase
	if m.HasBreakdown {
		runPhase = session.runWithBreakdown
	}
	if len(m.Clients.Kinds) == 0 {
		return runPhase(ctx, f)
	}
	// The clients count failures until the fault ends, so it must not last longer where requests time out.
	f.MinFaultDuration = m.Duration + session.Generator.GetConfig().RequestTimeout
	config := m.Clients
	config.Endpoints = session.getEndpoints()
	set, err := clients.Start(ctx, config)
	if err != nil {
		return Run{Server: session.target.Label, Fault: cell.scenario.Name, Role: cell.role}, err
	}
	run, err := runPhase(ctx, f)
	if err != nil {
		return run, errors.Join(err, set.Close())
	}
	results, err := set.Stop(ctx)
	if err == nil {
		run.Clients = results
	}
	return run, err
}

func formatFault(name string, role Role) string {
	if role == "" {
		return name
	}
	return name + "-" + string(role)
}
