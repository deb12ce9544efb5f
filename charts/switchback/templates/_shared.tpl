{{- define "switchback.labels" -}}
app.kubernetes.io/name: switchback
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{/* The settings of every pod, given the chart as `root` and the pod's own values as `own`. */}}
{{- define "switchback.pod" -}}
automountServiceAccountToken: {{ not (empty .own.kubernetes) }}
enableServiceLinks: false
securityContext:
  runAsNonRoot: true
  runAsUser: 7400
  runAsGroup: 7400
  fsGroup: 7400
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
imagePullSecrets: {{ toJson .root.Values.image.pullSecrets }}
nodeSelector: {{ toJson .own.nodeSelector }}
tolerations: {{ toJson .own.tolerations }}
{{- end }}

{{- define "switchback.container" -}}
{{- $image := .root.Values.image -}}
{{- if kindIs "float64" $image.tag -}}
{{- fail "Put image.tag in quotes. YAML has read it as a number, which loses zeros." -}}
{{- end -}}
image: {{ printf "%s:%v" (required "Set image.repository to where you pushed the image." $image.repository) (kindIs "int64" $image.tag | ternary $image.tag ($image.tag | default .root.Chart.AppVersion)) | quote }}
securityContext:
  readOnlyRootFilesystem: true
  allowPrivilegeEscalation: false
  capabilities: {drop: [ALL]{{ if .own.allowPtrace }}, add: [SYS_PTRACE]{{ end }}}
resources: {{ toJson .own.resources }}
{{- end }}

{{- define "switchback.claim" -}}
- metadata: {name: data}
  spec:
    accessModes: [ReadWriteOnce]
    resources:
      requests: {storage: {{ .storage | quote }}}
    {{- with .storageClass }}
    storageClassName: {{ quote . }}
    {{- end }}
{{- end }}
