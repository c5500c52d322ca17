package statefulset

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/config"
)

const (
	serviceAccountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"
	scaleTimeout            = 3 * time.Second
	maxScaleBytes           = 64 << 10
)

// scaleReader reads one StatefulSet's scale subresource with the pod's service account.
type scaleReader struct {
	client *http.Client
	url    string
}

func newScaleReader(setName string) (*scaleReader, error) {
	namespace, namespaceErr := os.ReadFile(filepath.Join(serviceAccountDirectory, "namespace"))
	authorities, authorityErr := config.ReadAuthorities(filepath.Join(serviceAccountDirectory, "ca.crt"))
	if err := errors.Join(namespaceErr, authorityErr); err != nil {
		return nil, fmt.Errorf("this command runs only in a Kubernetes pod with a service account: %w", err)
	}
	host := net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"))
	return &scaleReader{
		client: &http.Client{Timeout: scaleTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}},
		url:    fmt.Sprintf("https://%s/apis/apps/v1/namespaces/%s/statefulsets/%s/scale", host, strings.TrimSpace(string(namespace)), setName),
	}, nil
}

func (r *scaleReader) readReplicaCount(ctx context.Context) (int, error) {
	// The kubelet rotates the token.
	token, err := os.ReadFile(filepath.Join(serviceAccountDirectory, "token"))
	if err != nil {
		return 0, err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, r.url, nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := r.client.Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxScaleBytes))
	if err != nil {
		return 0, err
	}
	if response.StatusCode != http.StatusOK {
		return 0, fmt.Errorf("GET %s: status %s: %s", r.url, response.Status, body)
	}
	var scale struct{ Spec struct{ Replicas int } }
	err = json.Unmarshal(body, &scale)
	return scale.Spec.Replicas, err
}
