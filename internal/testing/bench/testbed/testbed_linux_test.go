package testbed

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/peer/transport"
)

const syncCommand = "sync-file"

// TestMain lets the test binary act as the filter and as the server behind it.
func TestMain(m *testing.M) {
	var err error
	switch {
	case len(os.Args) > 3 && os.Args[1] == SyncFilterCommand:
		err = ExecWithSyncFilter(os.Args[2], os.Args[3:])
	case len(os.Args) == 3 && os.Args[1] == syncCommand:
		err = printSyncDuration(os.Args[2])
	default:
		os.Exit(m.Run())
	}
	if err != nil {
		fmt.Println(err)
		os.Exit(1)
	}
}

func printSyncDuration(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	startTime := time.Now()
	err = file.Sync()
	fmt.Print(time.Since(startTime))
	return errors.Join(err, file.Close())
}

func TestSyncDelayerDelaysEachStartOfAProcess(t *testing.T) {
	const delay = 200 * time.Millisecond
	directory := t.TempDir()
	delayer, err := startSyncDelayer(filepath.Join(directory, "socket"))
	if err != nil {
		t.Fatal(err)
	}
	defer delayer.close()
	delayer.setFault(vfs.DiskFault{SyncDelay: delay})
	for range 2 {
		commandLine := append(slices.Clone(delayer.commandPrefix), os.Args[0], syncCommand, filepath.Join(directory, "file"))
		output, runErr := exec.Command(commandLine[0], commandLine[1:]...).Output()
		if duration, err := time.ParseDuration(string(output)); errors.Join(runErr, err) != nil || duration < delay {
			t.Errorf("output=%q, err=%v, expected a sync of at least %s", output, errors.Join(runErr, err), delay)
		}
	}
}

// openPipeEnd returns one end of a pipe whose other end is closed.
func openPipeEnd(t *testing.T, endIndex int) (descriptor int) {
	t.Helper()
	var ends [2]int
	if err := unix.Pipe2(ends[:], unix.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	unix.Close(ends[1-endIndex])
	return ends[endIndex]
}

// A seccomp descriptor reports POLLERR only in a race with a signal, so pipes replace
// it: without its other end, a write end reports POLLERR and a read end POLLHUP.
func TestSyncDelayerContinuesAfterPollErrorUntilHangup(t *testing.T) {
	const readEnd, writeEnd = 0, 1
	descriptor, hangupDescriptor := openPipeEnd(t, writeEnd), openPipeEnd(t, readEnd)
	defer unix.Close(hangupDescriptor)
	returned := make(chan struct{})
	go func() {
		defer close(returned)
		new(syncDelayer).serveNotifications(descriptor)
	}()
	select {
	case <-returned:
		t.Fatal("serveNotifications returned at POLLERR, expected it to continue")
	case <-time.After(100 * time.Millisecond):
	}
	if err := unix.Dup3(hangupDescriptor, descriptor, unix.O_CLOEXEC); err != nil {
		t.Fatal(err)
	}
	select {
	case <-returned:
	case <-time.After(10 * time.Second):
		t.Fatal("serveNotifications did not return at POLLHUP")
	}
}

func TestCreateNetworkRejectsTheMachinesNamespace(t *testing.T) {
	if n, err := createNetwork(nil); n != nil || err == nil {
		t.Errorf("network=%v, err=%v, expected a refusal", n, err)
	}
}

func TestMechanismSelection(t *testing.T) {
	disk, loss := Fault{Disk: vfs.DiskFault{Hang: true}}, Fault{Link: transport.LinkFault{LossIn: 0.3}}
	delay, bandwidth := Fault{Link: transport.LinkFault{Delay: time.Second}}, Fault{Link: transport.LinkFault{BytesPerSecond: 1}}
	for _, c := range []struct {
		isSteadykv    bool
		useNamespaces bool
		fault         Fault
		expected      string
	}{
		{true, false, disk, "delay layer"},
		{false, true, disk, "seccomp"},
		{true, false, loss, "in-process shaping"},
		{true, true, loss, "nftables"},
		{false, true, bandwidth, "tbf"},
		{true, false, delay, "in-process shaping"},
		{true, true, delay, "packet relay"},
		{false, true, delay, "packet relay"},
		{false, false, delay, ""},
		{false, false, loss, ""},
		{true, false, Fault{Network: NetworkFault{ClientLoss: 0.3}}, ""},
		{false, false, Fault{Process: ProcessFault{PauseDuration: time.Second}}, "signal"},
		{true, true, Fault{Process: ProcessFault{DiskIOPS: 20}}, ""},
	} {
		testbed := Testbed{
			Cluster: &localcluster.Cluster{Members: []*localcluster.Member{{}}}, config: Config{Server: Server{IsSteadykv: c.isSteadykv}},
			machines: &Machines{config: MachineConfig{UseNamespaces: c.useNamespaces}},
		}
		if mechanism, err := testbed.GetMechanism(c.fault); mechanism != c.expected || errors.Is(err, errors.ErrUnsupported) != (c.expected == "") {
			t.Errorf("mechanism=%q, err=%v for %+v", mechanism, err, c)
		}
	}
}

func TestParseServerLetsTheSpecificationOverrideEtcdTuning(t *testing.T) {
	path := filepath.Join(t.TempDir(), "etcd")
	if err := os.WriteFile(path, []byte("#!/bin/sh\n"), 0o700); err != nil {
		t.Fatal(err)
	}
	server, err := ParseServer("GOGC=100 "+path+" --name=x", 5)
	if err != nil || server.IsSteadykv || !slices.Equal(server.Environment[1:], []string{"GOGC=400", "GOGC=100"}) || server.Arguments[1] != "--name=x" {
		t.Errorf("server=%+v, err=%v, expected the tuning followed by the overrides", server, err)
	}
	for _, invalid := range []string{"", "GOGC=100", path + "-absent"} {
		if _, err := ParseServer(invalid, 5); err == nil {
			t.Errorf("specification %q was accepted", invalid)
		}
	}
}
