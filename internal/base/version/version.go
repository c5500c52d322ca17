// Package version names this release and the cluster versions that it supports.
package version

import "errors"

// Release is the version of this source tree. `make VERSION=` overrides it.
var Release = "0.6.0-dev"

// Cluster is a cluster version. It selects the formats of entries and files, the
// result of applying a command, and the state hash. It only rises.
type Cluster uint8

const (
	// Cluster1 is the only version of release 0.2.0.
	Cluster1 Cluster = 1
	// Cluster2 adds disk generations and batch checksums.
	Cluster2 Cluster = 2
	// Cluster3 has the corrections that change a format or a command's result. The changelog lists them.
	Cluster3 Cluster = 3
	// Cluster4 has the formats and commands of release 0.5.0. The changelog lists them.
	Cluster4 Cluster = 4
	// Cluster5 has the corrections of release 0.6.0 that change a format or a command's result. The changelog lists them.
	Cluster5 Cluster = 5
	// MinCluster is the lowest version at which this release runs. It still reads the data of earlier ones, and migrates it.
	MinCluster = Cluster3
	// MaxCluster is the highest version that this release supports.
	MaxCluster = Cluster5
)

// ErrUnsupported is wrapped by errors that report a version or command of a later release.
var ErrUnsupported = errors.New("not supported by release " + Release)

// Etcd and EtcdCluster are the versions that Status and /version report. Kubernetes
// enables features according to them.
const (
	Etcd        = "3.7.4"
	EtcdCluster = "3.7.0"
)
