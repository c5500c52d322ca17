package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestLoadMembershipReadsTheServersSources(t *testing.T) {
	const cluster = "a=http://127.0.0.1:1,b=http://127.0.0.1:2"
	path := filepath.Join(t.TempDir(), "config.yaml")
	if err := os.WriteFile(path, []byte("name: b\ndata-dir: configured\ninitial-cluster: "+cluster+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, environment := range [][]string{
		{"ETCD_NAME=b", "ETCD_DATA_DIR=configured", "ETCD_INITIAL_CLUSTER=" + cluster},
		{"ETCD_CONFIG_FILE=" + path, "ETCD_DATA_DIR=ignored"},
	} {
		for expected, arguments := range map[string][]string{"configured": nil, "explicit": {"--data-dir=explicit"}} {
			settings, err := LoadMembership(arguments, environment)
			if err != nil {
				t.Fatal(err)
			}
			if settings.DataDirectory != expected || settings.Name != "b" || len(settings.InitialCluster) != 2 {
				t.Errorf("%q with %q gives member %q of %v in %q, expected b of 2 members in %q",
					environment, arguments, settings.Name, settings.InitialCluster, settings.DataDirectory, expected)
			}
		}
	}
}

func TestDefaultDirectoryOfRestoreIsTheOneThatTheServerOpens(t *testing.T) {
	for existing, expected := range map[string]string{"other": "default.etcd", "default.steadykv": "default.steadykv"} {
		t.Chdir(t.TempDir())
		if err := os.Mkdir(existing, 0o700); err != nil {
			t.Fatal(err)
		}
		if settings, err := LoadMembership(nil, nil); err != nil || settings.DataDirectory != expected {
			t.Errorf("beside %q, LoadMembership returned %+v and %v, expected the directory %q", existing, settings, err, expected)
		}
	}
}
