// Package testbed runs a cluster of any etcd-compatible server on one machine
// and injects disk, network and process faults into it.
//
//	fault               steadykv                     other servers
//	disk                built-in delay layer         seccomp delay of sync calls
//	loss, partition     nftables, or else built-in   nftables
//	bandwidth           tbf, or else built-in        tbf
//	link delay          relay, or else built-in      relay on a TAP device
//	pauses              SIGSTOP                      SIGSTOP
//	CPU and IOPS limits cgroup                       cgroup
//
// nftables, tbf and the relay need network namespaces. Those and cgroups need root.
package testbed

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"sync"
	"time"

	"steadykv.example/steadykv/internal/base/localca"
	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/bench/latency"
)

const (
	readyTimeout      = 5 * time.Minute
	terminateTimeout  = time.Minute
	crashLogTailBytes = 4 << 10
)

// SyncFilterCommand is the subcommand by which the testbed runs its own
// executable in front of a server. The program must pass the remaining arguments
// to ExecWithSyncFilter.
const SyncFilterCommand = "exec-with-sync-filter"

// RootUser is the common name of a client certificate that stays authorized when auth is enabled.
const RootUser = "root"

// Config describes a testbed.
type Config struct {
	Server      Server
	MemberCount int
	// DataRoot is the parent of the temporary data directory.
	DataRoot string
	// LogDirectory, if set, retains the members' logs.
	LogDirectory string
	// MemberCPUs, if set, has the CPU lists of taskset that the members use in rotation, and ReplicaCPUs and ProxyCPUs those of the other processes.
	MemberCPUs, ReplicaCPUs, ProxyCPUs []string
	// UsePeerTLS encrypts the peer links, with self-signed certificates.
	UsePeerTLS bool
	MachineConfig
	// UseFaults prepares the members for SetFault.
	UseFaults bool
	// HasBaselineFsync adds the healthy fsync latency to every SetFault.
	HasBaselineFsync bool
	// Authority, if set, issues the certificates for mutual TLS on the client URLs.
	Authority *localca.Identity

	// configureMember, if set, may change the name and the addresses of each member.
	configureMember func(*localcluster.Member) error
}

// Testbed is a running cluster.
type Testbed struct {
	Cluster *localcluster.Cluster

	config           Config
	directories      []string
	runtimeDirectory string
	machines         *Machines
	syncDelays       []*syncDelayer // empty for steadykv
	builtIn          HTTPInjector

	mutex sync.Mutex
	// isKilled marks the members that are expected to be down.
	isKilled []bool
}

// Start starts a cluster and waits until it serves.
func Start(ctx context.Context, config Config) (*Testbed, error) {
	t := &Testbed{config: config}
	if err := t.start(ctx); err != nil {
		return nil, errors.Join(err, t.Close())
	}
	return t, nil
}

func (t *Testbed) createDirectory(parent string) (string, error) {
	directory, err := os.MkdirTemp(parent, "steadykv-bench-")
	if err == nil {
		t.directories = append(t.directories, directory)
	}
	return directory, err
}

func (t *Testbed) start(ctx context.Context) error {
	server := t.config.Server
	directory, err := t.createDirectory(t.config.DataRoot)
	if err != nil {
		return err
	}
	var clientTLS *tls.Config
	if t.config.Authority != nil {
		if clientTLS, err = t.config.Authority.IssueTLSConfig(RootUser); err != nil {
			return err
		}
	}
	t.Cluster, err = localcluster.New(localcluster.Config{
		Binary: server.Binary, MemberCount: t.config.MemberCount, Directory: directory, ClientTLS: clientTLS, UsePeerTLS: t.config.UsePeerTLS,
		Arguments: server.Arguments, Environment: append([]string{"NO_PROXY=*"}, server.Environment...),
	})
	if err != nil {
		return err
	}
	if t.machines, err = NewMachines(t.Cluster.Members, t.config.MachineConfig); err != nil {
		return err
	}
	if err := t.configureMembers(); err != nil {
		return err
	}
	t.builtIn = HTTPInjector{&http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS, DisableKeepAlives: true}}, t.Cluster.Endpoints(), t.config.HasBaselineFsync}
	t.isKilled = make([]bool, len(t.Cluster.Members))
	for _, member := range t.Cluster.Members {
		if err := member.Start(); err != nil {
			return err
		}
	}
	return t.WaitReady(ctx)
}

func (t *Testbed) configureMembers() error {
	// Restart markers and the sockets of the sync delay need a short tmpfs path.
	runtimeRoot := "/dev/shm"
	if _, err := os.Stat(runtimeRoot); err != nil {
		runtimeRoot = os.TempDir()
	}
	var err error
	t.runtimeDirectory, err = t.createDirectory(runtimeRoot)
	if err != nil {
		return err
	}
	if t.config.LogDirectory != "" {
		if err := os.MkdirAll(t.config.LogDirectory, 0o755); err != nil {
			return err
		}
	}
	for _, member := range t.Cluster.Members {
		member.InitialCluster = localcluster.FormatInitialCluster(t.Cluster.Members)
		if err := t.configureProcess(member, t.config.MemberCPUs); err != nil {
			return err
		}
	}
	return nil
}

// BuildAffinityPrefix returns the start of a command line that pins the process with index to one of cpuLists, in rotation. It is nil without any.
func BuildAffinityPrefix(cpuLists []string, index int) []string {
	if len(cpuLists) == 0 {
		return nil
	}
	return []string{"taskset", "--cpu-list", cpuLists[index%len(cpuLists)]}
}

// configureProcess prepares a member or a replica, which uses the element of cpuLists at its index.
func (t *Testbed) configureProcess(member *localcluster.Member, cpuLists []string) error {
	server := t.config.Server
	member.CommandPrefix = append(member.CommandPrefix, BuildAffinityPrefix(cpuLists, member.Index)...)
	if t.config.configureMember != nil {
		if err := t.config.configureMember(member); err != nil {
			return err
		}
	}
	if t.config.LogDirectory != "" {
		member.LogPath = filepath.Join(t.config.LogDirectory, server.Label+"-"+member.Name+".log")
	}
	if t.config.Authority != nil {
		if err := requireMutualTLS(member, t.config.Authority); err != nil {
			return err
		}
	}
	if t.config.UsePeerTLS {
		member.Arguments = append(member.Arguments, "--peer-auto-tls")
	}
	if server.IsSteadykv {
		member.Arguments = append(member.Arguments, "--marker-dir="+t.runtimeDirectory, fmt.Sprintf("--unsafe-fault-injection=%t", t.config.UseFaults))
	} else if t.config.UseFaults {
		delayer, err := startSyncDelayer(filepath.Join(t.runtimeDirectory, member.Name))
		if err != nil {
			return err
		}
		t.syncDelays = append(t.syncDelays, delayer)
		member.CommandPrefix = append(member.CommandPrefix, delayer.commandPrefix...)
	}
	return nil
}

// requireMutualTLS writes the member's certificates beside its data directory.
func requireMutualTLS(member *localcluster.Member, authority *localca.Identity) error {
	clientURL, err := url.Parse(member.ClientURL)
	if err != nil {
		return err
	}
	identity, err := authority.Issue(member.Name, clientURL.Hostname())
	if err != nil {
		return err
	}
	authorityPath, certificatePath, keyPath := member.DataDirectory+"-ca.crt", member.DataDirectory+".crt", member.DataDirectory+".key"
	member.ClientURL = "https://" + clientURL.Host
	member.Arguments = append(member.Arguments, "--client-cert-auth", "--trusted-ca-file="+authorityPath, "--cert-file="+certificatePath, "--key-file="+keyPath)
	member.JoinArguments = []string{"--cacert=" + authorityPath, "--cert=" + certificatePath, "--key=" + keyPath}
	return errors.Join(localca.WritePEM(authorityPath, "CERTIFICATE", authority.Parsed.Raw), identity.WriteFiles(certificatePath, keyPath))
}

// WaitReady waits until every member serves.
func (t *Testbed) WaitReady(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, readyTimeout)
	defer cancel()
	return t.Cluster.WaitReady(ctx)
}

// Close kills the members and deletes their data.
func (t *Testbed) Close() error {
	if t.Cluster != nil {
		t.Cluster.Close()
	}
	for _, delayer := range t.syncDelays {
		delayer.close()
	}
	var err error
	if t.machines != nil {
		err = t.machines.Close()
	}
	for _, directory := range t.directories {
		err = errors.Join(err, os.RemoveAll(directory))
	}
	return err
}

// GetMonitoringURLs returns Machines.GetMonitoringURL of each member.
func (t *Testbed) GetMonitoringURLs() (urls []string) {
	for _, member := range t.Cluster.Members {
		urls = append(urls, t.machines.GetMonitoringURL(member))
	}
	return urls
}

// GetMechanism implements Injector.
func (t *Testbed) GetMechanism(fault Fault) (string, error) {
	switch mechanism, err := t.machines.GetMechanism(t.Cluster.Members[0], fault); {
	case mechanism != "" || err != nil:
		return mechanism, err
	case t.config.Server.IsSteadykv:
		return t.builtIn.GetMechanism(fault)
	case fault.hasLinkFault():
		return "", errNeedsNamespaces
	}
	return "seccomp", nil
}

// SetFault implements Injector. For a killed member it sets only what lies
// outside the process.
func (t *Testbed) SetFault(ctx context.Context, memberIndex int, fault Fault, memberIDs []uint64) error {
	if _, err := t.GetMechanism(fault); err != nil {
		return err
	}
	member := t.Cluster.Members[memberIndex]
	return t.machines.SetFault(member, fault, memberIDs, func(internal Fault) error {
		if !t.config.Server.IsSteadykv {
			t.syncDelays[memberIndex].setFault(internal.withBaseline(t.config.HasBaselineFsync).Disk)
		} else if member.IsRunning() {
			return t.builtIn.SetFault(ctx, memberIndex, internal, memberIDs)
		}
		return nil
	})
}

// Kill sends SIGKILL to a member and waits for its exit.
func (t *Testbed) Kill(memberIndex int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isKilled[memberIndex] = true
	t.Cluster.Members[memberIndex].Kill()
}

// Terminate sends SIGTERM to a member and waits for its exit.
func (t *Testbed) Terminate(memberIndex int) error {
	t.mutex.Lock()
	t.isKilled[memberIndex] = true
	t.mutex.Unlock()
	return t.Cluster.Members[memberIndex].Terminate(terminateTimeout)
}

// StartKilled starts every member that Kill or Terminate has stopped.
func (t *Testbed) StartKilled() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, member := range t.Cluster.Members {
		if t.isKilled[i] {
			if err := member.Start(); err != nil {
				return err
			}
			t.isKilled[i] = false
		}
	}
	return nil
}

// CheckProcesses returns an error if a member has exited by itself.
func (t *Testbed) CheckProcesses() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for i, member := range t.Cluster.Members {
		if !t.isKilled[i] && !member.IsRunning() {
			return fmt.Errorf("%s exited (%s); end of its log:\n%s", member.Name, fmt.Sprint(member.Wait()), member.ReadLogTail(crashLogTailBytes))
		}
	}
	return nil
}

// TakeRelayLag returns the p99 of what the relays have added beyond the requested delays since the last call.
func (t *Testbed) TakeRelayLag() latency.Milliseconds {
	if !t.config.UseNamespaces {
		return 0
	}
	return latency.Summarize(t.machines.network.relayLag.Swap(new(latency.Histogram))).P99
}

// LinkTraffic counts the bytes on a member's peer link, including packet headers.
type LinkTraffic struct {
	SentBytes, ReceivedBytes int64
}

// GetPeerTraffic returns the counters of each member. They are 0 without network
// namespaces.
func (t *Testbed) GetPeerTraffic() []LinkTraffic {
	traffic := make([]LinkTraffic, len(t.Cluster.Members))
	if t.config.UseNamespaces {
		readPeerTraffic(traffic)
	}
	return traffic
}
