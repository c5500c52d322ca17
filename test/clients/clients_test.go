// Package clients tests steadykv with Python clients and with old releases of the Go client.
package clients

import (
	"flag"
	"net/url"
	"os"
	"os/exec"
	"testing"

	"steadykv.example/steadykv/internal/testing/bench/clients"
	"steadykv.example/steadykv/test/harness"
)

var useEtcd = flag.Bool("etcd", false, "run the clients against etcd, to check the scripts")

func findPython(t *testing.T, module string) string {
	interpreter, err := clients.FindPython(module, "package of it")
	if err != nil {
		harness.SkipOutsideCI(t, err.Error())
	}
	return interpreter
}

// runScript runs testdata/check_MODULE.py against a follower.
func runScript(t *testing.T, module string) {
	t.Parallel()
	interpreter := findPython(t, module)
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3, UseEtcd: *useEtcd})
	endpoint, err := url.Parse(cluster.ListOthers(cluster.WaitForLeader())[0].ClientURL)
	harness.RequireNoError(t, err)
	command := exec.CommandContext(harness.NewContext(t), interpreter, "testdata/check_"+module+".py", "--verbose")
	command.Env = append(os.Environ(), "STEADYKV_PORT="+endpoint.Port(), "no_proxy=127.0.0.1")
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	harness.RequireNoError(t, err)
}

func TestPythonGRPCClient(t *testing.T) { runScript(t, "etcd3") }

func TestPythonGatewayClient(t *testing.T) { runScript(t, "etcd3gw") }
