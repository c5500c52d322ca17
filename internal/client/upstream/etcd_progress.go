package upstream

import (
	"context"

	"github.com/coreos/go-semver/semver"
	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"steadykv.example/steadykv/internal/rpc/grpcclient"
)

// mayReportEarlyProgress reports whether a server that is not known to be steadykv may answer a progress request with its
// current revision while a watch is behind. Nothing in a stream shows that, so it holds unless the version excludes it.
func mayReportEarlyProgress(ctx context.Context, connection *grpcclient.Connection) bool {
	var status pb.StatusResponse
	response, err := fetchResponse(ctx, connection, pb.Maintenance_Status_FullMethodName, nil)
	return err != nil || DecodeResponse(response, &status) != nil || !hasReliableProgress(status.Version)
}

// hasReliableProgress holds for etcd 3.4 from 3.4.31, and for every release from 3.5.13.
func hasReliableProgress(versionText string) bool {
	release, err := semver.NewVersion(versionText)
	if err != nil {
		return false
	}
	return !release.LessThan(semver.Version{Major: 3, Minor: 5, Patch: 13}) || release.Major == 3 && release.Minor == 4 && release.Patch >= 31
}
