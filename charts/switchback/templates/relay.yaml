{{/* A relay as the sidecar of an app's pod, for its `initContainers`. docs/relay.md shows how to use it. */}}
{{- define "switchback.relay.sidecar" -}}
- name: switchback-relay
  restartPolicy: Always
  {{- include "switchback.relay.container" (dict "root" . "nameFrom" "metadata.name") | nindent 2 }}
{{- end }}

{{- define "switchback.relay.container" -}}
{{ include "switchback.container" (dict "root" .root "own" .root.Values.relay) }}
args:
  - relay
  - /run/switchback
  - --name=$(RELAY_NAME):relay
  - --spool-mib={{ int .root.Values.relay.spoolMiB }}
  {{- range .root.Values.relay.clusters }}
  - {{ printf "--cluster=%s" . | quote }}
  {{- end }}
env:
  - {name: SWITCHBACK_CONFIG, value: /etc/switchback/client.toml}
  - name: RELAY_NAME
    valueFrom:
      fieldRef: {fieldPath: {{ .nameFrom }}}
startupProbe:
  exec: {command: [test, -S, /run/switchback/socket]}
  periodSeconds: 1
  failureThreshold: 60
volumeMounts:
  - {name: switchback-config, mountPath: /etc/switchback, readOnly: true}
  - {name: switchback-relay, mountPath: /run/switchback}
{{- end }}

{{- if .Values.relay.onEachNode }}
{{- $pod := dict "root" $ "own" .Values.relay }}
{{- $labels := printf "%s\napp.kubernetes.io/component: relay" (include "switchback.labels" $) }}
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ .Release.Name }}-relay
  labels: {{- $labels | nindent 4 }}
spec:
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  # A folder takes one relay at a time.
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 5%}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "switchback.pod" $pod | nindent 6 }}
      priorityClassName: {{ quote .Values.relay.priorityClassName }}
      initContainers:
        # The kubelet makes a host's folder for root.
        - name: own-folder
          image: {{ (include "switchback.container" $pod | fromYaml).image | quote }}
          command: [chown, "7400:7400", /run/switchback]
          securityContext:
            runAsNonRoot: false
            runAsUser: 0
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL], add: [CHOWN]}
          volumeMounts:
            - {name: switchback-relay, mountPath: /run/switchback}
      containers:
        - name: relay
          {{- include "switchback.relay.container" (dict "root" $ "nameFrom" "spec.nodeName") | nindent 10 }}
      volumes:
        - name: switchback-config
          secret: {secretName: {{ .Release.Name }}-nodes, defaultMode: 0440}
        - name: switchback-relay
          hostPath: {path: {{ quote .Values.relay.hostPath }}, type: DirectoryOrCreate}
{{- end }}
