# One secured broker group in three zones. docs/operators/containers.md has the steps.
apiVersion: v1
kind: Service
metadata:
  name: pomelo
spec:
  clusterIP: None
  # A node needs its peers to become ready.
  publishNotReadyAddresses: true
  selector: {app: pomelo}
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7401}
    - {name: rocketmq, port: 7402}
    - {name: http, port: 7403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: pomelo
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: pomelo}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: pomelo
spec:
  serviceName: pomelo
  replicas: 3
  # No node becomes ready alone. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: pomelo}
  template:
    metadata:
      labels: {app: pomelo}
    spec:
      # Exceeds the highest rocketmq-drain-time by 30 s.
      terminationGracePeriodSeconds: 75
      # The variables of a service such as pomelo-http would be read as settings.
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: {app: pomelo}
      containers:
        - name: pomelo
          image: pomelo:local
          args: [server, --config, /etc/pomelo/node-$(POD_INDEX)/node.yaml]
          env:
            - name: POD_INDEX
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['apps.kubernetes.io/pod-index']"}
            - {name: POMELO_MEMORY_BUDGET, value: 4Gi}
            - {name: POMELO_THREAD_COUNT, value: "4"}
          resources:
            requests: {cpu: "4", memory: 8Gi}
            # The JVM and the page cache use the part above the memory budget.
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          startupProbe:
            httpGet: {path: /healthz, port: 7403, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 150
          livenessProbe:
            httpGet: {path: /healthz, port: 7403, scheme: HTTPS}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7403, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 6
          volumeMounts:
            - {name: data, mountPath: /var/lib/pomelo}
            - {name: witness, mountPath: /var/lib/pomelo-witness}
            - {name: configuration, mountPath: /etc/pomelo, readOnly: true}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - {name: temporary, emptyDir: {}}
        - name: configuration
          projected:
            # 0440
            defaultMode: 288
            sources:
              - secret:
                  name: pomelo-node-0
                  items:
                    - {key: node.yaml, path: node-0/node.yaml}
                    - {key: node.pem, path: node-0/security/node.pem}
                    - {key: ca.crt, path: node-0/security/ca.crt}
                    - {key: admin.sha256, path: node-0/security/admin.sha256}
              - secret:
                  name: pomelo-node-1
                  items:
                    - {key: node.yaml, path: node-1/node.yaml}
                    - {key: node.pem, path: node-1/security/node.pem}
                    - {key: ca.crt, path: node-1/security/ca.crt}
                    - {key: admin.sha256, path: node-1/security/admin.sha256}
              - secret:
                  name: pomelo-node-2
                  items:
                    - {key: node.yaml, path: node-2/node.yaml}
                    - {key: node.pem, path: node-2/security/node.pem}
                    - {key: ca.crt, path: node-2/security/ca.crt}
                    - {key: admin.sha256, path: node-2/security/admin.sha256}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
    - metadata: {name: witness}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 1Gi}}
