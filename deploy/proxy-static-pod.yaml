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
        - --cacert=/pki/ca.crt
        # This is kube-apiserver's certificate, and only callers that present it are served.
        - --cert=/pki/client.crt
        - --key=/pki/client.key
        - --listen-client-urls=https://127.0.0.1:2389
        - --cert-file=/pki/server.crt
        - --key-file=/pki/server.key
        - --trusted-ca-file=/pki/ca.crt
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
        - {name: authority, mountPath: /pki/ca.crt, readOnly: true}
        - {name: client-certificate, mountPath: /pki/client.crt, readOnly: true}
        - {name: client-key, mountPath: /pki/client.key, readOnly: true}
        - {name: server-certificate, mountPath: /pki/server.crt, readOnly: true}
        - {name: server-key, mountPath: /pki/server.key, readOnly: true}
  # Single files keep the authorities' keys out of the pod. A node without a member
  # needs a server certificate for 127.0.0.1 from the same authority.
  volumes:
    - {name: authority, hostPath: {path: /etc/kubernetes/pki/etcd/ca.crt, type: File}}
    - {name: client-certificate, hostPath: {path: /etc/kubernetes/pki/apiserver-etcd-client.crt, type: File}}
    - {name: client-key, hostPath: {path: /etc/kubernetes/pki/apiserver-etcd-client.key, type: File}}
    - {name: server-certificate, hostPath: {path: /etc/kubernetes/pki/etcd/server.crt, type: File}}
    - {name: server-key, hostPath: {path: /etc/kubernetes/pki/etcd/server.key, type: File}}
