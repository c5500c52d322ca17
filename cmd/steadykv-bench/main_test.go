package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

func TestScaleLeavesExplicitFlags(t *testing.T) {
	o, command := newOptions(), &cobra.Command{}
	o.register(command.Flags())
	if err := command.ParseFlags([]string{"--scale=0.1", "--keys=777", "--read-rate=5"}); err != nil {
		t.Fatal(err)
	}
	err := o.resolveWorkload(command)
	if w := o.workload; err != nil || w.KeyCount != 777 || w.ReadRate != 5 || w.WriteRate != 1500 || w.WatchCount != 30_000 {
		t.Errorf("workload=%+v, err=%v, expected 777 keys, 5 reads/s, 1500 writes/s and 30000 watches", w, err)
	}
}

func TestInvalidFlagsAreNamed(t *testing.T) {
	for commandLine, expected := range map[string]string{
		"load":                           `"endpoints" not set`,
		"run --keys=0":                   "keys=0",
		"run --scale=0":                  "--scale=0",
		"run --network=wifi":             `--network="wifi"`,
		"run --server=./absent":          `--server "./absent"`,
		"run --renew-interval=1m":        "renew interval=1m0s",
		"faults --faults=flood":          `fault "flood": unknown name`,
		"faults --roles=learner":         `"learner"`,
		"operations --operations=sort":   `unknown operation "sort"`,
		"catch-up --disruptions=restart": `"restart"`,
		"fleet --shape=40000":            `--shape="40000"`,
		"fleet --windows=flood":          `fault "flood": unknown name`,
		"fleet --windows=kill:learner":   `"learner"`,
		"fleet --shard-count=2":          "needs --endpoints",
		"fleet --endpoints=127.0.0.1:1":  "needs --authority",
		"fleet --leases=5":               "--leases does not apply",
		"catch-up --control-run":         "needs --empty-disk",
		"replicas --replicas=4":          "--joining=16",
	} {
		command := newRootCommand()
		command.SetArgs(strings.Fields(commandLine))
		command.SetErr(io.Discard)
		if err := command.Execute(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("%s: err=%v, expected %q", commandLine, err, expected)
		}
	}
}
