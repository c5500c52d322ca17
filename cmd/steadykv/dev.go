package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"steadykv.example/steadykv/internal/api"
	"steadykv.example/steadykv/internal/base/localcluster"
)

const (
	devStartTimeout = time.Minute
	// maxDevReplicas and nine voters are the most members that a cluster can have.
	maxDevReplicas = 55
)

func newDevCommand() *cobra.Command {
	var memberCount, replicaCount int
	command := &cobra.Command{
		Use:   "dev [-- MEMBER_FLAGS]",
		Short: "Run a temporary local cluster, one process per member",
		Long:  "Run a cluster on loopback, one process per member and a proxy, until Ctrl-C. Its data is then deleted.",
		RunE: func(command *cobra.Command, memberFlags []string) error {
			if len(memberFlags) > 0 && command.ArgsLenAtDash() != 0 {
				return fmt.Errorf("unexpected argument %q; set the size with --members, and put member flags after --", memberFlags[0])
			}
			if memberCount < 1 || memberCount > 9 {
				return fmt.Errorf("--members is %d, expected a value from 1 to 9", memberCount)
			}
			if replicaCount < 0 || replicaCount > maxDevReplicas {
				return fmt.Errorf("--replicas is %d, expected a value from 0 to %d", replicaCount, maxDevReplicas)
			}
			return runDevCluster(command.Context(), command.OutOrStdout(), memberCount, replicaCount, memberFlags)
		},
	}
	command.Flags().IntVar(&memberCount, "members", 5, "number of voting members")
	command.Flags().IntVar(&replicaCount, "replicas", 0, "number of replicas, which serve clients but do not vote")
	return command
}

func runDevCluster(ctx context.Context, output io.Writer, memberCount, replicaCount int, memberFlags []string) error {
	binary, err := os.Executable()
	if err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "steadykv-dev-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	arguments := []string{"--marker-dir", filepath.Join(directory, "markers"), "--log-format=console", "--unsafe-fault-injection"}
	cluster, err := localcluster.Start(localcluster.Config{
		Binary: binary, MemberCount: memberCount, Directory: directory, Arguments: append(arguments, memberFlags...),
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	startCtx, cancel := context.WithTimeout(ctx, devStartTimeout)
	defer cancel()
	if err := startDevProxy(startCtx, cluster, replicaCount); err != nil {
		if ctx.Err() != nil {
			return nil
		}
		return err
	}
	printDevInstructions(output, cluster, findLeaderURL(ctx, cluster.Endpoints()))

	exits := make(chan *localcluster.Member, memberCount+replicaCount)
	for _, member := range slices.Concat(cluster.Members, cluster.Replicas) {
		go func() {
			<-member.Exited()
			exits <- member
		}()
	}
	for range memberCount + replicaCount {
		select {
		case <-ctx.Done():
			fmt.Fprintln(output, "\nStopping the members and deleting their data.")
			return nil
		case member := <-exits:
			if ctx.Err() == nil {
				fmt.Fprintf(output, "%s exited (%v); see %s\n", member.Name, member.Wait(), member.LogPath)
			}
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return errors.New("all members have exited")
}

// startDevProxy waits for the members, then for replicaCount new replicas, and then for a new proxy.
func startDevProxy(ctx context.Context, cluster *localcluster.Cluster, replicaCount int) error {
	if err := cluster.WaitReady(ctx); err != nil {
		return err
	}
	if err := cluster.StartReplicas(ctx, replicaCount, nil); err != nil {
		return err
	}
	proxy, err := cluster.NewProxy(cluster.Endpoints(), "--log-format=console")
	if err != nil {
		return err
	}
	if err := proxy.Start(); err != nil {
		return err
	}
	return proxy.WaitReady(ctx)
}

// findLeaderURL returns the leader's endpoint, or the first one if none leads.
func findLeaderURL(ctx context.Context, endpoints []string) string {
	flags := clientFlags{endpoints: endpoints}
	for _, response := range flags.requestAll(ctx, &http.Client{Timeout: time.Second}, http.MethodGet, api.StatusPath) {
		if status := response.Status; status != nil && status.Leader == status.ID {
			return response.Endpoint
		}
	}
	return endpoints[0]
}

func printDevInstructions(output io.Writer, cluster *localcluster.Cluster, leaderURL string) {
	fmt.Fprintf(output, "A cluster of %d is ready. Ctrl-C stops it and deletes its data.\n\n", len(cluster.Members))
	for _, member := range slices.Concat(cluster.Members, cluster.Replicas, cluster.Proxies) {
		fmt.Fprintf(output, "  %-9s  %s  pid %d  log %s\n", member.Name, member.ClientURL, member.PID(), member.LogPath)
	}
	fmt.Fprintf(output, `
In another terminal, write and read a key (the JSON API uses base64; this is hello=world):

  curl %[1]s/v3/kv/put -d '{"key":"aGVsbG8=","value":"d29ybGQ="}'
  curl %[1]s/v3/kv/range -d '{"key":"aGVsbG8="}'

Or use etcdctl:

  export ETCDCTL_ENDPOINTS=%[2]s
  etcdctl put hello world

The proxy is one endpoint that keeps answering while a member hangs (kill -STOP its pid) or dies:

  ETCDCTL_ENDPOINTS=%[4]s etcdctl get hello

Keep writing, stall the leader's disk for 1 s in every 3 s, and watch the cluster react:

  while curl -s %[1]s/v3/kv/put -d '{"key":"aGk="}' > /dev/null; do sleep 0.1; done &
  curl -X PUT %[1]s/debug/faults -d '{"disk":{"stall_duration":1000000000,"stall_period":3000000000}}'
  %[3]s status --endpoints %[1]s --watch
`, leaderURL, strings.Join(cluster.Endpoints(), ","), cluster.Members[0].Binary, cluster.Proxies[0].ClientURL)
}
