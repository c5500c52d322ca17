package scenario

import (
	"reflect"
	"strings"
	"testing"
	"time"

	"steadykv.example/steadykv/internal/peer/transport"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
)

func selectScenarios(t *testing.T, selections string) []Scenario {
	t.Helper()
	scenarios, err := SelectScenarios(ListScenarios(), strings.Split(selections, ","))
	if err != nil {
		t.Fatal(err)
	}
	return scenarios
}

func TestSeverityDeterminesTheFault(t *testing.T) {
	const half = 35 * time.Millisecond
	for selection, expected := range map[string]testbed.Fault{
		"pause-periodic":       {Process: testbed.ProcessFault{PauseDuration: time.Second, PausePeriod: 3 * time.Second}},
		"freeze=45s":           {Process: testbed.ProcessFault{PauseDuration: 45 * time.Second}},
		"cpu-quota=50%":        {Process: testbed.ProcessFault{CPUQuota: 0.5}},
		"disk-iops=7iops":      {Process: testbed.ProcessFault{DiskIOPS: 7}},
		"loss-client-port=25%": {Network: testbed.NetworkFault{ClientLoss: 0.25}},
		"bandwidth-all=8Mbit":  {Link: transport.LinkFault{BytesPerSecond: 1e6}, Network: testbed.NetworkFault{ClientBytesPerSecond: 1e6}},
		"delay-out=35ms":       {Link: transport.LinkFault{Delay: half}, Network: testbed.NetworkFault{ClientDelayOut: half}},
		"delay-all=70ms":       {Link: transport.LinkFault{Delay: half}, Network: testbed.NetworkFault{PeerDelayIn: half, ClientDelayIn: half, ClientDelayOut: half}},
	} {
		if fault := selectScenarios(t, selection)[0].fault; !reflect.DeepEqual(fault, expected) {
			t.Errorf("%s: fault=%+v, expected %+v", selection, fault, expected)
		}
	}
}

func TestSelectionExpandsSweepsGroupsAndComparisons(t *testing.T) {
	for selection, expected := range map[string]string{
		"bulk-load=sweep":                         "bulk-load=100MB:, bulk-load=1000MB:, bulk-load=4000MB:",
		"dead-member:follower":                    "kill:follower, freeze=45s:follower, loss-all=100%:follower",
		"delay=5ms@1s/2s:leader+follower:compare": "delay=5ms@1s/2s:leader+follower, delay=5ms@1s/2s+passive:leader+follower",
	} {
		if names := FormatEach(selectScenarios(t, selection), func(s Scenario) string { return s.Name + ":" + string(s.Role) }); names != expected {
			t.Errorf("%s: scenarios=%q, expected %q", selection, names, expected)
		}
	}
	for name := range scenarioGroups {
		selectScenarios(t, name)
	}
	for _, scenario := range listGradedScenarios() {
		if count := len(selectScenarios(t, scenario.Name+"=sweep")); count < 3 {
			t.Errorf("the sweep of %s has %d severities, expected at least 3", scenario.Name, count)
		}
	}
}

func TestInvalidSelectionNamesItsCause(t *testing.T) {
	for selection, expected := range map[string]string{
		"kill=1s":              "takes no severity",
		"kill@1s/2s":           "cannot fluctuate",
		"loss@1s":              "expected DURATION/PERIOD",
		"loss=101%":            "between 0.01% and 100%",
		"loss=NaN%":            "between 0.01% and 100%",
		"bandwidth-all=10":     "Mbit",
		"delay=-1s":            "not a positive duration",
		"pause-periodic=3s/1s": "period=1s",
		"loss:learner":         `role="learner"`,
	} {
		if _, err := SelectScenarios(ListScenarios(), []string{selection}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: err=%v, expected %q", selection, err, expected)
		}
	}
}

// The name in a report must select the same fault again.
func FuzzSelectScenarios(f *testing.F) {
	for _, selection := range []string{"loss=sweep", "pause-periodic=1s/3s@5s/9s:follower", "cpu-quota=20%:compare", "slow-member"} {
		f.Add(selection)
	}
	catalog := ListScenarios()
	f.Fuzz(func(t *testing.T, selection string) {
		scenarios, _ := SelectScenarios(catalog, []string{selection})
		for _, scenario := range scenarios {
			again, err := SelectScenarios(catalog, []string{strings.TrimSuffix(scenario.Name, "+passive")})
			if err != nil || len(again) != 1 || !reflect.DeepEqual(again[0].fault, scenario.fault) {
				t.Errorf("name %q selects %+v, err=%v, expected fault %+v", scenario.Name, again, err, scenario.fault)
			}
		}
	})
}

func TestResetPrecedesEachLaterFaultButNoRecovery(t *testing.T) {
	for selections, expected := range map[string]bool{
		"loss": false, "none,loss": false, "loss,none": false, "loss,kill": true, "loss,none,kill": true, "none:compare": true, "loss:compare,none": true,
	} {
		if needsReset := NeedsReset(selectScenarios(t, selections)); needsReset != expected {
			t.Errorf("%s: NeedsReset=%t, expected %t", selections, needsReset, expected)
		}
	}
}
