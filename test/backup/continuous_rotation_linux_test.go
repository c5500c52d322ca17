package backup_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

func TestWriterUsesRotatedS3CredentialsOrExits(t *testing.T) {
	t.Parallel()
	backups, source := startSeaweed(t).location, harness.StartCluster(t, harness.Options{})
	endpoint, err := url.Parse(strings.TrimPrefix(backups.environment[0], "AWS_ENDPOINT_URL="))
	harness.RequireNoError(t, err)
	var isRotated atomic.Bool
	proxy := httputil.NewSingleHostReverseProxy(endpoint)
	// The server accepts the key "key". Before the rotation, this proxy answers for the key "expiring" as an empty bucket that discards writes.
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		switch {
		case !strings.Contains(request.Header.Get("Authorization"), "Credential=expiring/"):
			proxy.ServeHTTP(response, request)
		case isRotated.Load():
			http.Error(response, "<Error><Code>ExpiredToken</Code></Error>", http.StatusBadRequest)
		case request.Method == http.MethodGet:
			fmt.Fprint(response, "<ListBucketResult></ListBucketResult>")
		}
	}))
	t.Cleanup(server.Close)
	path := filepath.Join(t.TempDir(), "credentials")
	writeKeyID := func(keyID string) {
		harness.RequireNoError(t, os.WriteFile(path, []byte("[default]\naws_secret_access_key = secret\naws_access_key_id = "+keyID), 0o600))
	}
	writeKeyID("expiring")
	expiring := &location{t: t, path: backups.path, environment: []string{"AWS_ENDPOINT_URL=" + server.URL, "AWS_REGION=us-east-1", "AWS_ACCESS_KEY_ID=expiring", "AWS_SECRET_ACCESS_KEY=secret"}}
	withFile, withVariables := expiring.startWriter(source, "--s3-credentials-file", path), expiring.startWriter(source)
	isRotated.Store(true)
	withFile.waitForOutput("ExpiredToken")
	writeKeyID("key")
	backups.waitForRevision(putKey(t, source.NewClient(), "key"))
	harness.WaitUntil(t, "the writer without a file exits", func() bool {
		select {
		case <-withVariables.exited:
			return !withVariables.command.ProcessState.Success()
		default:
			return false
		}
	})
}

func TestWriterUsesRotatedTLSFiles(t *testing.T) {
	t.Parallel()
	source, backups := harness.StartCluster(t, harness.Options{Authority: testcert.NewAuthority(t)}), newDirectoryLocation(t)
	member := source.Members[0]
	writer := backups.startWriter(source)
	revision := putKey(t, source.NewClient(), "key")
	backups.waitForRevision(revision)
	member.Kill()
	authority := testcert.NewAuthority(t)
	server, client := authority.Issue(t, member.Name, "127.0.0.1", "localhost"), authority.Issue(t, "root")
	replacements := map[string]string{"--cacert": authority.CertFile, "--cert": client.CertFile, "--key": client.KeyFile, "--cert-file": server.CertFile, "--key-file": server.KeyFile}
	for _, flag := range slices.Concat(member.Arguments, listClientFlags(source)) {
		if name, path, _ := strings.Cut(flag, "="); replacements[name] != "" {
			content, err := os.ReadFile(replacements[name])
			harness.RequireNoError(t, err)
			harness.RequireNoError(t, os.WriteFile(path, content, 0o600))
		}
	}
	harness.RequireNoError(t, member.Start())
	harness.WaitUntil(t, "a new client writes", func() bool { return source.NewEtcdctl("put", "key", "rotated").Run() == nil })
	backups.waitForRevision(revision + 1)
	if !writer.stop() {
		t.Errorf("the writer ended with %v, expected success", writer.command.ProcessState)
	}
}
