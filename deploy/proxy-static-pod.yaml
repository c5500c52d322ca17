# /etc/kubernetes/manifests/steadykv-proxy.yaml on each kubeadm control-plane node. Set the image
# and --endpoints, and then give kube-apiserver --etcd-servers=https://127.0.0.1:2389.
apiVersion: v1
kind: Pod
metadata:
  name: steadykv-proxy
  namespace: kube-system
  labels:
    component: steadykv-proxy
    tier: control-plane
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  priority: 2000001000
  terminationGracePeriodSeconds: 10
  securityContext:
    seccompProfile:
      type: RuntimeDefault
  containers:
    - name: proxy
      image: steadykv:local
      imagePullPolicy: IfNotPresent
      command:
        - steadykv
        - proxy
        - --endpoints=https://192.0.2.1:2379,https://192.0.2.2:2379,https://192.0.2.3:2379
        - --cacert=/etc/kubernetes/pki/etcd/ca.crt
        # Members see this certificate. Only callers with kube-apiserver's common name may use it.
        - --cert=/etc/kubernetes/pki/etcd/healthcheck-client.crt
        - --key=/etc/kubernetes/pki/etcd/healthcheck-client.key
        - --client-cert-allowed-cn=kube-apiserver-etcd-client
        - --listen-client-urls=https://127.0.0.1:2389
        - --cert-file=/etc/kubernetes/pki/etcd/server.crt
        - --key-file=/etc/kubernetes/pki/etcd/server.key
        - --trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --listen-metrics-urls=http://127.0.0.1:2391
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 2391, path: /livez}
        periodSeconds: 5
        timeoutSeconds: 5
        failureThreshold: 3
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 2391, path: /readyz}
        periodSeconds: 5
        timeoutSeconds: 5
      securityContext:
        allowPrivilegeEscalation: false
        readOnlyRootFilesystem: true
        capabilities: {drop: [ALL], add: [IPC_LOCK]}
      resources:
        requests: {cpu: 500m, memory: 256Mi}
        # The proxy derives its budgets from this limit. One response may take a quarter of it.
        limits: {memory: 4Gi}
      volumeMounts:
        - {name: certificates, mountPath: /etc/kubernetes/pki/etcd, readOnly: true}
  # The mount of a single file would keep the old certificate after its replacement, and the parent
  # directory has the keys of Kubernetes itself. A node without a member needs this client certificate,
  # and a server certificate for 127.0.0.1, from the same authority.
  volumes:
    - {name: certificates, hostPath: {path: /etc/kubernetes/pki/etcd, type: Directory}}
