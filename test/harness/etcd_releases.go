package harness

import (
	"net/http"
	"os/exec"
	"path/filepath"
	"testing"
)

// EtcdRelease selects a version of etcd's server and Go client.
//
// Etcd37 is the version in go.mod, and Etcd34 is installed. Each other one has a
// file etcd/RELEASE.mod. After changing a version there, run its builds once with
// `go build -mod=mod -modfile=FILE`, which updates the checksums.
type EtcdRelease string

// Etcd357 is the last 3.5 client that resumes a watch at a progress revision instead of after it.
const (
	Etcd34  EtcdRelease = "3.4"
	Etcd357 EtcdRelease = "3.5.7"
	Etcd35  EtcdRelease = "3.5"
	Etcd36  EtcdRelease = "3.6"
	Etcd37  EtcdRelease = "3.7"
)

// FindEtcd34Program returns the path of name, which is "etcd" or "etcdctl", in release 3.4.
func FindEtcd34Program(t testing.TB, name string) string {
	t.Helper()
	return FindProgram(t, name+"-3.4", ".ci/run unpacks it from Debian's package")
}

// BuildWithEtcd returns the path of mainPackage, built as name with the modules of release.
func BuildWithEtcd(t testing.TB, release EtcdRelease, mainPackage, name string) string {
	t.Helper()
	return requireBinary(t, func() (string, error) {
		if release == Etcd37 {
			return buildBinary("test", mainPackage, name)
		}
		return buildBinary("test", mainPackage, name+"-"+string(release), "-modfile=harness/etcd/"+string(release)+".mod")
	})
}

// StartEtcd starts one etcd server of release. It does not sync its files.
func StartEtcd(t testing.TB, release EtcdRelease, arguments ...string) *Cluster {
	t.Helper()
	return newEtcd(t, release, arguments).startEtcd()
}

// RestoreEtcd is StartEtcd on a directory that release's etcdutl has restored from the backup at path with restoreFlags.
func RestoreEtcd(t testing.TB, release EtcdRelease, path string, restoreFlags ...string) *Cluster {
	t.Helper()
	cluster := newEtcd(t, release, []string{"--bcrypt-cost=4"})
	member := cluster.Members[0]
	RunEtcdutl(t, release, append([]string{"snapshot", "restore", path, "--data-dir", member.DataDirectory, "--name", member.Name,
		"--initial-cluster", member.InitialCluster, "--initial-advertise-peer-urls", member.PeerURL}, restoreFlags...)...)
	return cluster.startEtcd()
}

// RunEtcdutl returns the output of release's etcdutl, which exists from release 3.5 on.
func RunEtcdutl(t testing.TB, release EtcdRelease, arguments ...string) string {
	t.Helper()
	return RunCommand(t, exec.Command(BuildWithEtcd(t, release, "go.etcd.io/etcd/etcdutl/v3", "etcdutl"), arguments...))
}

func newEtcd(t testing.TB, release EtcdRelease, arguments []string) *Cluster {
	t.Helper()
	var binary string
	if release == Etcd34 {
		binary = FindEtcd34Program(t, "etcd")
	} else {
		binary = BuildWithEtcd(t, release, "go.etcd.io/etcd/server/v3", "etcd")
	}
	return NewCluster(t, Options{
		UseEtcd: true, Arguments: append([]string{"--unsafe-no-fsync"}, arguments...),
		ConfigureMember: func(member *Member) { member.Binary = binary },
	})
}

func (c *Cluster) startEtcd() *Cluster {
	c.t.Helper()
	RequireNoError(c.t, c.Members[0].Start())
	// Release 3.4 has no /readyz, and Status can need a login.
	WaitUntil(c.t, "etcd is healthy", func() bool {
		_, err := c.Members[0].Request(NewContext(c.t), http.MethodGet, "/health", nil)
		return err == nil
	})
	return c
}

// ImportSnapshot starts one steadykv member from a snapshot of c, with the same revisions.
func (c *Cluster) ImportSnapshot(etcdctlFlags ...string) *Cluster {
	c.t.Helper()
	path, imported := filepath.Join(c.t.TempDir(), "snapshot.db"), NewCluster(c.t, Options{})
	member := imported.Members[0]
	RunCommand(c.t, c.NewEtcdctl(append(etcdctlFlags, "snapshot", "save", path)...))
	RunCommand(c.t, exec.Command(member.Binary, "snapshot", "restore", path, "--data-dir", member.DataDirectory, "--bump-revision", "0"))
	imported.StartMembers(member)
	return imported
}

// IsEtcd reports whether the members are etcd servers.
func (c *Cluster) IsEtcd() bool { return c.isEtcd }
