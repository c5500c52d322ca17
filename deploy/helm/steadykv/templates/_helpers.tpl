{{/* The StatefulSet controller appends 11 characters to this name in a label value, which has at most 63. */}}
{{- define "steadykv.name" -}}
{{ ternary .Release.Name (printf "%s-steadykv" .Release.Name) (contains "steadykv" .Release.Name) | trunc 52 | trimSuffix "-" }}
{{- end }}

{{- define "steadykv.domain" -}}
{{ include "steadykv.name" . }}-members.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{- define "steadykv.labels" -}}
{app.kubernetes.io/name: steadykv, app.kubernetes.io/instance: {{ .Release.Name | quote }}}
{{- end }}

{{- define "steadykv.metadata" -}}
name: {{ include "steadykv.name" . }}
namespace: {{ .Release.Namespace | quote }}
labels: {{ include "steadykv.labels" . }}
{{- end }}
