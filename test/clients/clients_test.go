// Package clients tests steadykv with Python clients and with old releases of the Go client.
package clients

import (
	"flag"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"testing"

	"steadykv/test/harness"
)

var useEtcd = flag.Bool("etcd", false, "run the clients against etcd, to check the scripts")

// findPython returns an interpreter that can import module. Debian's packages
// need Debian's interpreter, which another one can hide on PATH.
func findPython(t *testing.T, module string) string {
	for _, interpreter := range []string{"python3", "/usr/bin/python3"} {
		if exec.CommandContext(harness.NewContext(t), interpreter, "-c", "import "+module).Run() == nil {
			return interpreter
		}
	}
	harness.SkipOutsideCI(t, fmt.Sprintf("python3 cannot import %s; install Debian's python3-%[1]s", module))
	return ""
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
