# A pod annotates this once it serves, so that pods which have lost all volumes form no empty cluster.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ include "steadykv.name" . }}-formation
  namespace: {{ .Release.Namespace | quote }}
  labels: {{ include "steadykv.labels" . }}
