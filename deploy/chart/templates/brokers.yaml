{{- if eq (int .Values.brokers) 2 }}{{ fail "a cluster has one broker, or three and more" }}{{ end }}
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}
data:
  broker.toml: |
    {{- include "weir.settings" . | trim | nindent 4 }}
  # Not in the pods' template, or adding a broker would restart all the others.
  brokers: {{ .Values.brokers | quote }}
{{- with include "weir.bucketKey" . }}
---
apiVersion: v1
kind: Secret
metadata:
  name: {{ $.Release.Name }}-bucket-key
stringData:
  secret-key: {{ quote . }}
{{- end }}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ .Release.Name }}
  annotations: {{ toJson .Values.serviceAccountAnnotations }}
automountServiceAccountToken: false
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
spec:
  clusterIP: None
  # Brokers must find each other before any can be ready.
  publishNotReadyAddresses: true
  selector: {app: {{ .Release.Name }}}
  ports:
    - {name: kafka, port: 9092}
    - {name: peer, port: 9117}
    - {name: admin, port: 9142}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: {{ .Release.Name }}}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
spec:
  serviceName: {{ .Release.Name }}
  replicas: {{ .Values.brokers }}
  # No broker is ready without its peers, so they must start together. Updates still go one at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {app: {{ .Release.Name }}}
  template:
    metadata:
      labels: {app: {{ .Release.Name }}}
      annotations:
        # So that a change of the settings restarts the brokers.
        checksum/settings: {{ print (include "weir.settings" .) (include "weir.bucketKey" .) | sha256sum | quote }}
    spec:
      serviceAccountName: {{ .Release.Name }}
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      # Or every service whose name begins with weir would add WEIR_* variables.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65534
        fsGroup: 65534
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: {{ .Release.Name }}}
      {{- if not .Values.zone }}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: {{ .Release.Name }}}
      {{- end }}
      initContainers:
        # It runs before every start, and founds only if the bucket has no cluster.
        - name: found
          command:
            - sh
            - -c
            - read -r count </etc/weir/config/brokers; test "$WEIR_ID" != 0 || exec weir found {{ include "weir.config" . }} --brokers "$count" --if-unused
          {{- include "weir.container" . | nindent 10 }}
      containers:
        - name: broker
          command:
            - sh
            - -c
            - exec weir broker {{ include "weir.config" . }} --set "rack=${ZONE:?give this pod the label topology.kubernetes.io/zone, or give the chart a zone}"
          {{- include "weir.container" . | nindent 10 }}
          ports:
            - {name: kafka, containerPort: 9092}
            - {name: peer, containerPort: 9117}
            - {name: admin, containerPort: 9142}
          # A rollout looks only at the pods that it has replaced. So a new pod is first ready once
          # every replica on every broker is in sync, and from then on answers for itself alone.
          startupProbe:
            httpGet: {path: "/readyz?cluster", port: 9142}
            periodSeconds: 2
            failureThreshold: 1000000000
          # Nothing ever kills a broker, and there is no liveness probe: a start may read its log for
          # many minutes, and a broker that has broken an invariant exits by itself.
          readinessProbe:
            httpGet: {path: /readyz, port: 9142}
            periodSeconds: 2
      volumes:
        - name: config
          configMap: {name: {{ .Release.Name }}}
        - name: secrets
          secret: {secretName: {{ include "weir.secretName" . }}, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: log
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.volume.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.volume.size }}}
