{{- if gt (len .Release.Name) 40 }}
{{- fail "the release name must have at most 40 characters, because a pod's labels have at most 63" }}
{{- end }}
{{- range $role := list "metadata" "coordinator" "server" "worker" }}
{{- $context := dict "root" $ "role" $role }}
{{- $values := get $.Values $role }}
{{- $selector := include "dualgap.selector" $context }}
{{- $port := include "dualgap.port" $context }}
{{- $isWorker := eq $role "worker" }}
{{- $resources := deepCopy ($values.resources | default dict) }}
{{- $requestedMemory := dig "requests" "memory" "" $resources }}
{{- /* Without a limit, admission would count the memory of the whole machine. */}}
{{- if and $requestedMemory (has $role (list "server" "worker")) }}
{{- $resources = merge $resources (dict "limits" (dict "memory" $requestedMemory)) }}
{{- end }}
{{- /* Kubernetes takes a limit as the default of its request. */}}
{{- $hasCores := or (dig "requests" "cpu" "" $resources) (dig "limits" "cpu" "" $resources) }}
{{- $emptyDir := get ($values.cacheVolume | default dict) "emptyDir" | default dict }}
{{- if and $emptyDir.sizeLimit (not $emptyDir.medium) }}
{{- fail "worker.cacheVolume.emptyDir.sizeLimit would evict workers, because their cache sees the whole disk; omit it, or use an ephemeral volume of that size" }}
{{- end }}
---
# Workers are also a StatefulSet, so that a replacement has the node id of the pod that it replaces.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $selector | nindent 4 }}
spec:
  {{- if $.Values.stopped }}
  replicas: 0
  {{- else if not (kindIs "invalid" $values.replicas) }}
  replicas: {{ $values.replicas }}
  {{- end }}
  serviceName: {{ $.Release.Name }}-nodes
  # No pod is ready before a quorum runs. An update still replaces one ready pod at a time.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- $selector | nindent 6 }}
  template:
    metadata:
      labels: {{- merge (fromYaml $selector) ($values.podLabels | default dict) | toYaml | nindent 8 }}
      {{- with $values.podAnnotations }}
      annotations: {{- toYaml . | nindent 8 }}
      {{- end }}
    spec:
      {{- with pick $values "affinity" "nodeSelector" "tolerations" "priorityClassName" "serviceAccountName" }}
      {{- toYaml . | nindent 6 }}
      {{- end }}
      {{- if not (hasKey $values "affinity") }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- $selector | nindent 18 }}
      {{- end }}
      {{- if not $isWorker }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {{- $selector | nindent 14 }}
      {{- end }}
      {{- with $.Values.imagePullSecrets }}
      imagePullSecrets: {{- toYaml . | nindent 8 }}
      {{- end }}
      automountServiceAccountToken: false
      # The variables of a Service could have the names of dualgap's or etcd's settings.
      enableServiceLinks: false
      # A worker hands over its blocks, and exits at most 25 s after SIGTERM.
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: {{ $role }}
          image: {{ $.Values.image | quote }}
          args:
            - {{ $role }}
            - --node-id=$(POD_NAME)
            - --data-directory=/var/lib/dualgap/node
            - --tls-directory=/etc/dualgap/tls
            - --metadata-endpoints={{ include "dualgap.urls" (dict "root" $ "role" "metadata") }}
            - --listen=0.0.0.0:{{ $port }}
            {{- if $isWorker }}
            # A cached DNS record would delay the replacement of a preempted worker.
            - --advertise=$(POD_IP):{{ $port }}
            {{- if $hasCores }}
            - --threads=$(REQUESTED_CORES)
            {{- end }}
            {{- with $values.importDirectory }}
            - {{ printf "--import-directory=%s" . | quote }}
            {{- end }}
            {{- else }}
            - --advertise=$(POD_NAME).{{ include "dualgap.domain" $context }}:{{ $port }}
            - --zone=$(ZONE)
            {{- end }}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            {{- if $isWorker }}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: REQUESTED_CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            {{- else }}
            # Empty unless Kubernetes copies this label from the machine to the pod.
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            {{- end }}
            {{- with $values.env }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
          {{- with pick $values "envFrom" }}
          {{- toYaml . | nindent 10 }}
          {{- end }}
          resources: {{- toYaml $resources | nindent 12 }}
          ports:
            - {name: dualgap, containerPort: {{ $port }}}
          # The first two probes accept the status 503, because a restart does not end an outage.
          startupProbe:
            exec:
              command: {{- include "dualgap.probeCommand" $context | nindent 16 }}
            periodSeconds: 2
            timeoutSeconds: 20
            failureThreshold: 900
          livenessProbe:
            exec:
              command: {{- include "dualgap.probeCommand" $context | nindent 16 }}
            periodSeconds: 30
            timeoutSeconds: 30
            failureThreshold: 6
          readinessProbe:
            exec:
              command: {{- include "dualgap.probeCommand" $context | nindent 16 }}
                - --fail-with-body
            periodSeconds: 5
            timeoutSeconds: 20
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/dualgap}
            - {name: temporary, mountPath: /tmp}
            - {name: tls, mountPath: /etc/dualgap/tls, readOnly: true}
            {{- with $values.volumeMounts }}
            {{- toYaml . | nindent 12 }}
            {{- end }}
      volumes:
        - {name: temporary, emptyDir: {}}
        - name: tls
          secret: {secretName: {{ $.Values.tlsSecret | quote }}, defaultMode: 288}  # 0440
        {{- if $isWorker }}
        - name: data
          {{- $values.cacheVolume | default (dict "emptyDir" dict) | toYaml | nindent 10 }}
        {{- end }}
        {{- with $values.volumes }}
        {{- toYaml . | nindent 8 }}
        {{- end }}
  {{- with $values.storage }}
  volumeClaimTemplates:
    - apiVersion: v1
      kind: PersistentVolumeClaim
      metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .className }}
        storageClassName: {{ . | quote }}
        {{- end }}
        resources:
          requests: {storage: {{ .size }}}
  {{- end }}
{{- end }}
