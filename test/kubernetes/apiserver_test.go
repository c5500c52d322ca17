package kubernetes

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

const (
	installationHint = "install kubernetes-server and kubernetes-client from conda-forge, as .ci/run does"
	logTailBytes     = 8 << 10
)

// apiServer is a kube-apiserver process.
type apiServer struct {
	t          *testing.T
	url, token string
	directory  string
	authority  *testcert.Certificate
	client     *http.Client
}

func reserveLoopbackPort(t *testing.T) int {
	port, reservation, err := localcluster.ReservePort()
	harness.RequireNoError(t, err)
	t.Cleanup(func() { reservation.Close() })
	return port
}

// startComponent runs a program until the test ends. The context ends when the program exits.
func startComponent(t *testing.T, name string, arguments ...string) context.Context {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log"))
	harness.RequireNoError(t, err)
	defer logFile.Close()
	command := exec.CommandContext(t.Context(), harness.FindProgram(t, name, installationHint), arguments...)
	command.Stdout, command.Stderr = logFile, logFile
	harness.RequireNoError(t, command.Start())
	running, reportExit := context.WithCancelCause(context.Background())
	go func() { reportExit(errors.Join(errors.New(name+" exited"), command.Wait())) }()
	t.Cleanup(func() {
		<-running.Done() // The end of the test's context has killed it.
		if log, _ := os.ReadFile(logFile.Name()); t.Failed() {
			t.Logf("end of the log of %s:\n%s", name, log[max(0, len(log)-logTailBytes):])
		}
	})
	return running
}

// startAPIServer starts an API server on the given etcd endpoints and waits until it is ready.
func startAPIServer(t *testing.T, authority *testcert.Certificate, endpoints []string) *apiServer {
	return startAPIServerAt(t, "127.0.0.1", authority, endpoints)
}

// startAPIServerAt is startAPIServer on a local IPv4 address, with further arguments.
func startAPIServerAt(t *testing.T, address string, authority *testcert.Certificate, endpoints []string, arguments ...string) *apiServer {
	port, identity := reserveLoopbackPort(t), authority.Issue(t, "kube-apiserver", "127.0.0.1", address)
	s := &apiServer{
		t: t, url: fmt.Sprintf("https://%s:%d", address, port), token: rand.Text(), directory: t.TempDir(), authority: authority,
		client: &http.Client{Transport: &http.Transport{TLSClientConfig: authority.NewClientConfig(nil), ForceAttemptHTTP2: true}},
	}
	tokenPath := filepath.Join(s.directory, "tokens.csv")
	harness.RequireNoError(t, os.WriteFile(tokenPath, []byte(s.token+",admin,admin,system:masters\n"), 0o600))
	running := startComponent(t, "kube-apiserver", append(arguments,
		"--etcd-servers="+strings.Join(endpoints, ","),
		"--etcd-cafile="+authority.CertFile, "--etcd-certfile="+identity.CertFile, "--etcd-keyfile="+identity.KeyFile,
		"--etcd-compaction-interval=5s",
		"--watch-cache-sizes=secrets#0", // Lists and watches of Secrets go to the store.
		"--bind-address="+address, "--advertise-address="+address, fmt.Sprint("--secure-port=", port), "--endpoint-reconciler-type=none",
		"--tls-cert-file="+identity.CertFile, "--tls-private-key-file="+identity.KeyFile,
		"--token-auth-file="+tokenPath, "--authorization-mode=RBAC", "--service-cluster-ip-range=10.96.0.0/24",
		"--service-account-issuer="+s.url, "--service-account-key-file="+identity.CertFile, "--service-account-signing-key-file="+identity.KeyFile)...)
	harness.WaitUntil(t, "kube-apiserver is ready", func() bool {
		harness.RequireNoError(t, context.Cause(running))
		_, err := s.request(t.Context(), http.MethodGet, "/readyz", nil)
		return err == nil
	})
	return s
}

// open sends one request, without retries. A status other than 2xx is an error.
func (s *apiServer) open(ctx context.Context, method, path string, body []byte) (io.ReadCloser, error) {
	request, err := http.NewRequestWithContext(ctx, method, s.url+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header = http.Header{"Authorization": {"Bearer " + s.token}, "Content-Type": {"application/json"}}
	response, err := s.client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode/100 != 2 {
		defer response.Body.Close()
		content, _ := io.ReadAll(response.Body)
		return nil, fmt.Errorf("%s %s: status %s: %s", method, path, response.Status, content)
	}
	return response.Body, nil
}

func (s *apiServer) request(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, harness.Timeout)
	defer cancel()
	response, err := s.open(ctx, method, path, body)
	if err != nil {
		return nil, err
	}
	defer response.Close()
	return io.ReadAll(response)
}

// requireKubectlOutput runs kubectl, without the user's configuration, and requires expected in its output.
func (s *apiServer) requireKubectlOutput(expected, input string, arguments ...string) {
	s.t.Helper()
	flags := []string{
		"--kubeconfig=" + os.DevNull, "--cache-dir=" + s.directory,
		"--server=" + s.url, "--certificate-authority=" + s.authority.CertFile, "--token=" + s.token,
	}
	command := exec.CommandContext(harness.NewContext(s.t), harness.FindProgram(s.t, "kubectl", installationHint), append(flags, arguments...)...)
	command.Stdin = strings.NewReader(input)
	if output := harness.RunCommand(s.t, command); !strings.Contains(output, expected) {
		s.t.Fatalf("kubectl %q printed %q, expected %q", arguments, output, expected)
	}
}
