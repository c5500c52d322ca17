{{- $name := include "steadykv.name" . }}
{{- $domain := include "steadykv.domain" . }}
{{- $clientScheme := ternary "http" "https" (empty .Values.tls.clientSecret) }}
{{- $peerScheme := ternary "http" "https" (empty .Values.tls.peerSecret) -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
spec:
  replicas: {{ .Values.replicas }}
  serviceName: {{ $name }}-members
  # No member is ready without a quorum. An update still replaces one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {{ include "steadykv.labels" . }}
  template:
    metadata:
      labels: {{ include "steadykv.labels" . }}
      annotations: {{ toJson .Values.podAnnotations }}
    spec:
      serviceAccountName: {{ $name }}
      # A Service named etcd would set ETCD_* variables.
      enableServiceLinks: false
      # A member keeps running while the quorum needs it. Otherwise it stops within seconds.
      terminationGracePeriodSeconds: 86400
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      priorityClassName: {{ .Values.priorityClassName | quote }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: {{ .Values.zoneSpread }}
          labelSelector:
            matchLabels: {{ include "steadykv.labels" . }}
      {{- if not .Values.allowSharedNode }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{ include "steadykv.labels" . }}
      {{- end }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: steadykv
          image: {{ .Values.image | quote }}
          command: [steadykv, pod, --]
          args:
            - --name=$(POD_NAME)
            - --zone=$(POD_ZONE)
            - --data-dir=/var/lib/steadykv
            - --marker-dir=/run/steadykv/markers
            - --initial-cluster-token={{ $domain }}
            - --listen-client-urls={{ $clientScheme }}://0.0.0.0:2379
            - --advertise-client-urls={{ $clientScheme }}://$(POD_NAME).{{ $domain }}:2379
            - --listen-peer-urls={{ $peerScheme }}://0.0.0.0:2380
            - --initial-advertise-peer-urls={{ $peerScheme }}://$(POD_NAME).{{ $domain }}:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            {{- if .Values.tls.clientSecret }}
            - --cert-file=/run/client-tls/tls.crt
            - --key-file=/run/client-tls/tls.key
            - --trusted-ca-file=/run/client-tls/ca.crt
            - --client-cert-auth
            {{- end }}
            {{- if .Values.tls.peerSecret }}
            - --peer-cert-file=/run/peer-tls/tls.crt
            - --peer-key-file=/run/peer-tls/tls.key
            - --peer-trusted-ca-file=/run/peer-tls/ca.crt
            - --peer-client-cert-auth
            # A certificate cannot name a pod's address, so its name identifies a peer.
            - --peer-skip-client-san-verification
            - --peer-cert-allowed-hostname={{ $name }}-0.{{ $domain }}
            {{- end }}
            {{- range .Values.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            # Empty unless Kubernetes copies the node's topology labels to its pods.
            - name: POD_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            # A pod has no durable host. It lists every member instead, so it founds no cluster while one has data.
            - {name: ETCD_HOST_RECORD_DIR, value: /run/steadykv/host}
            # These are for `steadykv pod`, and for `kubectl exec POD -- steadykv status`.
            - {name: ETCDCTL_ENDPOINTS, value: "{{ $clientScheme }}://$(POD_NAME).{{ $domain }}:2379"}
            {{- if .Values.tls.clientSecret }}
            - {name: ETCDCTL_CERT, value: /run/client-tls/tls.crt}
            - {name: ETCDCTL_KEY, value: /run/client-tls/tls.key}
            - {name: ETCDCTL_CACERT, value: /run/client-tls/ca.crt}
            {{- end }}
            {{- with .Values.rootPasswordSecret }}
            - {name: ETCDCTL_USER, value: root}
            - name: ETCDCTL_PASSWORD
              valueFrom: {secretKeyRef: {name: {{ quote . }}, key: password}}
            {{- end }}
            {{- with .Values.extraEnv }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer-tcp, containerPort: 2380}
            - {name: peer-udp, containerPort: 2380, protocol: UDP}
            - {name: metrics, containerPort: 2381}
          # /livez passes while the member loads, catches up or has no quorum.
          startupProbe:
            httpGet: {port: metrics, path: /livez}
            periodSeconds: 2
            timeoutSeconds: 15
            failureThreshold: 120
            terminationGracePeriodSeconds: 45
          livenessProbe:
            httpGet: {port: metrics, path: /livez}
            periodSeconds: 10
            timeoutSeconds: 15
            failureThreshold: 8
            terminationGracePeriodSeconds: 45
          readinessProbe:
            httpGet: {port: metrics, path: /readyz}
            periodSeconds: 1
            timeoutSeconds: 5
            failureThreshold: 3
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/steadykv}
            - {name: markers, mountPath: /run/steadykv}
            {{- if .Values.tls.clientSecret }}
            - {name: client-tls, mountPath: /run/client-tls, readOnly: true}
            {{- end }}
            {{- if .Values.tls.peerSecret }}
            - {name: peer-tls, mountPath: /run/peer-tls, readOnly: true}
            {{- end }}
      volumes:
        # It outlasts a container. A new pod counts as a reboot.
        - name: markers
          emptyDir: {medium: Memory}
        {{- with .Values.tls.clientSecret }}
        - name: client-tls
          secret: {secretName: {{ quote . }}}
        {{- end }}
        {{- with .Values.tls.peerSecret }}
        - name: peer-tls
          secret: {secretName: {{ quote . }}}
        {{- end }}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storage.className }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.storage.size | quote }}}
