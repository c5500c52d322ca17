package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

// Role selects the fault targets of a fault.
type Role string

// The roles of the fault targets.
const (
	RoleLeader            Role = "leader"
	RoleFollower          Role = "follower"
	RoleLeaderAndFollower Role = "leader+follower"
	RoleTwoFollowers      Role = "follower+follower"
	// RoleLeaderBesideDead and RoleFollowerBesideDead also kill a follower at the onset.
	RoleLeaderBesideDead   Role = "leader+dead"
	RoleFollowerBesideDead Role = "follower+dead"
	// RoleLeaderZone and RoleFollowerZone select every member of a zone.
	RoleLeaderZone   Role = "leader-zone"
	RoleFollowerZone Role = "follower-zone"
)

// Roles lists every role.
var Roles = []Role{
	RoleLeader, RoleFollower, RoleLeaderAndFollower, RoleTwoFollowers, RoleLeaderBesideDead, RoleFollowerBesideDead, RoleLeaderZone, RoleFollowerZone,
}

// ParseRole returns the role with the given name.
func ParseRole(name string) (Role, error) {
	if !slices.Contains(Roles, Role(name)) {
		return "", fmt.Errorf("role=%q, expected one of %v", name, Roles)
	}
	return Role(name), nil
}

// scenarioGroups holds lists of selections, separated by spaces.
var scenarioGroups = map[string]string{
	"slow-member": "pause-periodic pause-periodic=150ms/200ms cpu-quota cpu-quota=5% delay-all delay-out delay-all=70ms " +
		"bandwidth-all bandwidth-all=100Mbit loss-client-port repeated-request loss-all",
	"dead-member": "kill freeze=45s loss-all=100%",
	"fluctuating": "cpu-quota@2s/10s delay-all@1s/3s delay-all@5s/20s bandwidth-all@2s/10s loss-all@1s/5s",
	"slow-zone":   "disk-stall:leader-zone disk-stall:follower-zone loss:leader-zone loss:follower-zone delay:leader-zone delay:follower-zone",
	"two-faults":  "disk-stall:leader+follower loss:leader+follower disk-stall:leader+dead loss:leader+dead disk-stall:follower+dead loss:follower+dead",
	"harmless":    "bulk-load all-links-delay far-site:follower",
}

// DescribeSelection explains the syntax that SelectScenarios parses.
func DescribeSelection() string {
	var text strings.Builder
	text.WriteString(`A fault is NAME[=SEVERITY][@DURATION/PERIOD][:ROLE][:compare]. The severity "sweep" stands for a series
from harmless to total. With @, the fault is active only for that part of every period. The roles are
leader, follower, leader+follower and follower+follower; leader+dead and follower+dead, which also kill a
follower; and with --zones, leader-zone and follower-zone. "compare" repeats each measurement with
steadykv's routing policy turned off, as NAME+passive. "all" and these groups are names too:
`)
	for _, name := range slices.Sorted(maps.Keys(scenarioGroups)) {
		fmt.Fprintf(&text, scenarioLineFormat, name, scenarioGroups[name])
	}
	return text.String()
}

// SelectScenarios returns the scenarios of catalog that selections name.
func SelectScenarios(catalog []Scenario, selections []string) (scenarios []Scenario, err error) {
	for _, selection := range selections {
		selected, err := parseSelection(catalog, selection)
		if err != nil {
			return nil, fmt.Errorf("fault %q: %w", selection, err)
		}
		scenarios = append(scenarios, selected...)
	}
	return scenarios, nil
}

func parseSelection(catalog []Scenario, selection string) ([]Scenario, error) {
	selection, hasComparison := strings.CutSuffix(selection, ":compare")
	selection, roleName, hasRole := strings.Cut(selection, ":")
	selection, cycleText, hasCycle := strings.Cut(selection, "@")
	scenarios, err := findScenarios(catalog, selection)
	var role Role
	if err == nil && hasRole {
		role, err = ParseRole(roleName)
	}
	for i := range scenarios {
		scenarios[i].Role = cmp.Or(role, scenarios[i].Role)
		if err == nil && hasCycle {
			err = scenarios[i].addFluctuation(cycleText)
		}
	}
	if hasComparison {
		scenarios = addPassiveScenarios(scenarios)
	}
	return scenarios, err
}

func addPassiveScenarios(scenarios []Scenario) (pairs []Scenario) {
	for _, scenario := range scenarios {
		passive := scenario
		passive.Name, passive.IsPassive = scenario.Name+"+passive", true
		pairs = append(pairs, scenario, passive)
	}
	return pairs
}

// findScenarios resolves NAME[=SEVERITY].
func findScenarios(catalog []Scenario, selection string) ([]Scenario, error) {
	if group, isGroup := scenarioGroups[selection]; isGroup {
		return SelectScenarios(catalog, strings.Fields(group))
	}
	if selection == "all" { // Block devices would change the disks of all the other scenarios.
		return slices.DeleteFunc(ListScenarios(), Scenario.NeedsBlockDevice), nil
	}
	name, severity, hasSeverity := strings.Cut(selection, "=")
	index := slices.IndexFunc(catalog, func(s Scenario) bool { return s.Name == name })
	switch {
	case index < 0:
		return nil, fmt.Errorf("unknown name; the names are:\n%s", DescribeScenarios(catalog))
	case !hasSeverity:
		return []Scenario{catalog[index]}, nil
	case catalog[index].withSeverity == nil:
		return nil, fmt.Errorf("%s takes no severity", name)
	}
	severities := []string{severity}
	if severity == "sweep" {
		severities = catalog[index].sweep
	}
	var scenarios []Scenario
	for _, severity := range severities {
		scenario, err := catalog[index].withSeverity(severity)
		if err != nil {
			return nil, err
		}
		scenarios = append(scenarios, scenario)
	}
	return scenarios, nil
}

func (s *Scenario) addFluctuation(cycleText string) error {
	cycle, err := parseDutyCycle(cycleText)
	switch {
	case err != nil:
		return err
	case cycle.period == 0:
		return errors.New("expected DURATION/PERIOD after @")
	case s.run != nil || !s.usesInjector():
		return fmt.Errorf("%s cannot fluctuate", s.Name)
	}
	s.Name, s.run = s.Name+"@"+cycleText, cycle.toggleFault
	return nil
}

func (c dutyCycle) toggleFault(ctx context.Context, i *injection) error {
	for periodStart := time.Now(); ; periodStart = periodStart.Add(c.period) {
		for _, step := range []struct {
			fault testbed.Fault
			end   time.Duration
		}{{i.fault, c.duration}, {testbed.Fault{}, c.period}} {
			if err := i.setFaults(context.WithoutCancel(ctx), i.faultTargets, step.fault); err != nil {
				return err
			}
			if wait.Sleep(ctx, time.Until(periodStart.Add(step.end))) != nil {
				return nil
			}
		}
	}
}
