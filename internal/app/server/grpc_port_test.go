package server

import (
	"net/http"
	"testing"

	"steadykv.example/steadykv/internal/api"
)

func TestGRPCPortServesOnlyTheCommandsOverHTTP(t *testing.T) {
	t.Parallel()
	m := startCluster(t, 1, "--listen-client-http-urls", reserveURL(t, "http"))[0]
	m.assertResponse(http.MethodGet, api.StatusPath, "", http.StatusOK, `"phase":"running"`)
	// This request may use the same connection.
	if response, err := http.Get(m.clientURL + "/metrics"); err == nil {
		defer response.Body.Close()
		if response.StatusCode != http.StatusNotFound {
			t.Errorf("/metrics on the gRPC port has the status %d, expected a refusal", response.StatusCode)
		}
	}
	m.assertResponse(http.MethodPost, api.AcceptUnverifiedDisksPath, "", http.StatusOK, `"phase":"running"`)
}
