package main

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"steadykv.example/steadykv/internal/testing/testcert"
)

func TestPasswordReachesOnlyAVerifiedServer(t *testing.T) {
	var hasReceivedRequest atomic.Bool
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { hasReceivedRequest.Store(true) }))
	authority := testcert.NewAuthority(t)
	identity := authority.Issue(t, "member", "127.0.0.1")
	certificate, err := tls.LoadX509KeyPair(identity.CertFile, identity.KeyFile)
	if err != nil {
		t.Fatal(err)
	}
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	defer server.Close()
	for caFile, isTrusted := range map[string]bool{authority.CertFile: true, testcert.NewAuthority(t).CertFile: false, "": false} {
		// The command fails in every case, because the response is empty.
		output, _ := executeCommand(t, "member", "accept-unverified-disks", "--user=root:secret", "--command-timeout=1m",
			"--endpoints="+server.URL, "--cacert="+caFile)
		if isSent := hasReceivedRequest.Swap(false); isSent != isTrusted {
			t.Errorf("--cacert=%q: request sent is %t, expected %t; output: %s", caFile, isSent, isTrusted, output)
		}
	}
}

func TestCommandsReadEtcdctlVariables(t *testing.T) {
	var hasPassword atomic.Bool
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		name, password, _ := request.BasicAuth()
		hasPassword.Store(name == "root" && password == "secret")
	}))
	defer server.Close()
	t.Setenv("ETCDCTL_USER", "root")
	t.Setenv("ETCDCTL_PASSWORD", "secret")
	t.Setenv("ETCDCTL_INSECURE_SKIP_TLS_VERIFY", "true")
	output, _ := executeCommand(t, "member", "accept-unverified-disks", "--command-timeout=1m", "--endpoints="+server.URL)
	if !hasPassword.Load() {
		t.Errorf("the server did not receive ETCDCTL_PASSWORD; output: %s", output)
	}
}
