package auth_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/metadata"

	"steadykv.example/steadykv/test/harness"
)

func TestRightPasswordNeedsBcryptAfterGuesses(t *testing.T) {
	for _, protocol := range []string{"gRPC", "JSON", "forwarded"} {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, harness.Options{MemberCount: 3, Arguments: []string{harness.SmallBufferFlag}})
			member := cluster.ListOthers(findLeaderAsRoot(t, cluster))[0]
			conn := connect(t, cluster, member.Index)
			established := logIn(t, conn, "agent")
			if protocol == "forwarded" {
				cluster.HangDiskWithWriter(member, newRootClient(t, []string{cluster.ListOthers(member)[0].ClientURL}))
			}
			countComparisons := func() (count float64) {
				for _, member := range cluster.Members {
					count += cluster.ReadMetric(member, "steadykv_auth_bcrypt_comparisons_total")
				}
				return count
			}
			loginCount := 0
			presentPassword := func(value string) {
				// A client cannot choose its source.
				loginCount++
				ctx := metadata.AppendToOutgoingContext(harness.NewContext(t), "steadykv-login-source", fmt.Sprintf("192.0.2.%d:1", loginCount%256))
				var err error
				if protocol == "JSON" {
					_, err = member.Request(ctx, http.MethodPost, "/v3/auth/authenticate", strings.NewReader(fmt.Sprintf(`{"name":"agent","password":%q}`, value)))
				} else {
					err = invoke(ctx, conn, "Auth/Authenticate", &pb.AuthenticateRequest{Name: "agent", Password: value})
				}
				if (err == nil) != (value == password) {
					t.Fatalf("password %q returned %v", value, err)
				}
			}
			// The counts are cleared once a minute.
			harness.WaitUntil(t, "a remembered password needs bcrypt", func() bool {
				for i := range 10 {
					presentPassword(fmt.Sprint(i))
				}
				presentPassword(password)
				before := countComparisons()
				presentPassword(password)
				return countComparisons() > before
			})
			if before := countComparisons(); protocol != "forwarded" {
				expectError(t, nil, invoke(established, conn, "Auth/Authenticate", &pb.AuthenticateRequest{Name: "agent", Password: password}))
				if countComparisons() != before {
					t.Error("a client with an earlier token needs bcrypt")
				}
			}
		})
	}
}
