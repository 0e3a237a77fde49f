# Five machines of one network. docs/reference/containers.md says how to fill their volumes.
apiVersion: v1
kind: Service
metadata:
  name: keelrow
spec:
  clusterIP: None
  # No machine is ready until it has reached the others.
  publishNotReadyAddresses: true
  selector: {app: keelrow}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelrow
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: keelrow}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelrow
spec:
  serviceName: keelrow
  replicas: 5
  # They start together. A new image still goes to one at a time, each once the last is ready.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: keelrow}
  template:
    metadata:
      labels: {app: keelrow}
    spec:
      # A node's keepers must not share a host.
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: keelrow}
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      automountServiceAccountToken: false
      # Else the Service would put variables named KEELROW_* into the environment.
      enableServiceLinks: false
      # The first process of the pod then reaps those that a restart leaves.
      shareProcessNamespace: true
      terminationGracePeriodSeconds: 60
      initContainers:
        - name: seed
          image: keelrow:0.10.0
          command: [sh, -c, "until [ -e /srv/keelrow/machine ]; do sleep 1; done"]
          volumeMounts:
            - {name: state, mountPath: /srv/keelrow}
      containers:
        - name: keelrow
          image: keelrow:0.10.0
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          startupProbe:
            httpGet: {path: /health, port: 7399}
            failureThreshold: 12
          livenessProbe:
            httpGet: {path: /health, port: 7399}
            timeoutSeconds: 10
          readinessProbe:
            httpGet: {path: /ready, port: 7399}
            timeoutSeconds: 10
          volumeMounts:
            - {name: state, mountPath: /srv/keelrow}
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 50Gi}
