# For placed tables. Add it to kustomization.yaml.
# Before scaling down, run `tidemark table-servers remove` for the last pod.
apiVersion: v1
kind: Service
metadata: {name: tidemark-table-server}
spec:
  clusterIP: None
  # A server that is not ready may have chunks that the others need.
  publishNotReadyAddresses: true
  selector: {app: tidemark-table-server}
  ports:
    - {name: http, port: 7432}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidemark-table-server}
spec:
  replicas: 6
  serviceName: tidemark-table-server
  # A server that starts may need the others.
  podManagementPolicy: Parallel
  # A rolling update would take a second server down while one is away, which stops builds. Use roll-origins.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tidemark-table-server}
  template:
    metadata:
      labels: {app: tidemark-table-server}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tidemark-table-server}}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tidemark-table-server}}
      containers:
        - name: table-server
          image: tidemark
          args: [table-server, "--listen=0.0.0.0:7430", "--http=0.0.0.0:7432", --credentials=/etc/tidemark]
          envFrom:
            - configMapRef: {name: tidemark}
          env:
            - name: TIDEMARK_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: TIDEMARK_ADVERTISE, value: $(TIDEMARK_NAME).tidemark-table-server}
          ports:
            - {name: http, containerPort: 7432}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12
          resources:  # For its share of the placed tables, and a quarter for the heap.
            requests: {cpu: "8", memory: 32Gi}
            limits: {memory: 32Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: credentials, secret: {secretName: tidemark-table-server, defaultMode: 288}}  # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark-table-server}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark-table-server}
