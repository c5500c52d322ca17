apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{ include "steadykv.labels" . }}
