{{/* Each template takes a dict with the chart's context as root, and the name of a role as role. */}}

{{- define "dualgap.selector" -}}
app.kubernetes.io/name: dualgap
app.kubernetes.io/instance: {{ .root.Release.Name | quote }}
{{- with .role }}
app.kubernetes.io/component: {{ . }}
{{- end }}
{{- end }}

{{- define "dualgap.port" -}}
{{ add .root.Values.firstPort (get (dict "coordinator" 0 "server" 1 "worker" 2 "metadata" 3) .role) }}
{{- end }}

{{/* The domain of the pods' host names. */}}
{{- define "dualgap.domain" -}}
{{ .root.Release.Name }}-nodes.{{ .root.Release.Namespace }}.svc.{{ .root.Values.clusterDomain }}
{{- end }}

{{/* The URLs of all pods of the role, separated by commas. */}}
{{- define "dualgap.urls" -}}
{{- range $index := until (int (get .root.Values .role).replicas) -}}
{{ if $index }},{{ end }}https://{{ $.root.Release.Name }}-{{ $.role }}-{{ $index }}.{{ include "dualgap.domain" $ }}:{{ include "dualgap.port" $ }}
{{- end }}
{{- end }}

{{/* An httpGet probe cannot present the client certificate that every port requires. */}}
{{- define "dualgap.probeCommand" -}}
- curl
- --silent
- --show-error
- --noproxy
- localhost
- --cacert
- /etc/dualgap/tls/ca.pem
- --cert
- /etc/dualgap/tls/certificate.pem
- --key
- /etc/dualgap/tls/key.pem
- https://localhost:{{ add (include "dualgap.port" .) (eq .role "metadata" | ternary 50 0) }}/v1/ready
{{- end }}
