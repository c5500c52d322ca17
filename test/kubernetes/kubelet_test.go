package kubernetes

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"steadykv.example/steadykv/internal/base/localcluster"
	"steadykv.example/steadykv/internal/base/wait"
	"steadykv.example/steadykv/test/harness"
)

const (
	chartNamespace = "store"
	namespacePath  = "/api/v1/namespaces/" + chartNamespace
	// bridgeAddress is the test's address in the pods' network.
	bridgeAddress   = "10.213.0.1"
	podPollInterval = 200 * time.Millisecond
)

// processKubelet stands in for the scheduler, the kubelet and cluster DNS. It runs the container of each pod as a process
// with the pod's user, volumes and probes, in its own network and mount namespaces. It enforces no NetworkPolicy or resource limit.
type processKubelet struct {
	*apiServer
	program, stateDirectory string

	mutex sync.Mutex
	// pods has the last listing, and addresses the address of each running pod by host name.
	pods      map[types.UID]corev1.Pod
	addresses map[string]string
	// pendingPrefix, unless empty, begins the names of the pods that are not started.
	pendingPrefix string
}

func runShell(t *testing.T, script string) {
	if output, err := exec.Command("sh", "-ec", script).CombinedOutput(); err != nil {
		t.Errorf("%s: %v: %s", script, err, output)
	}
}

// createPodNetwork requires harness.RunInPrivateNetwork, whose mounts and devices end with the process.
func createPodNetwork(t *testing.T) {
	runShell(t, "mount -t tmpfs tmpfs /run; ip link add pods address 02:00:00:00:00:01 type bridge; ip address add "+bridgeAddress+"/24 dev pods; ip link set pods up")
}

func startKubelet(server *apiServer) *processKubelet {
	t := server.t
	k := &processKubelet{apiServer: server, program: harness.BuildSteadykv(t), stateDirectory: t.TempDir(), addresses: map[string]string{}}
	k.setAddress("localhost", "127.0.0.1")
	var workers sync.WaitGroup
	workers.Go(func() {
		started := map[types.UID]bool{}
		for wait.Sleep(t.Context(), podPollInterval) == nil {
			for _, pod := range k.listPods() {
				if !started[pod.UID] {
					started[pod.UID] = true
					hostNumber := len(started) + 1
					workers.Go(func() { k.runPod(pod, hostNumber) })
				}
			}
		}
	})
	t.Cleanup(workers.Wait)
	return k
}

// exchangeJSON sends body, unless it is nil, and decodes the response into result, unless that is nil.
func (s *apiServer) exchangeJSON(method, path string, body, result any) error {
	var encoded []byte
	if body != nil {
		encoded, _ = json.Marshal(body) // The API's types can be encoded.
	}
	response, err := s.request(s.t.Context(), method, path, encoded)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(response, result)
}

func (k *processKubelet) reportError(err error) {
	if err != nil && k.t.Context().Err() == nil {
		k.t.Error(err)
	}
}

// listPods returns the pods that can be scheduled.
func (k *processKubelet) listPods() []corev1.Pod {
	var list corev1.PodList
	k.reportError(k.exchangeJSON(http.MethodGet, namespacePath+"/pods", nil, &list))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pods = map[types.UID]corev1.Pod{}
	for _, pod := range list.Items {
		k.pods[pod.UID] = pod
	}
	return slices.DeleteFunc(list.Items, func(pod corev1.Pod) bool {
		return k.pendingPrefix != "" && strings.HasPrefix(pod.Name, k.pendingPrefix)
	})
}

func (k *processKubelet) setPendingPrefix(prefix string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.pendingPrefix = prefix
}

// setAddress updates the pods' /etc/hosts. An empty address removes host.
func (k *processKubelet) setAddress(host, address string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.addresses[host] = address
	var content strings.Builder
	for host, address := range k.addresses {
		fmt.Fprintln(&content, address, host)
	}
	k.reportError(os.WriteFile(filepath.Join(k.stateDirectory, "hosts"), []byte(content.String()), 0o644))
}

// waitForDeletion returns once pod is deleted, or ctx ends. isForced is set if it has no grace period.
func (k *processKubelet) waitForDeletion(ctx context.Context, pod corev1.Pod) (isForced bool) {
	for wait.Sleep(ctx, podPollInterval) == nil {
		k.mutex.Lock()
		current, exists := k.pods[pod.UID]
		k.mutex.Unlock()
		if !exists || current.DeletionTimestamp != nil {
			return !exists
		}
	}
	return true
}

func (k *processKubelet) runPod(pod corev1.Pod, hostNumber int) {
	path, host := namespacePath+"/pods/"+pod.Name, fmt.Sprintf("%s.%s.%s.svc.cluster.local", pod.Spec.Hostname, pod.Spec.Subdomain, pod.Namespace)
	pod.Status.PodIP = fmt.Sprint("10.213.0.", hostNumber)
	network := fmt.Sprint("pod", hostNumber)
	k.reportError(k.exchangeJSON(http.MethodPost, path+"/binding", corev1.Binding{ObjectMeta: metav1.ObjectMeta{Name: pod.Name}, Target: corev1.ObjectReference{Name: "node"}}, nil))
	runShell(k.t, fmt.Sprintf(`ip netns add %[1]s; ip link add %[1]s type veth peer name eth0 netns %[1]s; ip link set %[1]s master pods up
		ip -n %[1]s address add %[2]s/24 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up`, network, pod.Status.PodIP))
	k.setAddress(host, pod.Status.PodIP)
	k.runContainer(pod, k.buildCommand(pod, network))
	k.setAddress(host, "")
	runShell(k.t, "ip link delete "+network)
	// A forced deletion has removed the pod already.
	_ = k.exchangeJSON(http.MethodDelete, path, metav1.DeleteOptions{GracePeriodSeconds: new(int64), Preconditions: &metav1.Preconditions{UID: &pod.UID}}, nil)
}

// runContainer fails the test where a kubelet would restart or kill the container.
func (k *processKubelet) runContainer(pod corev1.Pod, command *exec.Cmd) {
	var log strings.Builder
	command.Stdout, command.Stderr = &log, &log
	if err := command.Start(); err != nil {
		k.reportError(err)
		return
	}
	running, reportExit := context.WithCancelCause(context.Background())
	go func() { reportExit(command.Wait()) }()
	k.t.Cleanup(func() {
		<-running.Done()
		if k.t.Failed() {
			k.t.Logf("end of the log of %s at %s:\n%s", pod.Name, pod.Status.PodIP, log.String()[max(0, log.Len()-logTailBytes/2):])
		}
	})
	probing, stopProbes := context.WithCancel(running)
	var probes sync.WaitGroup
	probes.Go(func() { k.runProbes(probing, pod) })
	isForced := k.waitForDeletion(running, pod)
	stopProbes()
	probes.Wait()
	if running.Err() != nil {
		k.reportError(fmt.Errorf("%s exited without a deletion: %w", pod.Name, context.Cause(running)))
	}
	if !isForced {
		k.reportError(command.Process.Signal(syscall.SIGTERM))
		_ = wait.Sleep(running, time.Duration(*pod.Spec.TerminationGracePeriodSeconds)*time.Second) // The exit ends it.
		if command.ProcessState == nil || !command.ProcessState.Success() {
			k.reportError(fmt.Errorf("%s did not exit with status 0 within its grace period", pod.Name))
		}
	}
	_ = command.Process.Kill() // It may have exited.
	<-running.Done()
}

// runProbes publishes the readiness of pod until ctx ends.
func (k *processKubelet) runProbes(ctx context.Context, pod corev1.Pod) {
	container := pod.Spec.Containers[0]
	// repeatProbe calls report with each success, and with each failure from the threshold on, while that returns true.
	repeatProbe := func(probe *corev1.Probe, report func(isSuccess bool) bool) {
		port := container.Ports[slices.IndexFunc(container.Ports, func(port corev1.ContainerPort) bool { return port.Name == probe.HTTPGet.Port.StrVal })]
		client := &http.Client{Timeout: time.Duration(probe.TimeoutSeconds) * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
		for failureCount := int32(0); wait.Sleep(ctx, time.Duration(probe.PeriodSeconds)*time.Second) == nil; {
			_, err := localcluster.SendRequest(ctx, client, http.MethodGet, fmt.Sprintf("http://%s:%d%s", pod.Status.PodIP, port.ContainerPort, probe.HTTPGet.Path), nil)
			failureCount++
			if err == nil {
				failureCount = 0
			}
			if (err == nil || failureCount >= probe.FailureThreshold) && !report(err == nil) {
				return
			}
		}
	}
	requireSuccess := func(isSuccess bool) bool {
		if !isSuccess {
			k.reportError(fmt.Errorf("a startup or liveness probe of %s failed", pod.Name))
		}
		return isSuccess
	}
	repeatProbe(container.StartupProbe, func(isSuccess bool) bool { return !requireSuccess(isSuccess) })
	var liveness sync.WaitGroup
	defer liveness.Wait()
	liveness.Go(func() { repeatProbe(container.LivenessProbe, requireSuccess) })
	wasReady := false
	repeatProbe(container.ReadinessProbe, func(isReady bool) bool {
		if isReady != wasReady && k.publishReadiness(pod, isReady) == nil {
			wasReady = isReady
		}
		return true
	})
}

func (k *processKubelet) publishReadiness(pod corev1.Pod, isReady bool) error {
	condition := corev1.PodCondition{Type: corev1.PodReady, Status: corev1.ConditionFalse, LastTransitionTime: metav1.Now()}
	if isReady {
		condition.Status = corev1.ConditionTrue
	}
	pod.ResourceVersion, pod.Status.Phase, pod.Status.Conditions = "", corev1.PodRunning, []corev1.PodCondition{condition}
	return k.exchangeJSON(http.MethodPut, namespacePath+"/pods/"+pod.Name+"/status", pod, nil)
}

func (k *processKubelet) readSecret(name string) map[string][]byte {
	var secret corev1.Secret
	k.reportError(k.exchangeJSON(http.MethodGet, namespacePath+"/secrets/"+name, nil, &secret))
	return secret.Data
}

func (k *processKubelet) getClaimDirectory(claimName string) string {
	return filepath.Join(k.stateDirectory, claimName)
}

// bindClaim stands in for the volume controller, with a storage class that binds at the first use.
func (k *processKubelet) bindClaim(name string) {
	path := namespacePath + "/persistentvolumeclaims/" + name
	var claim corev1.PersistentVolumeClaim
	k.reportError(k.exchangeJSON(http.MethodGet, path, nil, &claim))
	claim.ResourceVersion, claim.Status.Phase = "", corev1.ClaimBound
	k.reportError(k.exchangeJSON(http.MethodPut, path+"/status", claim, nil))
}

// prepareVolume returns the directory of volume, with the permissions that a kubelet gives an emptyDir.
func (k *processKubelet) prepareVolume(pod corev1.Pod, volume corev1.Volume) string {
	directory := filepath.Join(k.stateDirectory, string(pod.UID), volume.Name)
	var files map[string][]byte
	switch {
	case volume.PersistentVolumeClaim != nil:
		k.bindClaim(volume.PersistentVolumeClaim.ClaimName)
		directory = k.getClaimDirectory(volume.PersistentVolumeClaim.ClaimName)
	case volume.Secret != nil:
		files = k.readSecret(volume.Secret.SecretName)
	case volume.Projected != nil:
		var token authenticationv1.TokenRequest
		k.reportError(k.exchangeJSON(http.MethodPost, namespacePath+"/serviceaccounts/"+pod.Spec.ServiceAccountName+"/token", token, &token))
		authority, err := os.ReadFile(k.authority.CertFile)
		k.reportError(err)
		files = map[string][]byte{"token": []byte(token.Status.Token), "ca.crt": authority, "namespace": []byte(pod.Namespace)}
	}
	runShell(k.t, "mkdir -p -m 777 "+directory)
	for name, content := range files {
		k.reportError(os.WriteFile(filepath.Join(directory, name), content, 0o644))
	}
	return directory
}

func (k *processKubelet) buildCommand(pod corev1.Pod, network string) *exec.Cmd {
	container := pod.Spec.Containers[0]
	script := fmt.Sprintf("mount --bind %s/hosts /etc/hosts; mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /var/lib; mkdir /run/bin; touch /run/bin/steadykv; mount --bind %s /run/bin/steadykv\n",
		k.stateDirectory, k.program)
	for _, mount := range container.VolumeMounts {
		volume := pod.Spec.Volumes[slices.IndexFunc(pod.Spec.Volumes, func(volume corev1.Volume) bool { return volume.Name == mount.Name })]
		script += fmt.Sprintf("mkdir -p %[2]s; mount --bind %[1]s %[2]s\n", k.prepareVolume(pod, volume), mount.MountPath)
	}
	script += fmt.Sprintf(`cd /; exec setpriv --reuid=%d --regid=%d --clear-groups --pdeathsig=KILL "$@"`, *pod.Spec.SecurityContext.RunAsUser, *pod.Spec.SecurityContext.RunAsGroup)

	serverURL, err := url.Parse(k.url)
	k.reportError(err)
	environment := []string{"PATH=/run/bin:/usr/bin:/bin:/usr/sbin:/sbin", "KUBERNETES_SERVICE_HOST=" + serverURL.Hostname(), "KUBERNETES_SERVICE_PORT=" + serverURL.Port()}
	fields := map[string]string{"metadata.name": pod.Name}
	var references []string
	for _, variable := range container.Env {
		value := strings.NewReplacer(references...).Replace(variable.Value)
		if source := variable.ValueFrom; source != nil && source.FieldRef != nil {
			value = fields[source.FieldRef.FieldPath]
		} else if source != nil {
			value = string(k.readSecret(source.SecretKeyRef.Name)[source.SecretKeyRef.Key])
		}
		environment, references = append(environment, variable.Name+"="+value), append(references, "$("+variable.Name+")", value)
	}
	// `ip netns exec` also creates a mount namespace.
	command := exec.CommandContext(k.t.Context(), "ip", "netns", "exec", network, "sh", "-ec", script, "sh")
	for _, argument := range slices.Concat(container.Command, container.Args) {
		command.Args = append(command.Args, strings.NewReplacer(references...).Replace(argument))
	}
	command.Env = environment
	return command
}

// listReadyAddresses returns the endpoints of the chart's client Service.
func (k *processKubelet) listReadyAddresses() (addresses []string) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	for _, pod := range k.pods {
		isReady := slices.ContainsFunc(pod.Status.Conditions, func(condition corev1.PodCondition) bool {
			return condition.Type == corev1.PodReady && condition.Status == corev1.ConditionTrue
		})
		if isReady && pod.DeletionTimestamp == nil {
			addresses = append(addresses, pod.Status.PodIP+":2379")
		}
	}
	slices.Sort(addresses)
	return addresses
}
