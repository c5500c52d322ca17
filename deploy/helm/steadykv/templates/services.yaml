apiVersion: v1
kind: Service
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
spec:
  selector: {{ include "steadykv.labels" . }}
  ports:
    - {name: client, port: 2379}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ include "steadykv.name" . }}-members
  namespace: {{ .Release.Namespace | quote }}
  labels: {{ include "steadykv.labels" . }}
spec:
  clusterIP: None
  # A member becomes ready only after its peers have reached it.
  publishNotReadyAddresses: true
  selector: {{ include "steadykv.labels" . }}
  ports:
    - {name: client, port: 2379}
    - {name: peer-tcp, port: 2380}
    - {name: peer-udp, port: 2380, protocol: UDP}
    - {name: metrics, port: 2381}
