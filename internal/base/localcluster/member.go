package localcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"
)

const (
	readinessPollInterval = 20 * time.Millisecond
	readinessTimeout      = time.Second
	maxResponseBytes      = 16 << 20
	errorLogTailBytes     = 2 << 10
)

// ErrNotRunning reports an operation that needs a running process.
var ErrNotRunning = errors.New("process is not running")

// Member is one server process. The exported fields may be changed while it is
// stopped and apply from its next start.
type Member struct {
	Index         int
	Name          string
	Binary        string
	DataDirectory string
	// HostRecordDirectory is passed in the environment, which other servers ignore.
	HostRecordDirectory string
	// LogPath accumulates the standard output and error of every start.
	LogPath             string
	ClientURL           string
	PeerURL             string
	InitialCluster      string
	InitialClusterState string
	InitialClusterToken string
	// CommandPrefix precedes Binary on the command line. It must exec Binary, so
	// that signals and usage figures refer to the server.
	CommandPrefix []string
	Arguments     []string
	Environment   []string
	// JoinEndpoints is set only for a replica. JoinArguments are its further client flags.
	JoinEndpoints, JoinArguments []string

	httpClient *http.Client
	isProxy    bool

	mutex   sync.Mutex
	process *process // The latest start; nil before the first.
	// exitedUsage is the total of all processes that have exited.
	exitedUsage Usage
}

type process struct {
	handle  *os.Process
	exited  chan struct{}
	exitErr error // Valid once exited is closed.
}

func (p *process) isRunning() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.exited:
		return false
	default:
		return true
	}
}

// Start starts the process. On Linux it is killed if the parent dies.
func (m *Member) Start() error {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.process.isRunning() {
		return fmt.Errorf("start %s: already running as pid %d", m.Name, m.process.handle.Pid)
	}
	logFile, err := os.OpenFile(m.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	defer logFile.Close()
	command := m.buildCommand()
	command.Stdout, command.Stderr = logFile, logFile

	started := make(chan error)
	current := &process{exited: make(chan struct{})}
	go func() {
		// The parent-death signal fires when the forking thread exits, so that
		// thread stays reserved for the lifetime of the child.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		err := command.Start()
		started <- err
		if err != nil {
			return
		}
		current.exitErr = command.Wait()
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.exitedUsage = m.exitedUsage.add(getExitUsage(command.ProcessState))
		close(current.exited)
	}()
	if err := <-started; err != nil {
		return fmt.Errorf("start %s: %w", m.Name, err)
	}
	current.handle = command.Process
	m.process = current
	return nil
}

func (m *Member) buildCommand() *exec.Cmd {
	flags := []string{
		"--name=" + m.Name,
		"--data-dir=" + m.DataDirectory,
		"--listen-client-urls=" + m.ClientURL,
		"--advertise-client-urls=" + m.ClientURL,
		"--listen-peer-urls=" + m.PeerURL,
		"--initial-advertise-peer-urls=" + m.PeerURL,
	}
	switch {
	case m.isProxy:
		flags = []string{"proxy", "--listen-client-urls=" + m.ClientURL}
	case len(m.JoinEndpoints) > 0:
		flags = slices.Concat([]string{"replica", "--endpoints=" + strings.Join(m.JoinEndpoints, ",")}, m.JoinArguments, []string{"--"}, flags)
	default:
		flags = append(flags, "--initial-cluster="+m.InitialCluster, "--initial-cluster-state="+m.InitialClusterState, "--initial-cluster-token="+m.InitialClusterToken)
	}
	commandLine := slices.Concat(m.CommandPrefix, []string{m.Binary}, flags, m.Arguments)
	command := exec.Command(commandLine[0], commandLine[1:]...)
	inherited := slices.DeleteFunc(os.Environ(), func(pair string) bool { return strings.HasPrefix(pair, "ETCD_") })
	if m.HostRecordDirectory != "" {
		inherited = append(inherited, "ETCD_HOST_RECORD_DIR="+m.HostRecordDirectory)
	}
	command.Env = append(inherited, m.Environment...)
	command.SysProcAttr = newProcessAttributes()
	return command
}

func (m *Member) getProcess() *process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.process
}

// IsRunning reports whether the process exists. A paused process is running.
func (m *Member) IsRunning() bool { return m.getProcess().isRunning() }

// PID returns the process ID, or 0 if the member is not running.
func (m *Member) PID() int {
	if current := m.getProcess(); current.isRunning() {
		return current.handle.Pid
	}
	return 0
}

// Exited returns a channel that is closed once the latest process has exited.
// It is already closed for a member that never started.
func (m *Member) Exited() <-chan struct{} {
	if current := m.getProcess(); current != nil {
		return current.exited
	}
	closed := make(chan struct{})
	close(closed)
	return closed
}

// Wait waits for the latest process to exit and returns nil for exit status 0.
func (m *Member) Wait() error {
	current := m.getProcess()
	if current == nil {
		return nil
	}
	<-current.exited
	return current.exitErr
}

// Signal sends signal to the process.
func (m *Member) Signal(signal os.Signal) error {
	current := m.getProcess()
	if !current.isRunning() {
		return fmt.Errorf("signal %s: %w", m.Name, ErrNotRunning)
	}
	return current.handle.Signal(signal)
}

// Kill sends SIGKILL and waits for the exit. It does nothing to a stopped member.
func (m *Member) Kill() {
	exited := m.Exited()
	_ = m.Signal(os.Kill) // Fails only if the process has already exited.
	<-exited
}

// Terminate sends SIGTERM and waits for the exit. After timeout it kills the
// process and returns an error. Wait returns the exit status.
func (m *Member) Terminate(timeout time.Duration) error {
	exited := m.Exited()
	_ = m.Signal(syscall.SIGTERM) // Fails only if the process has already exited.
	_ = m.Resume()
	select {
	case <-exited:
		return nil
	case <-time.After(timeout):
		m.Kill()
		return fmt.Errorf("%s did not exit within timeout=%s of SIGTERM and was killed", m.Name, timeout)
	}
}

// Pause freezes the process with SIGSTOP.
func (m *Member) Pause() error { return m.Signal(syscall.SIGSTOP) }

// Resume continues a paused process.
func (m *Member) Resume() error { return m.Signal(syscall.SIGCONT) }

// Restart kills the process if it is running and starts a new one.
func (m *Member) Restart() error {
	m.Kill()
	return m.Start()
}

// Erase kills the process if it is running and deletes its data directory.
func (m *Member) Erase() error {
	m.Kill()
	return os.RemoveAll(m.DataDirectory)
}

// WaitReady polls /readyz until it succeeds. It fails if the process exits.
func (m *Member) WaitReady(ctx context.Context) error {
	exited := m.Exited()
	for {
		requestContext, cancel := context.WithTimeout(ctx, readinessTimeout)
		_, err := m.Request(requestContext, http.MethodGet, "/readyz", nil)
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-exited:
			return fmt.Errorf("%s: %w (exit error: %s); end of %s:\n%s",
				m.Name, ErrNotRunning, fmt.Sprint(m.Wait()), m.LogPath, m.ReadLogTail(errorLogTailBytes))
		case <-ctx.Done():
			return fmt.Errorf("%s is not ready: %w; last probe: %w", m.Name, ctx.Err(), err)
		case <-time.After(readinessPollInterval):
		}
	}
}

// Request sends an HTTP request to path on the client port and returns the
// response body. A status other than 2xx is an error.
func (m *Member) Request(ctx context.Context, method, path string, body io.Reader) ([]byte, error) {
	return SendRequest(ctx, m.httpClient, method, m.ClientURL+path, body)
}

// SendRequest sends an HTTP request to url and returns the response body. A
// status other than 2xx is an error.
func SendRequest(ctx context.Context, client *http.Client, method, url string, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxResponseBytes))
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s: status %s: %q", method, url, response.Status, content)
	}
	return content, err
}

// ReadLogTail returns at most the last maxBytes of the log, or a description of
// the read error.
func (m *Member) ReadLogTail(maxBytes int64) string {
	file, err := os.Open(m.LogPath)
	if err != nil {
		return err.Error()
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err.Error()
	}
	tail, err := io.ReadAll(io.NewSectionReader(file, max(0, info.Size()-maxBytes), maxBytes))
	if err != nil {
		return err.Error()
	}
	return string(tail)
}
