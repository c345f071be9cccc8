{{- define "weir.secretName" }}{{ .Values.secretName | default .Release.Name }}{{ end }}

{{- define "weir.domain" }}{{ .Release.Name }}.{{ .Release.Namespace }}.svc{{ end }}

{{- define "weir.restricted" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- /* Puts each setting `into` a dict, under its name in docs/settings.md. A name with dots wins over a nested default. */}}
{{- define "weir.flatten" }}
{{- range $key, $value := .settings }}
{{- if kindIs "map" $value }}{{ include "weir.flatten" (dict "prefix" (print $.prefix $key ".") "settings" $value "into" $.into) }}
{{- else }}{{ $_ := set $.into (print $.prefix $key) $value }}
{{- end }}
{{- end }}
{{- end }}

{{- /* It goes into a Secret, since far more may read a ConfigMap. */}}
{{- define "weir.bucketKey" }}
{{- $given := dict }}
{{- include "weir.flatten" (dict "prefix" "" "settings" .Values.settings "into" $given) }}
{{- get $given "bucket.secret_key" }}
{{- end }}

{{- define "weir.settings" }}
{{- $join := list }}
{{- range until (min 3 .Values.brokers | int) }}{{ $join = append $join (printf "%s-%d.%s:9117" $.Release.Name . $.Release.Name) }}{{ end }}
{{- $own := dict
  "data_dir" "/var/lib/weir/log"
  "join" $join
  "kafka" (dict "listen" "0.0.0.0:9092")
  "peer" (dict "listen" "0.0.0.0:9117")
  "admin" (dict "listen" "0.0.0.0:9142")
  "auth" (dict "secret_file" "/etc/weir/secrets/secret" "admin_password_file" "/etc/weir/secrets/admin-password")
  "tls" (dict "certificate" "/etc/weir/secrets/certificate.pem" "key" "/etc/weir/secrets/key.pem") }}
{{- if .Values.front.enabled }}{{ $_ := set $own "listeners" (dict "front" (dict "listen" "0.0.0.0:9093")) }}{{ end }}
{{- $all := dict }}
{{- range list $own .Values.settings }}{{ include "weir.flatten" (dict "prefix" "" "settings" . "into" $all) }}{{ end }}
{{- /* Helm's toToml would write 4 as 4.0, and a value in JSON is one in TOML too. */}}
{{- range $key, $value := omit $all "bucket.secret_key" }}{{ $key }} = {{ toJson $value }}{{ "\n" }}{{ end }}
{{- end }}

{{- define "weir.config" -}}
--config /etc/weir/config/broker.toml
{{- if .Values.front.enabled }} --set listeners.front.advertise={{ .Release.Name }}-front.{{ .Release.Namespace }}.svc:$((9200 + WEIR_ID)){{ end }}
{{- end }}

{{- define "weir.container" -}}
image: {{ .Values.image | quote }}
{{ include "weir.restricted" . }}
envFrom: {{ toJson .Values.envFrom }}
env:
  - name: WEIR_ID
    valueFrom:
      fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
  - name: ZONE
    {{- if .Values.zone }}
    value: {{ .Values.zone | quote }}
    {{- else }}
    valueFrom:
      fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
    {{- end }}
  {{- $host := printf "%s-$(WEIR_ID).%s" .Release.Name (include "weir.domain" .) }}
  - {name: WEIR_KAFKA_ADVERTISE, value: "{{ $host }}:9092"}
  - {name: WEIR_PEER_ADVERTISE, value: "{{ $host }}:9117"}
  - {name: WEIR_ADMIN_ADVERTISE, value: "{{ $host }}:9142"}
  {{- if include "weir.bucketKey" . }}
  - name: WEIR_BUCKET_SECRET_KEY
    valueFrom:
      secretKeyRef: {name: {{ .Release.Name }}-bucket-key, key: secret-key}
  {{- end }}
  # For commands that are run in the pod.
  - {name: WEIR_AUTH_SECRET_FILE, value: /etc/weir/secrets/secret}
  - {name: WEIR_BOOTSTRAP, value: $(WEIR_KAFKA_ADVERTISE)}
  - {name: WEIR_TLS_CA, value: /etc/weir/secrets/certificate.pem}
  - {name: WEIR_PASSWORD_FILE, value: /etc/weir/secrets/admin-password}
volumeMounts:
  - {name: log, mountPath: /var/lib/weir}
  - {name: config, mountPath: /etc/weir/config, readOnly: true}
  - {name: secrets, mountPath: /etc/weir/secrets, readOnly: true}
resources: {{ toJson .Values.resources }}
{{- end }}
