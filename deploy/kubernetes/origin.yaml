apiVersion: v1
kind: Service
metadata: {name: tidemark-origin}
spec:
  clusterIP: None
  # The members must find each other before any of them can be ready.
  publishNotReadyAddresses: true
  selector: {app: tidemark-origin}
  ports:
    - {name: http, port: 7402}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tidemark-origin}
spec:
  replicas: 3
  serviceName: tidemark-origin
  # A member that starts waits to hear from both of the others, or from three of four.
  podManagementPolicy: Parallel
  # A rolling update would take a second origin down while one is away, which stops writes. Use roll-origins.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tidemark-origin}
  template:
    metadata:
      labels: {app: tidemark-origin}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tidemark-origin}}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: tidemark-origin}}
      containers:
        - name: origin
          image: tidemark
          args: [origin, "--listen=0.0.0.0:7400", "--http=0.0.0.0:7402", --credentials=/etc/tidemark]
          envFrom:
            - configMapRef: {name: tidemark}
          env:
            - name: TIDEMARK_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - {name: TIDEMARK_ADVERTISE, value: $(TIDEMARK_NAME).tidemark-origin}
          ports:
            - {name: http, containerPort: 7402}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12
          resources:  # Three versions of a 10 GB table that takes up to 7.5 GB, and a quarter for the heap.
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
        - {name: credentials, secret: {secretName: tidemark-origin, defaultMode: 288}}  # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 200Gi}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark-origin}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark-origin}
