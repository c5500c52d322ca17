package faults

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"steadykv.example/steadykv/test/harness"
)

func TestProcessOutlastsTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	c := harness.NewCluster(t, harness.Options{})
	for _, process := range []*harness.Member{c.Members[0], c.NewProxy()} {
		logPath, pipePath := process.LogPath, filepath.Join(t.TempDir(), "pipe")
		harness.RequireNoError(t, syscall.Mkfifo(pipePath, 0o600))
		reader, err := os.OpenFile(pipePath, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		harness.RequireNoError(t, err)
		process.LogPath, process.Arguments = pipePath, append(process.Arguments, "--log-outputs=stderr,stdout,"+logPath)
		err = process.Start()
		process.LogPath = logPath
		reader.Close()
		harness.RequireNoError(t, err)
		c.WaitForMembers(process)
		_, err = c.NewClient(process).Put(harness.NewContext(t), "key", "value")
		harness.RequireNoError(t, err)
	}
	for _, process := range []*harness.Member{c.Proxies[0], c.Members[0]} {
		harness.RequireNoError(t, process.Terminate(harness.Timeout))
		log, err := os.ReadFile(process.LogPath)
		if !strings.Contains(string(log), "stopping") {
			t.Errorf("the log file of %s is %q with the error %v, expected the line of the stop", process.Name, log, err)
		}
	}
}
