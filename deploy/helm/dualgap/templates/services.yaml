# Gives each pod a host name. Nodes need each other's names before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-nodes
  labels: {{- include "dualgap.selector" (dict "root" .) | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "dualgap.selector" (dict "root" .) | nindent 4 }}
---
# The HTTP API and the dashboard, at any ready coordinator.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-api
  labels: {{- include "dualgap.selector" (dict "root" .) | nindent 4 }}
spec:
  selector: {{- include "dualgap.selector" (dict "root" . "role" "coordinator") | nindent 4 }}
  ports:
    - {name: https, port: {{ .Values.firstPort }}, targetPort: dualgap}
