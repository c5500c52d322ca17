package testbed

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
)

// SingleMember describes the only local member of a cluster that spans machines.
type SingleMember struct {
	Index int
	// ClientAddress is this member's HOST:PORT, and PeerAddresses has that of each member.
	ClientAddress string
	PeerAddresses []string
	// JoinEndpoints, if any, make it a replica of that cluster. PeerAddresses then has those of the replicas.
	JoinEndpoints []string
	// PIDPath, if set, holds the server's process ID while it is ready.
	PIDPath      string
	RestartDelay time.Duration
}

// configure replaces the loopback addresses of member.
func (s SingleMember) configure(member *localcluster.Member) error {
	if s.Index < 0 || s.Index >= len(s.PeerAddresses) {
		return fmt.Errorf("member index=%d, expected at least 0 and less than the %d peer addresses", s.Index, len(s.PeerAddresses))
	}
	var members []*localcluster.Member
	for i, address := range s.PeerAddresses {
		members = append(members, &localcluster.Member{Name: fmt.Sprintf("member%d", i), PeerURL: "http://" + address})
	}
	member.Name, member.PeerURL, member.ClientURL = members[s.Index].Name, members[s.Index].PeerURL, "https://"+s.ClientAddress
	member.InitialCluster, member.InitialClusterToken = localcluster.FormatInitialCluster(members), "steadykv-bench"
	if len(s.JoinEndpoints) > 0 {
		member.Name, member.JoinEndpoints = fmt.Sprintf("replica%d", s.Index), s.JoinEndpoints
	}
	clientAddress, clientErr := getListenAddress(s.ClientAddress)
	peerAddress, peerErr := getListenAddress(s.PeerAddresses[s.Index])
	member.Arguments = append(member.Arguments, "--listen-client-urls=https://"+clientAddress, "--listen-peer-urls=http://"+peerAddress)
	return errors.Join(clientErr, peerErr)
}

// getListenAddress replaces a DNS name, on which etcd cannot listen, with all interfaces.
func getListenAddress(address string) (string, error) {
	host, port, err := net.SplitHostPort(address)
	if host != "localhost" && net.ParseIP(host) == nil {
		host = net.IPv4zero.String()
	}
	return net.JoinHostPort(host, port), err
}

// Run runs the member until ctx ends, and then deletes its data. Like a service
// manager it restarts the server after each exit, so that a signal is a trigger.
// config must have an Authority.
func (s SingleMember) Run(ctx context.Context, config Config, progress io.Writer) (err error) {
	config.MemberCount, config.UseFaults, config.configureMember = 1, true, s.configure
	t, err := Start(ctx, config)
	if err != nil {
		return err
	}
	for err == nil {
		if err = s.superviseProcess(ctx, t, progress); err == nil {
			err = wait.Sleep(ctx, s.RestartDelay)
		}
		if err == nil {
			err = t.Cluster.Members[0].Start()
		}
	}
	if ctx.Err() != nil {
		err = nil
	}
	return errors.Join(err, t.Close())
}

// superviseProcess applies the baseline fsync latency, and returns when the process exits or ctx ends.
func (s SingleMember) superviseProcess(ctx context.Context, t *Testbed, progress io.Writer) error {
	member := t.Cluster.Members[0]
	pid := member.PID()
	if err := t.WaitReady(ctx); err != nil {
		return err
	}
	if err := t.SetFault(ctx, 0, Fault{}, nil); err != nil {
		return err
	}
	if s.PIDPath != "" {
		if err := os.WriteFile(s.PIDPath, fmt.Appendln(nil, pid), 0o644); err != nil {
			return err
		}
		defer os.Remove(s.PIDPath)
	}
	fmt.Fprintf(progress, "%s is ready\n", member.Name)
	select {
	case <-ctx.Done():
	case <-member.Exited():
		fmt.Fprintf(progress, "%s exited (error: %v) and restarts in %s\n", member.Name, member.Wait(), s.RestartDelay)
	}
	return nil
}
