package deployments

import (
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"steadykv.example/steadykv/internal/base/vfs"
	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

func TestLogHasTheFieldsAndMessagesThatWrappersRead(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	member := cluster.Members[2]
	requireText(t, member.ReadLogTail(1<<20), "established TCP streaming connection with remote peer")
	firstLine, _, _ := strings.Cut(member.ReadLogTail(1<<20), "\n")
	var fields struct{ Level, TS, Caller, Msg string }
	harness.RequireNoError(t, json.Unmarshal([]byte(firstLine), &fields))
	if _, err := time.Parse("2006-01-02T15:04:05.000000Z0700", fields.TS); err != nil || fields.Level != "info" || !strings.Contains(fields.Caller, ".go:") {
		t.Errorf("the first line is %s, expected etcd's ts, level and caller", firstLine)
	}

	var responses []struct{ Status harness.Status }
	output := harness.RunCommand(t, exec.Command(harness.BuildSteadykv(t), "status", "--json", "--endpoints="+member.ClientURL))
	harness.RequireNoError(t, json.Unmarshal([]byte(output), &responses))
	harness.RequireNoError(t, member.Terminate(harness.Timeout))
	harness.WaitUntil(t, "etcdctl removes the member by the ID in status", func() bool {
		return cluster.NewEtcdctl("member", "remove", responses[0].Status.IDHex).Run() == nil
	})
	harness.RequireNoError(t, member.Start())
	harness.RequireNoError(t, member.Wait())
	requireText(t, member.ReadLogTail(1<<20), "the member has been permanently removed from the cluster")

	member.DataDirectory = cluster.Members[0].DataDirectory
	harness.RequireNoError(t, member.Start())
	if member.Wait() == nil {
		t.Error("a member on a locked directory exited with status 0")
	}
	requireText(t, member.ReadLogTail(1<<20), `"level":"fatal"`)
}

func TestTemplateMetricsCountOperations(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	client, ctx := cluster.NewClient(), harness.NewContext(t)
	granted, err := client.Grant(ctx, 60)
	harness.RequireNoError(t, err)
	for _, key := range []string{"a", "a", "b"} {
		_, err = client.Put(ctx, key, "value", clientv3.WithLease(granted.ID))
		harness.RequireNoError(t, err)
	}
	_, err = client.KeepAliveOnce(ctx, granted.ID)
	harness.RequireNoError(t, err)
	_, err = client.Revoke(ctx, granted.ID)
	harness.RequireNoError(t, err)
	last, err := client.Put(ctx, "c", "value")
	harness.RequireNoError(t, err)
	_, err = client.Compact(ctx, last.Header.Revision)
	harness.RequireNoError(t, err)
	for name, expected := range map[string]float64{
		"etcd_mvcc_put_total": 4, "etcd_mvcc_delete_total": 2, "etcd_debugging_mvcc_db_compaction_keys_total": 5, "etcd_debugging_mvcc_pending_events_total": 0,
		"etcd_debugging_lease_granted_total": 1, "etcd_debugging_lease_renewed_total": 1, "etcd_debugging_lease_revoked_total": 1,
	} {
		harness.WaitUntil(t, fmt.Sprint(name, " is ", expected), func() bool { return cluster.ReadMetric(cluster.Members[0], name) == expected })
	}
}

func TestCompactionClearsTheFragmentationAlert(t *testing.T) {
	const keyCount, putCount, valueBytes = 300, 3000, 50_000
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	client, member := cluster.NewClient(), cluster.Members[0]
	var revision int64
	for index := range putCount {
		response, err := client.Put(harness.NewContext(t), fmt.Sprint("key/", index%keyCount), harness.NewRandomValue(valueBytes))
		harness.RequireNoError(t, err)
		revision = response.Header.Revision
	}
	_, err := client.Compact(harness.NewContext(t), revision)
	harness.RequireNoError(t, err)
	harness.WaitUntil(t, "half of the reported size is in use", func() bool {
		status, err := cluster.GetStatus(member)
		return err == nil && max(status.DbSize, int64(cluster.ReadMetric(member, "etcd_mvcc_db_total_size_in_bytes"))) <= 2*keyCount*valueBytes
	})
}

func TestCertificateExpiryIsReportedUntilTheFileIsReplaced(t *testing.T) {
	t.Parallel()
	authority := testcert.NewAuthority(t)
	identity := authority.Issue(t, "peer", "127.0.0.1")
	setExpiry := func(notAfter time.Time) {
		template := *identity.Parsed
		template.NotBefore, template.NotAfter = time.Now().AddDate(-1, 0, 0), notAfter
		encoded, err := x509.CreateCertificate(rand.Reader, &template, authority.Parsed, identity.Key.Public(), authority.Key)
		harness.RequireNoError(t, err)
		harness.RequireNoError(t, os.WriteFile(identity.CertFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded}), 0o600))
	}
	setExpiry(time.Now().AddDate(0, 0, 7))
	cluster := harness.StartCluster(t, harness.Options{Authority: authority, ConfigureMember: func(member *harness.Member) {
		member.Arguments = append(member.Arguments, "--peer-cert-file="+identity.CertFile, "--peer-key-file="+identity.KeyFile)
	}})
	member := cluster.Members[0]
	requireText(t, member.ReadLogTail(1<<20), "a certificate needs renewal")
	requireText(t, string(cluster.GetHTTP(member, "/metrics")), "steadykv_expiring_certificates 1", `steadykv_certificate_expiry_timestamp_seconds{flag="peer-cert-file"}`)
	setExpiry(time.Now().Add(-time.Minute))
	requireText(t, cluster.WaitForError(member, "expired at"), "--peer-cert-file")
	setExpiry(time.Now().AddDate(1, 0, 0))
	harness.WaitUntil(t, "the warning ends", func() bool {
		return cluster.ReadMetric(member, "steadykv_expiring_certificates") == 0 && len(cluster.ReadStatus(member).Errors) == 0
	})
}

func TestDegradedFollowerLogsItsHealthStatusAndRejectsLeadership(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{MemberCount: 3})
	leader := cluster.WaitForLeader()
	follower, client := cluster.ListOthers(leader)[0], cluster.NewClient(leader)
	followerID := cluster.GetMemberID(follower)
	waitForLogLine := func(text string) {
		harness.WaitUntil(t, "the follower logs "+text, func() bool {
			_, err := client.Put(harness.NewContext(t), "key", "value")
			return err == nil && cluster.CountInLog(follower, text) > 0
		})
	}
	cluster.SetFault(follower, harness.Fault{Disk: vfs.DiskFault{Hang: true}})
	waitForLogLine(`"member is degraded","verdict":"disk_`)
	_, err := client.MoveLeader(harness.NewContext(t), followerID)
	requireText(t, fmt.Sprint(err), "leader transfer refused")
	cluster.SetFault(follower, harness.Fault{})
	waitForLogLine("member is healthy again")
}
