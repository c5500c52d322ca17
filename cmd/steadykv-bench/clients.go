package main

import (
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/internal/testing/bench/scenario"
)

func newClientsCommand() *cobra.Command {
	o := newMatrixOptions()
	o.faultNames = []string{scenario.HealthyScenario, "rolling-restart", "catch-up", "disk-stall", "loss", "isolate", "freeze=3s", "quorum-loss", "slow-member", "dead-member"}
	o.roleNames, o.servers = []string{string(scenario.RoleLeader), string(scenario.RoleFollower)}, []string{"steadykv", "etcd"}
	o.network, o.testbed.HasBaselineFsync, o.scale = networkNamespaces, true, 0.02
	command := o.newCommand("clients", "Count the failed calls and lost leases of other clients and front ends under each fault",
		"  steadykv-bench clients --faults rolling-restart,loss-all:leader --kinds patroni,haproxy-tcp")
	command.Long += "\nThe clients need Debian's patroni, python3-etcd, python3-etcd3 and haproxy. Each measurement has new ones."
	var kindNames []string
	for _, kind := range clients.ListKinds() {
		kindNames = append(kindNames, string(kind))
	}
	flags := command.Flags()
	flags.StringSliceVar(&kindNames, "kinds", kindNames, "kinds of client, which run at once")
	flags.IntVar(&o.matrix.Clients.ClientCount, "clients-per-kind", 0, "number of clients of each kind (default one per member)")
	o.registerLocalCluster(flags)
	o.registerMatrix(command)
	command.PreRunE = func(*cobra.Command, []string) error {
		config := &o.matrix.Clients
		if config.ClientCount < 0 {
			return fmt.Errorf("--clients-per-kind=%d, expected a positive number", config.ClientCount)
		}
		for _, name := range kindNames {
			if !slices.Contains(clients.ListKinds(), clients.Kind(name)) {
				return fmt.Errorf("--kinds contains %q, expected one of %v", name, clients.ListKinds())
			}
			config.Kinds = append(config.Kinds, clients.Kind(name))
		}
		config.CallTimeout, config.LeaseTTL = o.workload.RequestTimeout, o.workload.LeaseTTL
		return nil
	}
	return command
}
