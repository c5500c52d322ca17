package kubernetes

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path/filepath"
	"testing"

	"steadykv.example/steadykv/internal/testing/testcert"
	"steadykv.example/steadykv/test/harness"
)

func TestAPIServerKeepsItsObjectsOnEtcdAndBack(t *testing.T) {
	harness.FindProgram(t, "kube-apiserver", installationHint)
	authority := testcert.NewAuthority(t)
	var expectedItems string
	// checkAndCreateSecret compares the objects, with their resource versions, to those of its previous call.
	checkAndCreateSecret := func(cluster *harness.Cluster, name string) {
		server := startAPIServer(t, authority, cluster.Endpoints())
		listItems := func() string {
			body, err := server.request(t.Context(), http.MethodGet, "/api/v1/secrets", nil)
			harness.RequireNoError(t, err)
			var list struct{ Items json.RawMessage }
			harness.RequireNoError(t, json.Unmarshal(body, &list))
			return string(list.Items)
		}
		if items := listItems(); expectedItems != "" && items != expectedItems {
			t.Fatalf("before the creation of %s, the secrets are %s, expected %s", name, items, expectedItems)
		}
		server.requireKubectlOutput("created", "", "create", "namespace", name)
		server.requireKubectlOutput(fmt.Sprintf("secret/%s created", name), "", "--namespace", name, "create", "secret", "generic", name, "--from-literal=key=value")
		expectedItems = listItems()
	}
	source, path := harness.StartCluster(t, harness.Options{}), filepath.Join(t.TempDir(), "backup.db")
	checkAndCreateSecret(source, "before")
	harness.RunCommand(t, source.NewEtcdctl("snapshot", "save", path))
	etcd := harness.RestoreEtcd(t, harness.Etcd37, path, "--bump-revision=1000000000", "--mark-compacted")
	checkAndCreateSecret(etcd, "on-etcd")
	checkAndCreateSecret(etcd.ImportSnapshot(), "after")
}
