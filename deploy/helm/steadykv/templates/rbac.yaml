# The members read the replica count, so that scaling restarts none of them.
apiVersion: v1
kind: ServiceAccount
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
rules:
  - apiGroups: [apps]
    resources: [statefulsets, statefulsets/scale]
    resourceNames: [{{ include "steadykv.name" . }}]
    verbs: [get]
  # An empty first pod founds no cluster beside a claim beyond the replica count.
  - apiGroups: [""]
    resources: [persistentvolumeclaims]
    verbs: [list]
  # A pod creates this record once it serves, so that pods which have lost all volumes form no empty cluster. The service account and the StatefulSet own it.
  # The admission plugin OwnerReferencesPermissionEnforcement requires `delete` for a change of the owners.
  - apiGroups: [""]
    resources: [configmaps]
    resourceNames: [{{ include "steadykv.name" . }}-formation]
    verbs: [get, create, patch, delete]
  - apiGroups: [""]
    resources: [serviceaccounts]
    resourceNames: [{{ include "steadykv.name" . }}]
    verbs: [get]
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  {{- include "steadykv.metadata" . | nindent 2 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ include "steadykv.name" . }}}
subjects:
  - {kind: ServiceAccount, name: {{ include "steadykv.name" . }}, namespace: {{ .Release.Namespace | quote }}}
