package harness

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/internal/testing/bench/load"
	"steadykv.example/steadykv/internal/testing/bench/testbed"
	"steadykv.example/steadykv/internal/testing/testcert"
)

// Timeout bounds every wait of the harness. It is long, because tests share few CPUs.
const Timeout = time.Minute

const (
	statusTimeout = time.Second
	logTailBytes  = 6 << 10
)

var crashPattern = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )`)

// Member is one server process.
type Member = localcluster.Member

// Fault is the fault of a member. The zero value is healthy.
type Fault = testbed.Fault

// Options describes a cluster. The zero value is one steadykv member without TLS.
type Options struct {
	MemberCount int
	// UseEtcd starts etcd instead of steadykv.
	UseEtcd   bool
	Arguments []string
	// IsUninstrumented omits the race detector from members and proxies, for a load that it would make CPU-bound.
	IsUninstrumented bool
	// Authority, if set, enables mutual TLS for clients and peers. The harness's
	// clients present the common name "root".
	Authority *testcert.Certificate
	// ConfigureMember may change a member before its first start.
	ConfigureMember func(*Member)
	// UseNamespaces and UseBlockDevices are described in testbed.MachineConfig. They need
	// RunInPrivateNetwork and exclude Authority.
	UseNamespaces, UseBlockDevices bool
}

// Cluster is a set of processes that ends with the test. Its methods fail the
// test on an error, so only the test's goroutine may call them.
type Cluster struct {
	*localcluster.Cluster
	// ClientTLS is nil without Options.Authority.
	ClientTLS *tls.Config

	t                 testing.TB
	machines          *testbed.Machines
	isEtcd            bool
	buildServer       func() (string, error)
	authority         *testcert.Certificate
	clientCertificate *testcert.Certificate
	rebootCount       atomic.Int64
}

// StartCluster starts a cluster and waits until every member is ready.
func StartCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := NewCluster(t, options)
	c.StartMembers(c.Members...)
	return c
}

// NewCluster configures a cluster without starting it. When the test ends, a
// panic or data race in a member's log fails it, and a failed test prints the logs.
func NewCluster(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := &Cluster{t: t, authority: options.Authority, isEtcd: options.UseEtcd, buildServer: buildSteadykv}
	if options.IsUninstrumented {
		c.buildServer = buildUninstrumented
	}
	config := localcluster.Config{MemberCount: max(options.MemberCount, 1), Directory: t.TempDir()}
	if options.UseEtcd {
		config.Binary = BuildEtcd(t)
	} else {
		config.Binary = requireBinary(t, c.buildServer)
	}
	if authority := options.Authority; authority != nil {
		c.clientCertificate = authority.Issue(t, "root")
		c.ClientTLS = authority.NewClientConfig(c.clientCertificate)
		config.ClientTLS, config.UsePeerTLS = c.ClientTLS, true
	}
	config.ConfigureMember = func(member *Member) {
		if !options.UseEtcd {
			member.Arguments = []string{"--unsafe-fault-injection", "--marker-dir=" + getMarkerDirectory(member)}
		}
		if options.Authority != nil {
			member.Arguments = append(member.Arguments, formatTLSFlags(options.Authority, options.Authority.Issue(t, member.Name, "127.0.0.1", "localhost"))...)
			member.JoinArguments = c.formatClientTLSFlags()
		}
		member.Arguments = append(member.Arguments, options.Arguments...)
		if options.ConfigureMember != nil {
			options.ConfigureMember(member)
		}
	}
	var err error
	c.Cluster, err = localcluster.New(config)
	RequireNoError(t, err)
	c.machines, err = testbed.NewMachines(c.Members, testbed.MachineConfig{UseNamespaces: options.UseNamespaces, UseBlockDevices: options.UseBlockDevices})
	t.Cleanup(func() {
		c.Close()
		c.reportLogs()
		RequireNoError(t, c.machines.Close())
	})
	RequireNoError(t, err)
	return c
}

func formatTLSFlags(authority, identity *testcert.Certificate) []string {
	var flags []string
	for _, prefix := range []string{"--", "--peer-"} {
		flags = append(flags, prefix+"cert-file="+identity.CertFile, prefix+"key-file="+identity.KeyFile,
			prefix+"trusted-ca-file="+authority.CertFile, prefix+"client-cert-auth")
	}
	return flags
}

func (c *Cluster) formatClientTLSFlags() []string {
	return []string{"--cacert=" + c.authority.CertFile, "--cert=" + c.clientCertificate.CertFile, "--key=" + c.clientCertificate.KeyFile}
}

func getMarkerDirectory(member *Member) string {
	return filepath.Join(filepath.Dir(member.LogPath), member.Name+".markers")
}

func (c *Cluster) reportLogs() {
	for _, member := range slices.Concat(c.Members, c.Replicas, c.Proxies) {
		log, _ := os.ReadFile(member.LogPath) // A member that never started has no log.
		if match := crashPattern.FindIndex(log); match != nil {
			c.t.Errorf("%s crashed or raced:\n%s", member.Name, log[match[0]:min(match[0]+logTailBytes, len(log))])
		}
	}
	if c.t.Failed() {
		for _, member := range slices.Concat(c.Members, c.Replicas, c.Proxies) {
			c.t.Logf("end of the log of %s (%s):\n%s", member.Name, member.ClientURL, member.ReadLogTail(logTailBytes))
			log, _ := os.ReadFile(member.LogPath)
			c.SaveArtifact(member.Name+".log", log)
		}
	}
}

// SaveArtifact writes a file that `go test -artifacts` keeps.
func (c *Cluster) SaveArtifact(name string, content []byte) {
	if err := os.WriteFile(filepath.Join(c.t.ArtifactDir(), name), content, 0o600); err != nil {
		c.t.Log(err)
	}
}

// StartMembers starts stopped members and waits until they are ready.
func (c *Cluster) StartMembers(members ...*Member) {
	c.t.Helper()
	for _, member := range members {
		RequireNoError(c.t, member.Start())
	}
	c.WaitForMembers(members...)
}

// WaitForMembers waits until the members pass /readyz.
func (c *Cluster) WaitForMembers(members ...*Member) {
	c.t.Helper()
	for _, member := range members {
		RequireNoError(c.t, member.WaitReady(NewContext(c.t)))
	}
}

// DeleteMarkers removes the restart markers of a stopped member, as a reboot does.
func (c *Cluster) DeleteMarkers(member *Member) {
	c.t.Helper()
	c.rebootCount.Add(1)
	RequireNoError(c.t, os.RemoveAll(getMarkerDirectory(member)))
}

// CountReboots returns the number of calls of DeleteMarkers.
func (c *Cluster) CountReboots() int64 { return c.rebootCount.Load() }

// ListOthers returns all members except the given ones.
func (c *Cluster) ListOthers(excluded ...*Member) []*Member {
	return slices.DeleteFunc(slices.Clone(c.Members), func(member *Member) bool { return slices.Contains(excluded, member) })
}

// NewClient returns a stock client for the given members, or for all of them.
func (c *Cluster) NewClient(members ...*Member) *clientv3.Client {
	c.t.Helper()
	if len(members) == 0 {
		members = c.Members
	}
	var endpoints []string
	for _, member := range members {
		endpoints = append(endpoints, member.ClientURL)
	}
	client, err := load.NewClient(endpoints, c.ClientTLS)
	RequireNoError(c.t, err)
	c.t.Cleanup(func() { client.Close() })
	return client
}

// GetStatus asks one member for its Status. It does not fail the test.
func (c *Cluster) GetStatus(member *Member) (*pb.StatusResponse, error) {
	client, err := load.NewClient([]string{member.ClientURL}, c.ClientTLS)
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), statusTimeout)
	defer cancel()
	return pb.NewMaintenanceClient(client.ActiveConnection()).Status(ctx, &pb.StatusRequest{}, grpc.WaitForReady(false))
}

// GetMemberID waits until the member reports its ID.
func (c *Cluster) GetMemberID(member *Member) (id uint64) {
	c.t.Helper()
	WaitUntil(c.t, member.Name+" reports its ID", func() bool {
		status, _ := c.GetStatus(member)
		id = status.GetHeader().GetMemberId()
		return id != 0
	})
	return id
}

// WaitForLeader waits until the given members, or all running ones, agree that
// one of them is the leader. Leave out members that are paused or cut off.
func (c *Cluster) WaitForLeader(members ...*Member) (leader *Member) {
	c.t.Helper()
	if len(members) == 0 {
		members = slices.DeleteFunc(slices.Clone(c.Members), func(member *Member) bool { return !member.IsRunning() })
	}
	WaitUntil(c.t, "the members agree on a leader", func() bool {
		leader = nil
		leaderIDs := map[uint64]bool{}
		for _, member := range members {
			status, _ := c.GetStatus(member)
			leaderIDs[status.GetLeader()] = true
			if status.GetLeader() != 0 && status.GetLeader() == status.GetHeader().GetMemberId() {
				leader = member
			}
		}
		return leader != nil && len(leaderIDs) == 1
	})
	return leader
}

// MoveLeader waits until successor leads. A transfer can fail or meet another leader on a starved machine, and is then repeated.
func (c *Cluster) MoveLeader(successor *Member) {
	c.t.Helper()
	id := c.GetMemberID(successor)
	WaitUntil(c.t, successor.Name+" leads", func() bool {
		_, _ = c.NewClient(c.WaitForLeader()).MoveLeader(NewContext(c.t), id)
		status, _ := c.GetStatus(successor)
		return status.GetLeader() == id
	})
}

// SetFault replaces the fault of a running member or replica. It skips the test if the machine
// cannot limit a process. etcd takes only the faults that are injected from outside.
func (c *Cluster) SetFault(member *Member, fault Fault) {
	c.t.Helper()
	if _, err := c.machines.GetMechanism(member, Fault{Process: fault.Process}); errors.Is(err, errors.ErrUnsupported) {
		c.t.Skip(err)
	}
	RequireNoError(c.t, c.machines.SetFault(member, fault, nil, func(internal Fault) error {
		if c.isEtcd && reflect.ValueOf(internal).IsZero() {
			return nil
		}
		injector := testbed.HTTPInjector{Client: load.NewHTTPClient(c.ClientTLS), Endpoints: []string{member.ClientURL}}
		return injector.SetFault(c.t.Context(), 0, internal, nil)
	}))
}

// GetHTTP returns the body of a successful GET of path on a member's client port.
func (c *Cluster) GetHTTP(member *Member, path string) []byte {
	c.t.Helper()
	body, err := member.Request(NewContext(c.t), http.MethodGet, path, nil)
	RequireNoError(c.t, err)
	return body
}

// NewEtcdctl returns an etcdctl command for all endpoints that is killed after Timeout.
func (c *Cluster) NewEtcdctl(arguments ...string) *exec.Cmd {
	c.t.Helper()
	flags := []string{"--command-timeout=" + Timeout.String()}
	if !slices.ContainsFunc(arguments, func(argument string) bool { return strings.HasPrefix(argument, "--endpoints") }) {
		flags = append(flags, "--endpoints="+strings.Join(c.Endpoints(), ","))
	}
	if c.ClientTLS != nil {
		flags = append(flags, c.formatClientTLSFlags()...)
	}
	binary := BuildEtcdctl(c.t)
	return exec.CommandContext(NewContext(c.t), binary, append(flags, arguments...)...)
}

// RunCommand requires that command succeeds and returns its standard output.
func RunCommand(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	var standardError bytes.Buffer
	command.Stderr = &standardError
	output, err := command.Output()
	if err != nil {
		t.Fatalf("%s: %v\n%s%s", command, err, output, &standardError)
	}
	return string(output)
}

// NewContext returns a context that ends after Timeout or with the test.
func NewContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	t.Cleanup(cancel)
	return ctx
}

// WaitUntil polls condition, and fails the test if it does not hold within Timeout.
func WaitUntil(t testing.TB, description string, condition func() bool) {
	t.Helper()
	RequireNoError(t, wait.Until(t.Context(), Timeout, description, condition))
}

// RequireNoError ends the test if err is not nil.
func RequireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
