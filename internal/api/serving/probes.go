package serving

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"
)

// ProbeTimeout bounds the linearizable read of a probe.
const ProbeTimeout = 3 * time.Second

// ProbeCheck is one named check of /livez or /readyz.
type ProbeCheck struct {
	Name string
	Run  func(context.Context) error
	// IsExcluded, unless it is nil, omits the check from the combined probe. The check's own path always runs it.
	IsExcluded func() bool
}

// RegisterProbe serves all checks at path, and each one below it.
func RegisterProbe(mux *http.ServeMux, path string, checks []ProbeCheck) {
	mux.Handle("GET "+path, newProbeHandler(checks))
	for _, check := range checks {
		mux.Handle("GET "+path+"/"+check.Name, newProbeHandler([]ProbeCheck{{Name: check.Name, Run: check.Run}}))
	}
}

// NewProbeOnlyHandler returns the endpoints of a connection that otherwise serves gRPC.
func NewProbeOnlyHandler(registerProbes func(*http.ServeMux)) http.Handler {
	mux := http.NewServeMux()
	registerProbes(mux)
	mux.HandleFunc("/", func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, "this HTTP/2 connection serves only gRPC and health probes; use HTTP/1.1", http.StatusUnsupportedMediaType)
	})
	return mux
}

func newProbeHandler(checks []ProbeCheck) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		query := request.URL.Query()
		var report strings.Builder
		hasFailed := false
		for _, check := range checks {
			if slices.Contains(query["exclude"], check.Name) || check.IsExcluded != nil && check.IsExcluded() {
				continue
			}
			if err := check.Run(request.Context()); err != nil {
				hasFailed = true
				fmt.Fprintf(&report, "[-]%s failed: %v\n", check.Name, err)
			} else {
				fmt.Fprintf(&report, "[+]%s ok\n", check.Name)
			}
		}
		if hasFailed {
			http.Error(writer, report.String(), http.StatusServiceUnavailable)
			return
		}
		if !query.Has("verbose") {
			report.Reset()
		}
		writer.Header().Set("Content-Type", "text/plain; charset=utf-8")
		fmt.Fprintf(writer, "%sok\n", report.String())
	}
}

// WriteHealth answers GET /health, which passes if problem is empty.
func WriteHealth(writer http.ResponseWriter, problem string) {
	type health struct {
		Health string `json:"health"`
		Reason string `json:"reason"`
	}
	if problem != "" {
		WriteJSON(writer, http.StatusServiceUnavailable, health{"false", problem})
		return
	}
	WriteJSON(writer, http.StatusOK, health{Health: "true"})
}
