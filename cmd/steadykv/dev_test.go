package main

import (
	"bufio"
	"context"
	"io"
	"net/http"
	"os"
	"regexp"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
)

// memberVariable makes the test binary act as steadykv, which dev starts by its own path.
const memberVariable = "STEADYKV_TEST_RUN_MAIN"

func TestMain(m *testing.M) {
	if os.Getenv(memberVariable) != "" {
		main()
		return
	}
	m.Run()
}

func TestDevRunsItsSuggestedCommandsAndCleansUp(t *testing.T) {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	t.Setenv(memberVariable, "1")
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	go func() { writer.CloseWithError(runDevCluster(ctx, writer, 3, 2, nil)) }()

	pattern := regexp.MustCompile(`curl (\S+) -d '(.*)'`)
	var endpoint, lastResponse string
	var proxyResponse []byte
	replicaCount := 0
	lines := bufio.NewScanner(reader)
	for lines.Scan() {
		if match := pattern.FindStringSubmatch(lines.Text()); match != nil {
			response, err := localcluster.SendRequest(ctx, http.DefaultClient, http.MethodPost, match[1], strings.NewReader(match[2]))
			if err != nil {
				t.Error(err)
			}
			endpoint, lastResponse = match[1], string(response)
		}
		if match := regexp.MustCompile(`=(\S+) etcdctl get hello`).FindStringSubmatch(lines.Text()); match != nil {
			proxyResponse, _ = localcluster.SendRequest(ctx, http.DefaultClient, http.MethodPost, match[1]+"/v3/kv/range", strings.NewReader(`{"key":"aGVsbG8="}`))
		}
		if match := regexp.MustCompile(`^ +replica\d +(\S+)`).FindStringSubmatch(lines.Text()); match != nil {
			if _, err := localcluster.SendRequest(ctx, http.DefaultClient, http.MethodGet, match[1]+"/readyz", nil); err == nil {
				replicaCount++
			}
		}
		if strings.Contains(lines.Text(), "--watch") {
			cancel()
		}
	}
	if lines.Err() != nil || !strings.Contains(lastResponse, `"value":"d29ybGQ="`) {
		t.Errorf("dev returned %v, and %s answered %s", lines.Err(), endpoint, lastResponse)
	}
	if !strings.Contains(string(proxyResponse), `"value":"d29ybGQ="`) {
		t.Errorf("the proxy answered %q", proxyResponse)
	}
	if replicaCount != 2 {
		t.Errorf("dev listed %d ready replicas, expected 2", replicaCount)
	}
	if remaining, _ := os.ReadDir(directory); len(remaining) > 0 {
		t.Errorf("dev left %v behind", remaining)
	}
}
