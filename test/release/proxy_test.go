package release_test

import (
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	corev1 "k8s.io/api/core/v1"
	"sigs.k8s.io/yaml"

	"steadykv.example/steadykv/internal/base/config"
	"steadykv.example/steadykv/test/harness"
)

func TestProxyPodHasSafeFlagsAndItsFiles(t *testing.T) {
	var pod corev1.Pod
	harness.RequireNoError(t, yaml.UnmarshalStrict([]byte(readRepositoryFile(t, "deploy/proxy-static-pod.yaml")), &pod))
	container := pod.Spec.Containers[0]
	settings, err := config.LoadProxy(container.Command[2:])
	harness.RequireNoError(t, err)
	if len(settings.Notices) > 0 || settings.AllowsAnyCaller {
		t.Errorf("Notices=%v and AllowsAnyCaller=%t, expected neither", settings.Notices, settings.AllowsAnyCaller)
	}
	for path, probe := range map[string]*corev1.Probe{"/livez": container.LivenessProbe, "/readyz": container.ReadinessProbe} {
		if probe.HTTPGet.Path != path || probe.HTTPGet.Port.String() != settings.ListenMetricsURLs[0].Port() {
			t.Errorf("probe is %v, expected %s on the metrics port", probe.HTTPGet, path)
		}
	}
	if names := settings.ClientTLS.AllowedCommonNames; !slices.Equal(names, []string{"kube-apiserver-etcd-client"}) {
		t.Errorf("AllowedCommonNames=%q, expected only that of kube-apiserver", names)
	}
	// A single file would not be replaced in the pod, and the parent directory has the keys of Kubernetes.
	const directory = "/etc/kubernetes/pki/etcd"
	if mounts, volumes := container.VolumeMounts, pod.Spec.Volumes; len(mounts) != 1 || len(volumes) != 1 ||
		mounts[0].Name != volumes[0].Name || mounts[0].MountPath != directory || !mounts[0].ReadOnly || volumes[0].HostPath.Path != directory {
		t.Errorf("mounts=%v and volumes=%v, expected only %s, read-only", mounts, volumes, directory)
	}
	for _, side := range []config.TLS{settings.ClientTLS, settings.MemberTLS} {
		for _, path := range []string{side.CertFile, side.KeyFile, side.TrustedCAFile} {
			if filepath.Dir(path) != directory {
				t.Errorf("%q is not mounted", path)
			}
		}
	}
}

func TestProxyPageMatchesFlagsAndMetrics(t *testing.T) {
	page := readRepositoryFile(t, "docs/proxy.md")
	examples := regexp.MustCompile(`(?m)(?:^steadykv proxy |PROXY_FLAGS=)([^'\n]+)`).FindAllStringSubmatch(strings.ReplaceAll(page, "\\\n", ""), -1)
	if len(examples) == 0 {
		t.Error("the page has no example")
	}
	for _, example := range examples {
		if _, err := config.LoadProxy(strings.Fields(example[1])); err != nil {
			t.Errorf("%q: %v", example[0], err)
		}
	}
	cluster := harness.StartCluster(t, harness.Options{})
	listNames := func(text string) []string {
		return slices.Compact(slices.Sorted(slices.Values(regexp.MustCompile(`steadykv_proxy_\w+`).FindAllString(text, -1))))
	}
	if exported, documented := listNames(string(cluster.GetHTTP(cluster.StartProxy(), "/metrics"))), listNames(page); !slices.Equal(exported, documented) {
		t.Errorf("the proxy exports %q, and the page names %q", exported, documented)
	}
}
