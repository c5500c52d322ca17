package testbed

import (
	"debug/buildinfo"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
)

// etcdQuotaBytes exceeds the reference data set with its history.
const etcdQuotaBytes = 128 << 30

// Server is a server executable with its settings.
type Server struct {
	Label       string   `json:"label"`
	Binary      string   `json:"binary"`
	Arguments   []string `json:"arguments,omitempty"`
	Environment []string `json:"environment,omitempty"`
	// IsSteadykv means that the server has built-in fault injection.
	IsSteadykv bool `json:"-"`
}

// ParseServer parses "[KEY=VALUE ...] EXECUTABLE [ARGUMENT ...]". An etcd
// executable gets the settings that suit memberCount members on one machine;
// the specification overrides them.
func ParseServer(specification string, memberCount int) (Server, error) {
	var server Server
	fields := strings.Fields(specification)
	for len(fields) > 0 && strings.Contains(fields[0], "=") {
		server.Environment, fields = append(server.Environment, fields[0]), fields[1:]
	}
	if len(fields) == 0 {
		return Server{}, errors.New("the server specification names no executable")
	}
	binary, err := findExecutable(fields[0])
	if err != nil {
		return Server{}, err
	}
	server.Label, server.Binary, server.Arguments = filepath.Base(binary), binary, fields[1:]

	mainPackage := server.Label // A wrapper script has no build information.
	if info, err := buildinfo.ReadFile(binary); err == nil {
		mainPackage = info.Path
	}
	server.IsSteadykv = strings.HasPrefix(mainPackage, "steadykv")
	if !server.IsSteadykv && strings.Contains(mainPackage, "etcd") {
		threadCount := max(runtime.NumCPU()/max(memberCount, 1), 2)
		server.Environment = append([]string{fmt.Sprintf("GOMAXPROCS=%d", threadCount), "GOGC=400"}, server.Environment...)
		server.Arguments = append([]string{fmt.Sprintf("--quota-backend-bytes=%d", etcdQuotaBytes)}, server.Arguments...)
	}
	return server, nil
}

// findExecutable looks for a bare name beside this program, then in PATH.
func findExecutable(name string) (string, error) {
	if self, err := os.Executable(); err == nil && filepath.Base(name) == name {
		if path, err := exec.LookPath(filepath.Join(filepath.Dir(self), name)); err == nil {
			return path, nil
		}
	}
	path, err := exec.LookPath(name)
	if err != nil {
		return "", fmt.Errorf("find server executable: %w", err)
	}
	return filepath.Abs(path)
}
