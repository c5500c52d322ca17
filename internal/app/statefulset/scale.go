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
	"strconv"
	"strings"
	"time"

	"steadykv.example/steadykv/internal/base/config"
)

const (
	serviceAccountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"
	scaleTimeout            = 3 * time.Second
	maxResponseBytes        = 1 << 20
	claimsPerPage           = 100
	claimPhasePending       = "Pending"
)

// errInaccessible follows an uninstallation, which deletes the StatefulSet, the service account and its role in any order.
var errInaccessible = errors.New("the resource or the permission does not exist")

// scaleReader reads one StatefulSet's scale subresource, claims and formation record with the pod's service account.
type scaleReader struct {
	client                           *http.Client
	setName, setURL, claimsURL       string
	recordURL, accountURL, tokenPath string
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
		client:     &http.Client{Timeout: scaleTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}}},
		setName:    setName,
		setURL:     fmt.Sprintf("https://%s/apis/apps/v1/%s/statefulsets/%s", host, namespacePath, setName),
		claimsURL:  fmt.Sprintf("https://%s/api/v1/%s/persistentvolumeclaims", host, namespacePath),
		recordURL:  fmt.Sprintf("https://%s/api/v1/%s/configmaps/%s", host, namespacePath, setName+formationRecordSuffix),
		accountURL: fmt.Sprintf("https://%s/api/v1/%s/serviceaccounts/%s", host, namespacePath, setName),
		tokenPath:  filepath.Join(accountDirectory, "token"),
	}, nil
}

type claim struct {
	Metadata struct{ Name string }
	Spec     struct {
		VolumeName                string
		DataSource, DataSourceRef *struct{}
	}
	Status  struct{ Phase string }
	ordinal int
}

// mayHaveData is true for a pending claim that names a volume or a snapshot, because it may be bound only when its pod starts.
func (c claim) mayHaveData() bool {
	return c.Status.Phase != claimPhasePending || c.Spec.VolumeName != "" || c.Spec.DataSource != nil || c.Spec.DataSourceRef != nil
}

func (r *scaleReader) readReplicaCount(ctx context.Context) (int, error) {
	var scale struct{ Spec struct{ Replicas int } }
	err := r.getJSON(ctx, r.setURL+"/scale", &scale)
	return scale.Spec.Replicas, err
}

// readRemainingCount is readReplicaCount, but 0 during a deletion in the foreground, which the scale does not show.
func (r *scaleReader) readRemainingCount(ctx context.Context) (int, error) {
	var set struct {
		Metadata struct{ DeletionTimestamp string }
		Spec     struct{ Replicas int }
	}
	if err := r.getJSON(ctx, r.setURL, &set); err != nil || set.Metadata.DeletionTimestamp != "" {
		return 0, err
	}
	return set.Spec.Replicas, nil
}

// listClaims returns the PersistentVolumeClaims of the StatefulSet. Like its controller, it selects them by name,
// because a claim that was created by hand or from a backup can lack the labels.
func (r *scaleReader) listClaims(ctx context.Context) ([]claim, error) {
	var set struct {
		Spec struct{ VolumeClaimTemplates []claim }
	}
	if err := r.getJSON(ctx, r.setURL, &set); err != nil {
		return nil, err
	}
	var claims []claim
	query := url.Values{"limit": {strconv.Itoa(claimsPerPage)}}
	for {
		var page struct {
			Metadata struct{ Continue string }
			Items    []claim
		}
		if err := r.getJSON(ctx, r.claimsURL+"?"+query.Encode(), &page); err != nil {
			return nil, err
		}
		for _, item := range page.Items {
			for _, template := range set.Spec.VolumeClaimTemplates {
				suffix, hasPrefix := strings.CutPrefix(item.Metadata.Name, template.Metadata.Name+"-"+r.setName+"-")
				ordinal, err := strconv.Atoi(suffix)
				if hasPrefix && err == nil {
					item.ordinal = ordinal
					claims = append(claims, item)
				}
			}
		}
		if page.Metadata.Continue == "" {
			return claims, nil
		}
		query.Set("continue", page.Metadata.Continue)
	}
}

func (r *scaleReader) getJSON(ctx context.Context, address string, result any) error {
	return r.requestJSON(ctx, http.MethodGet, address, "", result)
}

// requestJSON sends patch as a server-side apply, and decodes the response into result.
func (r *scaleReader) requestJSON(ctx context.Context, method, address, patch string, result any) error {
	// The kubelet rotates the token.
	token, err := os.ReadFile(r.tokenPath)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, address, strings.NewReader(patch))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+strings.TrimSpace(string(token)))
	request.Header.Set("Content-Type", "application/apply-patch+yaml")
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err != nil {
		return err
	}
	switch response.StatusCode {
	case http.StatusOK, http.StatusCreated:
		return json.Unmarshal(body, result)
	case http.StatusNotFound, http.StatusUnauthorized, http.StatusForbidden:
		return fmt.Errorf("%s %s: %w: status %s: %s", method, address, errInaccessible, response.Status, body)
	}
	return fmt.Errorf("%s %s: status %s: %s", method, address, response.Status, body)
}
