# A pod annotates this once it serves, so that pods which have lost all volumes form no empty cluster.
apiVersion: v1
kind: ConfigMap
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
