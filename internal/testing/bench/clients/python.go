package clients

import (
	"bufio"
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"time"
)

const pythonStartTimeout = time.Minute

//go:embed client.py
var pythonScript string

// findInterpreter holds, for each kind in Python, a function that returns an interpreter with its library.
var findInterpreter = map[Kind]func() (string, error){
	Patroni:     sync.OnceValues(func() (string, error) { return FindPython("patroni.dcs.etcd3", "patroni and python3-etcd") }),
	PythonEtcd3: sync.OnceValues(func() (string, error) { return FindPython("etcd3", "python3-etcd3") }),
}

// FindPython returns an interpreter that can import module, or an error that wraps
// errors.ErrUnsupported. Debian's packages need Debian's interpreter, which another one can hide on PATH.
func FindPython(module, debianPackages string) (string, error) {
	for _, interpreter := range []string{"/usr/bin/python3", "python3"} {
		if exec.Command(interpreter, "-c", "import "+module).Run() == nil {
			return interpreter, nil
		}
	}
	return "", fmt.Errorf("python3 cannot import %s; install Debian's %s: %w", module, debianPackages, errors.ErrUnsupported)
}

// startPython runs client.py, whose docstring describes the protocol.
func (c client) startPython(ctx context.Context, kind Kind) (stop func() error, err error) {
	interpreter, err := findInterpreter[kind]()
	if err != nil {
		return nil, err
	}
	command := exec.Command(interpreter, "-c", pythonScript, string(kind), strings.Join(c.addresses, ","), c.prefix,
		fmt.Sprint(c.config.CallInterval.Seconds()), fmt.Sprint(c.config.CallTimeout.Seconds()), fmt.Sprint(c.config.LeaseTTL.Seconds()))
	var errorOutput bytes.Buffer
	command.Env, command.Stderr = append(os.Environ(), "no_proxy=*", "http_proxy=", "https_proxy=", "grpc_proxy="), &errorOutput
	input, inputErr := command.StdinPipe()
	output, outputErr := command.StdoutPipe()
	if err = errors.Join(inputErr, outputErr); err == nil {
		err = command.Start()
	}
	if err != nil {
		return nil, err
	}
	ready, exited := make(chan struct{}), make(chan error, 1)
	go func() {
		c.recordEvents(bufio.NewScanner(output), ready)
		err := command.Wait()
		if err != nil {
			err = fmt.Errorf("%s: %w: %s", kind, err, &errorOutput)
		}
		exited <- err
	}()
	ctx, cancel := context.WithTimeout(ctx, pythonStartTimeout)
	defer cancel()
	select {
	case <-ready:
		stopBeginning := context.AfterFunc(c.deferral, func() { fmt.Fprintln(input) })
		return func() error { stopBeginning(); input.Close(); return <-exited }, nil
	case err := <-exited:
		return nil, errors.Join(errors.New("the client exited before it had its lease"), err)
	case <-ctx.Done():
		return nil, errors.Join(ctx.Err(), command.Process.Kill(), <-exited)
	}
}

func (c client) recordEvents(lines *bufio.Scanner, ready chan<- struct{}) {
	watch := watchRecorder{recorder: c.recorder}
	for lines.Scan() {
		switch event, message, _ := strings.Cut(strings.TrimSpace(lines.Text()), " "); event {
		case "ready":
			close(ready)
		case "succeeded":
			c.recorder.recordCall(nil)
		case "failed":
			c.recorder.recordCall(errors.New(message))
		case "renewal_failed":
			c.recorder.recordRenewalFailure(errors.New(message))
		case "watch_event":
			version, _ := strconv.ParseInt(message, 10, 64) // The result 0 is a wrong version.
			watch.recordEvent(version)
		case "watch_ended":
			watch.lastVersion = 0
			c.recorder.recordWatchEnd(errors.New(message))
		}
	}
}
