# Replaces /etc/kubernetes/manifests/etcd.yaml on a kubeadm control-plane node.
# Set the image, the node's name (node1) and address (192.0.2.1), and --initial-cluster.
apiVersion: v1
kind: Pod
metadata:
  # kubeadm finds the members by this name, these labels and this annotation.
  name: etcd
  namespace: kube-system
  labels:
    component: etcd
    tier: control-plane
  annotations:
    kubeadm.kubernetes.io/etcd.advertise-client-urls: https://192.0.2.1:2379
spec:
  hostNetwork: true
  priorityClassName: system-node-critical
  priority: 2000001000
  securityContext:
    seccompProfile:
      type: RuntimeDefault
  containers:
    - name: etcd
      image: steadykv:local
      imagePullPolicy: IfNotPresent
      command:
        - steadykv
        - --name=node1
        - --data-dir=/var/lib/etcd
        - --previous-data-dir=/var/lib/steadykv
        - --marker-dir=/run/steadykv
        - --listen-client-urls=https://127.0.0.1:2379,https://192.0.2.1:2379
        - --advertise-client-urls=https://192.0.2.1:2379
        - --listen-peer-urls=https://192.0.2.1:2380
        - --initial-advertise-peer-urls=https://192.0.2.1:2380
        - --initial-cluster=node1=https://192.0.2.1:2380
        - --listen-metrics-urls=http://127.0.0.1:2381
        - --metrics=extensive
        - --watch-progress-notify-interval=5s
        - --cert-file=/etc/kubernetes/pki/etcd/server.crt
        - --key-file=/etc/kubernetes/pki/etcd/server.key
        - --trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --client-cert-auth=true
        - --peer-cert-file=/etc/kubernetes/pki/etcd/peer.crt
        - --peer-key-file=/etc/kubernetes/pki/etcd/peer.key
        - --peer-trusted-ca-file=/etc/kubernetes/pki/etcd/ca.crt
        - --peer-client-cert-auth=true
      env:
        # Release 0.4.0 would refuse the flag.
        - {name: ETCD_HOST_RECORD_DIR, value: /var/lib/steadykv-host}
      # /livez passes while the member loads or catches up. kubeadm's own startup
      # probe uses /readyz, and would kill such a member.
      startupProbe:
        httpGet: {host: 127.0.0.1, port: 2381, path: /livez}
        periodSeconds: 2
        timeoutSeconds: 15
        failureThreshold: 120
      livenessProbe:
        httpGet: {host: 127.0.0.1, port: 2381, path: /livez}
        periodSeconds: 10
        timeoutSeconds: 15
        failureThreshold: 8
      readinessProbe:
        httpGet: {host: 127.0.0.1, port: 2381, path: /readyz}
        periodSeconds: 1
        timeoutSeconds: 15
        failureThreshold: 3
      securityContext:
        capabilities: {add: [IPC_LOCK]}
      resources:
        # See "Sizing" in docs/installation.md.
        requests: {cpu: "1", memory: 2Gi}
      volumeMounts:
        - {name: etcd-data, mountPath: /var/lib/etcd}
        - {name: previous-data, mountPath: /var/lib/steadykv}
        - {name: markers, mountPath: /run/steadykv}
        - {name: host-records, mountPath: /var/lib/steadykv-host}
        - {name: certificates, mountPath: /etc/kubernetes/pki/etcd, readOnly: true}
  volumes:
    # kubeadm reset deletes the data only under this name, and at the path of its etcd.local.dataDir.
    - name: etcd-data
      hostPath: {path: /var/lib/etcd, type: DirectoryOrCreate}
    # The manifests of releases up to 0.3.0 keep the data here. The member refuses to start until it is moved.
    - name: previous-data
      hostPath: {path: /var/lib/steadykv, type: DirectoryOrCreate}
    # The host's tmpfs outlives the container and the pod. An emptyDir would be
    # deleted at each change of this manifest.
    - name: markers
      hostPath: {path: /dev/shm/steadykv, type: DirectoryOrCreate}
    # By this record a wiped first node waits for its peers. It does not apply after kubeadm init has created a new authority.
    - name: host-records
      hostPath: {path: /var/lib/steadykv-host, type: DirectoryOrCreate}
    - name: certificates
      hostPath: {path: /etc/kubernetes/pki/etcd, type: Directory}
