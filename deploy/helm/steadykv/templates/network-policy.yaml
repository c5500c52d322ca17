{{- if .Values.networkPolicy.enabled }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
spec:
  podSelector:
    matchLabels: {{ include "steadykv.labels" . }}
  policyTypes: [Ingress]
  ingress:
    # Without UDP, a lossy link is not masked.
    - ports: [{port: 2380, protocol: TCP}, {port: 2380, protocol: UDP}, {port: 2379, protocol: TCP}]
      from:
        - podSelector:
            matchLabels: {{ include "steadykv.labels" . }}
    - ports: [{port: 2379, protocol: TCP}]
      from:
        - podSelector:
            matchLabels: { {{- include "steadykv.name" . }}-client: "true"}
        {{- with .Values.networkPolicy.clients }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
    - ports: [{port: 2381, protocol: TCP}]
      from: {{ toJson .Values.networkPolicy.monitoring }}
{{- end }}
