{{- range $role := list "metadata" "coordinator" "server" "worker" }}
{{- $selector := include "dualgap.selector" (dict "root" $ "role" $role) }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ $.Release.Name }}-{{ $role }}
  labels: {{- $selector | nindent 4 }}
spec:
  maxUnavailable: {{ (get $.Values $role).maxUnavailable }}
  selector:
    matchLabels: {{- $selector | nindent 6 }}
{{- end }}
