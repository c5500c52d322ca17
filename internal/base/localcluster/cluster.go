// Package localcluster runs the members of a cluster as child processes on one
// machine. It works with any server that accepts etcd's flags.
//
// Cluster methods must not be called concurrently with NewMember. The methods
// of a Member are safe for concurrent use.
package localcluster

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
)

// Config describes a cluster.
type Config struct {
	// Binary is the path of the server executable.
	Binary      string
	MemberCount int
	// Directory receives one data directory and one log file per member. The
	// caller removes it.
	Directory string
	// Arguments follow the flags that name the member and its addresses.
	Arguments []string
	// Environment holds KEY=VALUE pairs that extend the parent's environment.
	// The parent's ETCD_* variables are not inherited.
	Environment []string
	// ClientTLS, if set, selects https client URLs and is used by HTTP requests
	// to the members. The certificate flags belong in Arguments.
	ClientTLS *tls.Config
	// UsePeerTLS selects https peer URLs.
	UsePeerTLS bool
	// ConfigureMember, if set, may change the exported fields of each member
	// before its first start, for example to move it to a network namespace.
	ConfigureMember func(*Member)
}

// Cluster is a set of member processes.
type Cluster struct {
	// Members includes stopped members, so that Members[i].Index is always i.
	Members []*Member
	// Proxies has the results of NewProxy, and Replicas those of NewReplica.
	Proxies, Replicas []*Member

	config           Config
	token            string
	httpClient       *http.Client
	portReservations []net.Listener
}

// Start creates a cluster and starts its members. It does not wait for them to
// serve; see WaitReady.
func Start(config Config) (*Cluster, error) {
	cluster, err := New(config)
	if err != nil {
		return nil, err
	}
	for _, member := range cluster.Members {
		if err := member.Start(); err != nil {
			cluster.Close()
			return nil, err
		}
	}
	return cluster, nil
}

// New assigns names, directories and ports to the members of a new cluster
// without starting them.
func New(config Config) (*Cluster, error) {
	if config.MemberCount < 1 {
		return nil, fmt.Errorf("MemberCount=%d, expected at least 1", config.MemberCount)
	}
	if err := os.MkdirAll(config.Directory, 0o700); err != nil {
		return nil, err
	}
	cluster := &Cluster{
		config:     config,
		token:      rand.Text(),
		httpClient: &http.Client{Transport: &http.Transport{TLSClientConfig: config.ClientTLS, DisableKeepAlives: true}},
	}
	for range config.MemberCount {
		if _, err := cluster.NewMember(); err != nil {
			cluster.Close()
			return nil, err
		}
	}
	for _, member := range cluster.Members {
		member.InitialCluster = FormatInitialCluster(cluster.Members)
		member.InitialClusterState = "new"
	}
	return cluster, nil
}

// NewMember appends a stopped member that is configured to join the existing
// cluster. The caller announces its PeerURL with the MemberAdd call, then starts
// it. If members were removed, the caller also corrects InitialCluster.
func (c *Cluster) NewMember() (*Member, error) {
	member, err := c.createMember(fmt.Sprintf("member%d", len(c.Members)), len(c.Members))
	if err != nil {
		return nil, err
	}
	c.Members = append(c.Members, member)
	member.InitialCluster = FormatInitialCluster(c.Members)
	return member, nil
}

func (c *Cluster) createMember(name string, index int) (*Member, error) {
	clientURL, err := c.reserveURL(c.config.ClientTLS != nil)
	if err != nil {
		return nil, err
	}
	peerURL, err := c.reserveURL(c.config.UsePeerTLS)
	if err != nil {
		return nil, err
	}
	member := &Member{
		Index:               index,
		Name:                name,
		Binary:              c.config.Binary,
		DataDirectory:       filepath.Join(c.config.Directory, name),
		HostRecordDirectory: filepath.Join(c.config.Directory, name+".host"),
		LogPath:             filepath.Join(c.config.Directory, name+".log"),
		ClientURL:           clientURL,
		PeerURL:             peerURL,
		InitialClusterState: "existing",
		InitialClusterToken: c.token,
		Arguments:           append([]string(nil), c.config.Arguments...),
		Environment:         append([]string(nil), c.config.Environment...),
		httpClient:          c.httpClient,
	}
	if c.config.ConfigureMember != nil {
		c.config.ConfigureMember(member)
	}
	return member, nil
}

// NewProxy appends a stopped `steadykv proxy` for endpoints to Proxies. Its ClientURL does not use TLS.
func (c *Cluster) NewProxy(endpoints []string, arguments ...string) (*Member, error) {
	clientURL, err := c.reserveURL(false)
	if err != nil {
		return nil, err
	}
	name := fmt.Sprintf("proxy%d", len(c.Proxies))
	proxy := &Member{
		Index: len(c.Proxies), Name: name, Binary: c.config.Binary, LogPath: filepath.Join(c.config.Directory, name+".log"), ClientURL: clientURL,
		Arguments:   append([]string{"--endpoints=" + strings.Join(endpoints, ",")}, arguments...),
		Environment: slices.Clone(c.config.Environment), httpClient: c.httpClient, isProxy: true,
	}
	c.Proxies = append(c.Proxies, proxy)
	return proxy, nil
}

func (c *Cluster) reserveURL(useTLS bool) (string, error) {
	port, reservation, err := ReservePort()
	if err != nil {
		return "", err
	}
	c.portReservations = append(c.portReservations, reservation)
	scheme := "http"
	if useTLS {
		scheme = "https"
	}
	return scheme + "://" + formatLoopbackAddress(port), nil
}

// FormatInitialCluster returns the --initial-cluster value for members.
func FormatInitialCluster(members []*Member) string {
	pairs := make([]string, len(members))
	for i, member := range members {
		pairs[i] = member.Name + "=" + member.PeerURL
	}
	return strings.Join(pairs, ",")
}

// Endpoints returns the client URLs of all members.
func (c *Cluster) Endpoints() []string {
	endpoints := make([]string, len(c.Members))
	for i, member := range c.Members {
		endpoints[i] = member.ClientURL
	}
	return endpoints
}

// WaitReady waits until every member is ready. It fails as soon as one exits.
func (c *Cluster) WaitReady(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, member := range c.Members {
		group.Go(func() error { return member.WaitReady(ctx) })
	}
	return group.Wait()
}

// Terminate stops all members concurrently with Member.Terminate.
func (c *Cluster) Terminate(timeout time.Duration) error {
	results := make(chan error)
	for _, member := range c.Members {
		go func() { results <- member.Terminate(timeout) }()
	}
	var err error
	for range c.Members {
		err = errors.Join(err, <-results)
	}
	return err
}

// Kill sends SIGKILL to all members before it waits for any of them, which
// approximates a simultaneous failure.
func (c *Cluster) Kill() {
	for _, member := range c.Members {
		_ = member.Signal(os.Kill) // A stopped member needs no signal.
	}
	for _, member := range c.Members {
		<-member.Exited()
	}
}

// Close kills all members, proxies and replicas, and releases their ports.
func (c *Cluster) Close() {
	c.Kill()
	for _, other := range slices.Concat(c.Proxies, c.Replicas) {
		other.Kill()
	}
	for _, reservation := range c.portReservations {
		reservation.Close()
	}
	c.portReservations = nil
}
