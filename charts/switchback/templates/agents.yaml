{{- range $key, $given := .Values.agents }}
{{- $name := printf "%s-agent-%s" $.Release.Name $key }}
{{- $own := mergeOverwrite (deepCopy $.Values.agentDefaults) $given }}
{{- $pod := dict "root" $ "own" $own }}
{{- $labels := printf "%s\napp.kubernetes.io/component: agent\nswitchback/agent: %q" (include "switchback.labels" $) $key }}
{{- $otlp := join " " $own.args | regexFind "--otlp[ =][^ ]+" | regexFind "[0-9]+$" }}
{{- $scheme := ternary "HTTP" "HTTPS" (not (not $own.noTls)) }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: http, port: 8016}
    {{- with $otlp }}
    - {name: otlp, port: {{ . }}, appProtocol: {{ lower $scheme }}}
    {{- end }}
---
# A StatefulSet never runs two at once, and gives the next agent the last one's spool.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: 1
  serviceName: {{ $name }}
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "switchback.pod" $pod | nindent 6 }}
      {{- if $own.kubernetes }}
      serviceAccountName: {{ $name }}
      {{- end }}
      containers:
        - name: agent
          {{- include "switchback.container" $pod | nindent 10 }}
          args:
            - agent
            - --name={{ $name }}
            - --state-dir=/var/lib/switchback
            - "{{ if $own.listen }}--listen{{ else }}--monitor{{ end }}=[::]:8016"
            {{- if $own.noTls }}
            - --no-tls
            {{- else }}
            - --certificate=/etc/switchback-tls/tls.crt
            - --key=/etc/switchback-tls/tls.key
            {{- end }}
            {{- with $own.kubernetes }}
            - --kubernetes={{ .object }}
            - --namespace={{ .namespace | default $.Release.Namespace }}
            {{- if hasPrefix "configmap/" .object }}
            {{- range required "A configmap needs kubernetes.workloads: those that read it." .workloads }}
            - --used-by={{ . }}
            {{- end }}
            {{- end }}
            {{- end }}
            {{- range $own.args }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: SWITCHBACK_CONFIG, value: /etc/switchback/client.toml}
            - name: SWITCHBACK_AGENT_TOKEN
              valueFrom:
                secretKeyRef: {name: {{ $.Release.Name }}-nodes, key: agent-token}
            {{- range $own.env }}
            - {{ toJson . }}
            {{- end }}
          ports:
            - {name: http, containerPort: 8016}
            {{- with $otlp }}
            - {name: otlp, containerPort: {{ . }}}
            {{- end }}
          livenessProbe:
            httpGet: {port: http, path: /health/live, scheme: {{ $scheme }}}
            initialDelaySeconds: 15
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {port: http, path: /health/ready, scheme: {{ $scheme }}}
          volumeMounts:
            - {name: config, mountPath: /etc/switchback, readOnly: true}
            - {name: data, mountPath: /var/lib/switchback}
            {{- if not $own.noTls }}
            - {name: tls, mountPath: /etc/switchback-tls, readOnly: true}
            {{- end }}
      volumes:
        {{- if not $own.noTls }}
        - name: tls
          secret:
            secretName: {{ $own.certificateSecret | default (printf "%s-agents" $.Release.Name) | quote }}
            defaultMode: 0440
        {{- end }}
        - name: config
          secret: {secretName: {{ $.Release.Name }}-nodes, defaultMode: 0440}
  volumeClaimTemplates: {{- include "switchback.claim" $own | nindent 4 }}
{{- end }}
