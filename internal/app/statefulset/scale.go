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
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/config"
)

const (
	serviceAccountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"
	scaleTimeout            = 3 * time.Second
	maxResponseBytes        = 1 << 20
)

// scaleReader reads one StatefulSet's scale subresource and claims with the pod's service account.
type scaleReader struct {
	client              *http.Client
	scaleURL, claimsURL string
	tokenPath           string
}

func newScaleReader(setName, accountDirectory string) (*scaleReader, error) {
	namespace, namespaceErr := os.ReadFile(filepath.Join(accountDirectory, "namespace"))
	authorities, authorityErr := config.ReadAuthorities(filepath.Join(accountDirectory, "ca.crt"))
	if err := errors.Join(namespaceErr, authorityErr); err != nil {
		return nil, fmt.Errorf("this command runs only in a Kubernetes pod with a service account: %w", err)
	}
	host := net.JoinHostPort(os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"))
	namespacePath := "namespaces/" + strings.TrimSpace(string(namespace))
	return &scaleReader{
		client:    &http.Client{Timeout: scaleTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}},
		scaleURL:  fmt.Sprintf("https://%s/apis/apps/v1/%s/statefulsets/%s/scale", host, namespacePath, setName),
		claimsURL: fmt.Sprintf("https://%s/api/v1/%s/persistentvolumeclaims", host, namespacePath),
		tokenPath: filepath.Join(accountDirectory, "token"),
	}, nil
}

type scale struct {
	Spec   struct{ Replicas int }
	Status struct{ Selector string }
}

type claim struct {
	Metadata struct {
		Name              string
		CreationTimestamp time.Time
	}
}

func (r *scaleReader) readReplicaCount(ctx context.Context) (int, error) {
	var current scale
	err := r.getJSON(ctx, r.scaleURL, &current)
	return current.Spec.Replicas, err
}

// listClaims returns the PersistentVolumeClaims of the StatefulSet, which have the labels of its selector.
func (r *scaleReader) listClaims(ctx context.Context) ([]claim, error) {
	var current scale
	if err := r.getJSON(ctx, r.scaleURL, &current); err != nil {
		return nil, err
	}
	var list struct{ Items []claim }
	err := r.getJSON(ctx, r.claimsURL+"?labelSelector="+url.QueryEscape(current.Status.Selector), &list)
	return list.Items, err
}

func (r *scaleReader) getJSON(ctx context.Context, address string, result any) error {
	// The kubelet rotates the token.
	token, err := os.ReadFile(r.tokenPath)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: status %s: %s", address, response.Status, body)
	}
	return json.Unmarshal(body, result)
}
