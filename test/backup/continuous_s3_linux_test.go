package backup_test

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/test/harness"
)

const s3Identities = `{"identities": [{"name": "backup", "credentials": [{"accessKey": "key", "secretKey": "secret"}], "actions": ["Admin", "Read", "Write", "List"]}]}`

// seaweedServer is SeaweedFS on loopback, with the bucket "backups".
type seaweedServer struct {
	*process
	location  *location
	program   string
	arguments []string
}

func startSeaweed(t *testing.T) *seaweedServer {
	directory := t.TempDir()
	harness.RequireNoError(t, os.WriteFile(filepath.Join(directory, "s3.json"), []byte(s3Identities), 0o600))
	server := &seaweedServer{program: harness.FindProgram(t, "weed", "install conda-forge's seaweedfs"), arguments: []string{
		"server", "-s3", "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=0",
		"-s3.port.iceberg=0", "-dir=" + directory, "-s3.config=" + filepath.Join(directory, "s3.json"),
		"-filer.localSocket=" + filepath.Join(directory, "filer"), "-s3.localSocket=" + filepath.Join(directory, "s3"),
	}}
	urls := map[string]string{}
	for _, flag := range strings.Fields("master.port master.port.grpc volume.port volume.port.grpc filer.port filer.port.grpc s3.port s3.port.grpc") {
		port, reservation, err := localcluster.ReservePort()
		harness.RequireNoError(t, err)
		t.Cleanup(func() { reservation.Close() })
		server.arguments, urls[flag] = append(server.arguments, fmt.Sprintf("-%s=%d", flag, port)), fmt.Sprint("http://127.0.0.1:", port)
	}
	server.location = &location{t: t, path: "s3://backups/cluster/one", environment: []string{
		"AWS_ENDPOINT_URL=" + urls["s3.port"], "AWS_ACCESS_KEY_ID=key", "AWS_SECRET_ACCESS_KEY=secret",
	}}
	// The first build can take longer than the timeout of a wait.
	harness.BuildSteadykv(t)
	server.start()
	harness.WaitUntil(t, "SeaweedFS has the bucket", func() bool {
		_, _ = localcluster.SendRequest(harness.NewContext(t), http.DefaultClient, http.MethodPost, urls["filer.port"]+"/buckets/backups/", nil)
		return server.location.newCommand("list").Run() == nil
	})
	return server
}

func (s *seaweedServer) start() {
	command := exec.Command(s.program, s.arguments...)
	command.Dir = s.location.t.TempDir()
	s.process = startProcess(s.location.t, command)
}

func TestS3OutageLeavesNoGap(t *testing.T) {
	t.Parallel()
	server, source := startSeaweed(t), harness.StartCluster(t, harness.Options{})
	backups, client := server.location, source.NewClient()
	// Both the full backup and the increment after the outage need a multipart upload.
	putLargeValues := func() {
		for index := range 20 {
			_, err := client.Put(harness.NewContext(t), fmt.Sprint("large", index), harness.NewRandomValue(1<<20))
			harness.RequireNoError(t, err)
		}
	}
	putLargeValues()
	writer := backups.startWriter(source)
	writer.waitForOutput("wrote and verified a full backup")
	backups.waitForRevision(putKey(t, client, "before the outage"))
	server.kill()
	putLargeValues()
	writer.waitForOutput("connection refused")
	harness.WaitUntil(t, "the age exceeds 1 s", func() bool { return writer.readBackupAge() > 1 })
	server.start()
	writer.waitForOutput("incremental backups continue")
	lastRevision := putKey(t, client, "after the outage")
	if timelines := backups.waitForRevision(lastRevision); len(timelines) != 1 || timelines[0].FullCount != 1 {
		t.Fatalf("timelines are %+v, expected one with one full backup", timelines)
	}
	backups.run("verify")
	restored := backups.startRestored().NewClient()
	for _, revision := range []int64{lastRevision - 10, lastRevision} {
		compareRevisions(t, client, restored, revision, revision)
	}
}

func TestS3TakesTwoWritersAndRetention(t *testing.T) {
	t.Parallel()
	checkTwoWritersWithRetention(t, startSeaweed(t).location)
}

func TestS3NeedsBucketAndExplicitCredentials(t *testing.T) {
	t.Parallel()
	backups := startSeaweed(t).location
	endpoint, keyID, secret := backups.environment[0], backups.environment[1], backups.environment[2]
	missingBucket := &location{t: t, path: "s3://missing", environment: backups.environment}
	missingBucket.requireFailure("bucket does not exist", "list")
	backups.environment = []string{endpoint, keyID, secret + "wrong"}
	backups.requireFailure("signature", "list")
	backups.environment = []string{endpoint}
	backups.requireFailure("needs AWS_ACCESS_KEY_ID", "list")

	path := filepath.Join(t.TempDir(), "credentials")
	harness.RequireNoError(t, os.WriteFile(path, []byte("[other]\r\naws_access_key_id = key\r\naws_secret_access_key=secret\r\n"), 0o600))
	backups.requireFailure("needs AWS_ACCESS_KEY_ID", "list", "--s3-credentials-file", path)
	backups.environment = append(backups.environment, "AWS_PROFILE=other")
	backups.run("list", "--s3-credentials-file", path)
}
