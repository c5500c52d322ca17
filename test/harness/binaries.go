// Package harness starts clusters of real steadykv or etcd processes for tests.
//
// It builds the executables into bin/test of the repository. With
// STEADYKV_TEST_RACE=1, steadykv is built with the race detector and a reported
// race fails the test. STEADYKV_TEST_BINARY names a steadykv to use instead. Run
// the tests with -count=1, because the test cache does not notice changes to the
// server. With -artifacts, a failed test keeps the members' logs.
package harness

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
)

var (
	buildSteadykv = sync.OnceValues(func() (string, error) {
		if os.Getenv("STEADYKV_TEST_RACE") == "1" && os.Getenv("STEADYKV_TEST_BINARY") == "" {
			return buildBinary(".", "./cmd/steadykv", "race/steadykv", "-race")
		}
		return buildUninstrumented()
	})
	buildUninstrumented = sync.OnceValues(func() (string, error) {
		if path := os.Getenv("STEADYKV_TEST_BINARY"); path != "" {
			return filepath.Abs(path)
		}
		return buildBinary(".", "./cmd/steadykv", "steadykv")
	})
	buildBench   = sync.OnceValues(func() (string, error) { return buildBinary(".", "./cmd/steadykv-bench", "steadykv-bench") })
	buildEtcd    = sync.OnceValues(func() (string, error) { return buildBinary("test", "go.etcd.io/etcd/server/v3", "etcd") })
	buildEtcdctl = sync.OnceValues(func() (string, error) { return buildBinary("test", "go.etcd.io/etcd/etcdctl/v3", "etcdctl") })
)

// BuildSteadykv returns the path of steadykv, built from the working tree.
func BuildSteadykv(t testing.TB) string { return requireBinary(t, buildSteadykv) }

// BuildBench returns the path of steadykv-bench, built from the working tree.
func BuildBench(t testing.TB) string { return requireBinary(t, buildBench) }

// BuildEtcd returns the path of etcd, at the version in go.mod.
func BuildEtcd(t testing.TB) string { return requireBinary(t, buildEtcd) }

// BuildEtcdctl returns the path of etcdctl, at the version in go.mod.
func BuildEtcdctl(t testing.TB) string { return requireBinary(t, buildEtcdctl) }

func requireBinary(t testing.TB, build func() (string, error)) string {
	t.Helper()
	path, err := build()
	RequireNoError(t, err)
	return path
}

// buildBinary holds a file lock, because test packages run concurrently. The go
// command leaves an executable that is up to date untouched.
func buildBinary(moduleDirectory, mainPackage, name string, flags ...string) (string, error) {
	output, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}", "steadykv.example/steadykv").Output()
	if err != nil {
		return "", fmt.Errorf("locate module steadykv: %w", err)
	}
	root := strings.TrimSpace(string(output))
	path := filepath.Join(root, "bin", "test", name)
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return "", err
	}
	lock, err := os.Create(path + ".lock")
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return "", err
	}
	command := exec.Command("go", "build", "-buildvcs=false", "-tags=steadykv_poison", "-o", path)
	command.Args, command.Dir = append(append(command.Args, flags...), mainPackage), filepath.Join(root, moduleDirectory)
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("build %s: %w\n%s", mainPackage, err, output)
	}
	return path, nil
}
