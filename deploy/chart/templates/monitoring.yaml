{{- if .Capabilities.APIVersions.Has "monitoring.coreos.com/v1" }}
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  selector:
    matchLabels: {app: {{ .Release.Name }}}
  podMetricsEndpoints:
    - port: admin
      interval: 15s
      # The alert rules and the dashboard go by this name.
      relabelings: [{action: replace, targetLabel: job, replacement: weir}]
      {{- with .Values.monitoring.loginSecretName }}
      scheme: https
      tlsConfig:
        serverName: {{ $.Release.Name }}-0.{{ include "weir.domain" $ }}
        ca:
          secret: {name: {{ include "weir.secretName" $ }}, key: certificate.pem}
      basicAuth:
        username: {name: {{ . }}, key: username}
        password: {name: {{ . }}, key: password}
      {{- end }}
---
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata:
  name: {{ .Release.Name }}
  labels: {{ toJson .Values.monitoring.labels }}
spec:
  {{- .Files.Get "alerts.yml" | nindent 2 }}
{{- end }}
