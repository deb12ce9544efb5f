{{- range $key, $agent := .Values.agents }}
{{- with $own := $agent.kubernetes }}
{{- $name := printf "%s-agent-%s" $.Release.Name $key }}
{{- $namespace := .namespace | default $.Release.Namespace }}
{{- $groups := dict "hpa" "autoscaling" "configmap" "" "deployment" "apps" "statefulset" "apps" }}
{{- $scales := hasPrefix "hpa/" .object }}
{{- $workloads := .workloads | default ($scales | ternary (list (printf "deployment/%s" (base .object))) list) }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ $name }}
  labels: {{- include "switchback.labels" $ | nindent 4 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata:
  name: {{ $name }}
  namespace: {{ quote $namespace }}
  labels: {{- include "switchback.labels" $ | nindent 4 }}
rules:
  # For what is serving, and what dies. RBAC cannot narrow this by label.
  - {apiGroups: [""], resources: [pods], verbs: [list, watch]}
  {{- range $each := prepend $workloads .object }}
  {{- $changes := or (not $scales) (eq $each $own.object) }}
  {{- if hasKey $groups (dir $each) }}
  - apiGroups: [{{ get $groups (dir $each) | quote }}]
    resources: [{{ dir $each | replace "hpa" "horizontalpodautoscaler" }}s]
  {{- else if $scales }}
  {{- $kind := splitn "." 2 (dir $each) }}
  - apiGroups: [{{ quote $kind._1 }}]
    resources: [{{ $kind._0 }}/scale]
  {{- else }}
  {{- fail (printf "%s is no deployment or statefulset. Only an hpa's workload may be of another kind." $each) }}
  {{- end }}
    resourceNames: [{{ base $each | quote }}]
    verbs: [get{{ if $changes }}, patch{{ end }}]
  {{- if and $changes (hasPrefix "statefulset/" $each) }}
  # A StatefulSet does not replace a pod that treatment has broken, even once it is back on control.
  - apiGroups: [""]
    resources: [pods]
    resourceNames: [{{ range until (int ($own.maxPods | default 100)) }}{{ base $each }}-{{ . }}, {{ end }}]
    verbs: [delete]
  {{- end }}
  {{- end }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata:
  name: {{ $name }}
  namespace: {{ quote $namespace }}
  labels: {{- include "switchback.labels" $ | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects:
  - {kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote $.Release.Namespace }}}
{{- end }}
{{- end }}
