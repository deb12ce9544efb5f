{{- if .Values.servers.count }}
{{- $name := .Release.Name }}
{{- $own := .Values.servers }}
{{- $pod := dict "root" . "own" $own }}
{{- $labels := printf "%s\napp.kubernetes.io/component: server" (include "switchback.labels" .) }}
{{- $isLone := eq (int $own.count) 1 }}
{{- if $isLone }}
# A lone server has only its notes here to tell that its data volume is an older copy, or has been emptied.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: {{ $name }}-work
  labels: {{- $labels | nindent 4 }}
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
  {{- with $own.storageClass }}
  storageClassName: {{ quote . }}
  {{- end }}
---
{{- end }}
# Gives each server its name. Servers must find each other before any is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- $labels | nindent 4 }}
  ports:
    - {name: ingest, port: 7400}
    - {name: api, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {{- $labels | nindent 6 }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $name }}
  labels: {{- $labels | nindent 4 }}
spec:
  replicas: {{ $own.count }}
  serviceName: {{ $name }}
  # None becomes ready until all have started once.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $labels | nindent 6 }}
  template:
    metadata:
      labels: {{- $labels | nindent 8 }}
    spec:
      {{- include "switchback.pod" $pod | nindent 6 }}
      # The pause container then reaps whatever a killed server leaves behind.
      shareProcessNamespace: true
      # The longest that preStop waits for another server to come back.
      terminationGracePeriodSeconds: 3600
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $labels | nindent 18 }}
      # Over zones, where the nodes have them.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $labels | nindent 14 }}
      containers:
        - name: server
          {{- include "switchback.container" $pod | nindent 10 }}
          args:
            - server
            - /etc/switchback/$(POD_NAME)
            - --data=/var/lib/switchback/data
            - --work-dir=/run/switchback/bundle
            {{- if $own.certificateSecret }}
            - --certificate=/etc/switchback-tls/tls.crt
            - --key=/etc/switchback-tls/tls.key
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            {{- if $own.readZones }}
            # Kubernetes copies this label from the node since 1.35. Without it, the bundle's zone holds.
            - name: SWITCHBACK_ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            {{- end }}
            - {name: SWITCHBACK_PROCESSES, value: {{ quote $own.processes }}}
            - {name: TMPDIR, value: /run/switchback}
          ports:
            - {name: ingest, containerPort: 7400}
            - {name: api, containerPort: 7401}
            - {name: launcher, containerPort: 7402}
            - {name: etcd, containerPort: 7403}
            - {name: etcd-peers, containerPort: 7404}
            {{- range $index := until (int (max 1 (div $own.processes 2))) }}
            - {name: owner-{{ add 1 $index }}, containerPort: {{ add 7405 $index }}}
            {{- end }}
          # There is no liveness probe: the launcher restarts its children, and may rightly wait for a quorum.
          readinessProbe:
            httpGet: {scheme: HTTPS, port: api, path: /health/ready}
            periodSeconds: 5
            timeoutSeconds: 3
            # 30 s for etcd's member and the disk to catch up, before a rollout or a drain takes the next server.
            # Not minReadySeconds: drains ignore that, and so do rollouts of Parallel pods on Kubernetes 1.33.
            successThreshold: 7
          lifecycle:
            preStop:
              exec:
                command: [python, -m, switchback.deploy.spare, /run/switchback/bundle]
          volumeMounts:
            - {name: bundles, mountPath: /etc/switchback, readOnly: true}
            - {name: work, mountPath: /run/switchback}
            - {name: data, mountPath: /var/lib/switchback}
            {{- if $own.certificateSecret }}
            - {name: tls, mountPath: /etc/switchback-tls, readOnly: true}
            {{- end }}
      volumes:
        - name: bundles
          secret:
            secretName: {{ $name }}-servers
            defaultMode: 0440
            items:
              {{- range $index := until (int $own.count) }}
              {{- range $file := list "machine.toml" "authority.pem" "identity.pem" }}
              - {key: {{ $name }}-{{ $index }}.{{ $file }}, path: {{ $name }}-{{ $index }}/{{ $file }}}
              {{- end }}
              {{- end }}
        - name: work
          {{- if $isLone }}
          persistentVolumeClaim: {claimName: {{ $name }}-work}
          {{- else }}
          emptyDir: {medium: Memory, sizeLimit: 16Mi}
          {{- end }}
        {{- with $own.certificateSecret }}
        - name: tls
          secret: {secretName: {{ quote . }}, defaultMode: 0440}
        {{- end }}
  volumeClaimTemplates: {{- include "switchback.claim" $own | nindent 4 }}
{{- end }}
