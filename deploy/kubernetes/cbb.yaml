# Three nodes in three zones. docs/kubernetes.md has the steps.
apiVersion: v1
kind: ConfigMap
metadata:
  name: cbb-settings
data:
  # Merged into each node.toml at every start. deploy/node.toml lists the keys.
  settings.toml: |
    [http]
    extra_hosts = ["cbb"]
---
apiVersion: v1
kind: Service
metadata:
  name: cbb
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others by these names.
  publishNotReadyAddresses: true
  selector: { app: cbb }
  ports:
    - { name: records, port: 7400 }
    - { name: api, port: 7443 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: cbb
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app: cbb }
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: cbb
spec:
  serviceName: cbb
  replicas: 3
  # After a stop of all nodes, none is ready until a majority runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels: { app: cbb }
  template:
    metadata:
      labels: { app: cbb }
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 60
      securityContext:
        runAsNonRoot: true
        runAsUser: 7400
        runAsGroup: 7400
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        # One pod in each zone, so a pod's name is a failure domain.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: topology.kubernetes.io/zone
              labelSelector:
                matchLabels: { app: cbb }
      initContainers:
        - name: provision
          image: &image cbb:latest
          imagePullPolicy: IfNotPresent
          args:
            - provision
            - --secret-file=/run/cbb-secret/founding.json
            - --node-settings=/run/cbb-settings/settings.toml
            - --founding-hosts=cbb-0.cbb.$(NAMESPACE).svc,cbb-1.cbb.$(NAMESPACE).svc,cbb-2.cbb.$(NAMESPACE).svc
            - --host=$(POD).cbb.$(NAMESPACE).svc
            - --name=$(POD)
            - --failure-domain=$(POD)
            - --config-dir=/etc/cbb
            - --data-dir=/var/lib/cbb
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: NAMESPACE, valueFrom: { fieldRef: { fieldPath: metadata.namespace } } }
          securityContext: &restricted
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts: &mounts
            - { name: config, mountPath: /etc/cbb }
            - { name: data, mountPath: /var/lib/cbb }
            - { name: secret, mountPath: /run/cbb-secret, readOnly: true }
            - { name: settings, mountPath: /run/cbb-settings, readOnly: true }
      containers:
        - name: node
          image: *image
          imagePullPolicy: IfNotPresent
          args: [node, --config, /etc/cbb/node.toml]
          ports:
            - { name: records, containerPort: 7400 }
            - { name: api, containerPort: 7443 }
          resources:
            requests: { cpu: "4", memory: 8Gi }
            limits: { memory: 8Gi }
          livenessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /health }
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: { scheme: HTTPS, port: api, path: /health/ready }
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext: *restricted
          volumeMounts: *mounts
      volumes:
        - name: secret
          secret: { secretName: cbb, defaultMode: 288, optional: true } # Mode 440.
        - name: settings
          configMap: { name: cbb-settings }
  volumeClaimTemplates:
    # The identity is apart from the data, so that a node with a new data volume refills it by itself.
    - metadata: { name: config }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 1Gi } }
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources: { requests: { storage: 500Gi } }
