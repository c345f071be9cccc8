{{- if .Values.front.enabled }}
{{- $name := printf "%s-front" .Release.Name }}
{{- $ids := until (int .Values.brokers) }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ $name }}
data:
  haproxy.cfg: |
    {{- .Files.Get "haproxy.cfg" | regexFind "(?s)\ndefaults\n.*option redispatch 1" | replace "127.0.0.1:" ":" | trim | nindent 4 }}
    {{- /* HAProxy's resolver has no search path. */}}
    {{- $domain := printf "%s.%s" (include "weir.domain" .) .Values.front.clusterDomain }}
    {{- range $ids }}
        server broker-{{ . }} {{ $.Release.Name }}-{{ . }}.{{ $domain }}:9093 port 9142
    {{- end }}
    {{- range $ids }}

    listen broker-{{ . }}
        bind :{{ add 9200 . }}
        server broker-{{ . }} {{ $.Release.Name }}-{{ . }}.{{ $domain }}:9093 port 9142
    {{- end }}
---
apiVersion: v1
kind: Service
metadata:
  name: {{ $name }}
spec:
  # A client uses the front of its own node, so no other machine can fail between it and a broker.
  internalTrafficPolicy: Local
  selector: {app: {{ $name }}}
  ports:
    - {name: any-broker, port: 9092}
    {{- range $ids }}
    - {name: broker-{{ . }}, port: {{ add 9200 . }}}
    {{- end }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata:
  name: {{ $name }}
spec:
  updateStrategy:
    rollingUpdate: {maxSurge: 100%, maxUnavailable: 0}
  selector:
    matchLabels: {app: {{ $name }}}
  template:
    metadata:
      labels: {app: {{ $name }}}
      annotations:
        # So that the fronts learn of an added broker.
        brokers: {{ .Values.brokers | quote }}
    spec:
      automountServiceAccountToken: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      tolerations: [{operator: Exists}]
      securityContext:
        runAsNonRoot: true
        runAsUser: 65534
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: haproxy
          image: {{ .Values.front.image | quote }}
          command: [haproxy, -db, -f, /etc/front/haproxy.cfg]
          {{- include "weir.restricted" . | nindent 10 }}
          resources: {{ toJson .Values.front.resources }}
          readinessProbe:
            tcpSocket: {port: 9092}
            periodSeconds: 5
          volumeMounts:
            - {name: config, mountPath: /etc/front, readOnly: true}
      volumes:
        - name: config
          configMap: {name: {{ $name }}}
{{- end }}
