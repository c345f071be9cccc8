# Nine brokers, for Kubernetes 1.28 or later. docs/operations.md says how to use it.
# It has not met a real Kubernetes: tests/operating/test_stateful_set.py plays its part with processes.
apiVersion: v1
kind: ConfigMap
metadata:
  name: weir
data:
  # Each pod adds its id, its rack and the names that it advertises.
  broker.toml: |
    data_dir = "/var/lib/weir/log"
    memory = "20GiB"
    join = ["weir-0.weir:9117", "weir-1.weir:9117", "weir-2.weir:9117"]
    kafka.listen = "0.0.0.0:9092"
    peer.listen = "0.0.0.0:9117"
    admin.listen = "0.0.0.0:9142"
    log.capacity = "400GB"
    logging.json = true

    # No keys here: they come from the service account's role.
    [bucket]
    name = "example-weir"
    region = "us-east-1"
    prefix = "production"

    [cold]
    memory = "8GiB"
    bandwidth = "400MB"

    [auth]
    secret_file = "/etc/weir/secrets/secret"
    admin_password_file = "/etc/weir/secrets/admin-password"

    [tls]
    certificate = "/etc/weir/secrets/certificate.pem"
    key = "/etc/weir/secrets/key.pem"
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: weir
---
apiVersion: v1
kind: Service
metadata:
  name: weir
spec:
  clusterIP: None
  # Brokers must find each other before any can be ready.
  publishNotReadyAddresses: true
  selector: {app: weir}
  ports:
    - {name: kafka, port: 9092}
    - {name: peer, port: 9117}
    - {name: admin, port: 9142}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: weir
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: weir}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: weir
spec:
  serviceName: weir
  replicas: 9
  # No broker is ready without its peers, so they must start together. Updates still go one at a time.
  podManagementPolicy: Parallel
  updateStrategy: {type: RollingUpdate}
  selector:
    matchLabels: {app: weir}
  template:
    metadata:
      labels: {app: weir}
    spec:
      serviceAccountName: weir
      # Or every service whose name begins with weir would add WEIR_* variables.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 30
      securityContext:
        runAsNonRoot: true
        runAsUser: 65534
        fsGroup: 65534
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: weir}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: weir}
      initContainers:
        # It runs before every start, and founds only if the bucket has no cluster.
        - name: found
          image: &image weir:latest
          command:
            - sh
            - -c
            - test "$WEIR_ID" != 0 || exec weir found --config /etc/weir/config/broker.toml --brokers 9 --if-unused
          env: &env
            - name: WEIR_ID
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - name: NAMESPACE
              valueFrom:
                fieldRef: {fieldPath: metadata.namespace}
            # Kubernetes copies this label from a node to its pods from 1.35 on. No broker starts without a zone.
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - {name: WEIR_KAFKA_ADVERTISE, value: "weir-$(WEIR_ID).weir.$(NAMESPACE).svc:9092"}
            - {name: WEIR_PEER_ADVERTISE, value: "weir-$(WEIR_ID).weir.$(NAMESPACE).svc:9117"}
            - {name: WEIR_ADMIN_ADVERTISE, value: "weir-$(WEIR_ID).weir.$(NAMESPACE).svc:9142"}
            # For commands that are run in the pod.
            - {name: WEIR_AUTH_SECRET_FILE, value: /etc/weir/secrets/secret}
            - {name: WEIR_BOOTSTRAP, value: $(WEIR_KAFKA_ADVERTISE)}
            - {name: WEIR_TLS_CA, value: /etc/weir/secrets/certificate.pem}
            - {name: WEIR_PASSWORD_FILE, value: /etc/weir/secrets/admin-password}
          volumeMounts: &mounts
            - {name: log, mountPath: /var/lib/weir}
            - {name: config, mountPath: /etc/weir/config, readOnly: true}
            - {name: secrets, mountPath: /etc/weir/secrets, readOnly: true}
      containers:
        - name: broker
          image: *image
          command:
            - sh
            - -c
            - exec weir broker --config /etc/weir/config/broker.toml --set "rack=${ZONE:?give this pod the label topology.kubernetes.io/zone}"
          env: *env
          volumeMounts: *mounts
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
          # No limit on the processor, whose pauses would look like a broker that limps.
          resources:
            requests: {cpu: 7, memory: 28Gi}
            limits: {memory: 28Gi}
      volumes:
        - name: config
          configMap: {name: weir}
        - name: secrets
          secret: {secretName: weir, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: log
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 500Gi}
