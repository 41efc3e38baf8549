# A pattern to copy: a bidder that reads from a sidecar, with any Redis client, at 127.0.0.1:6379.
# Every new pod downloads the whole table. With agent.yaml and attached-bidder.yaml, a deploy loads nothing.
apiVersion: apps/v1
kind: Deployment
metadata: {name: bidder}
spec:
  replicas: 4
  selector:
    matchLabels: {app: bidder}
  template:
    metadata:
      labels: {app: bidder}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
      initContainers:
        - name: subscriber
          image: tidemark
          args: [subscriber, "--listen=0.0.0.0:7420", "--http=0.0.0.0:7422", --credentials=/etc/tidemark]
          restartPolicy: Always  # Starts before the bidder, and stops after it.
          envFrom:
            - configMapRef: {name: tidemark}
          env:
            - name: TIDEMARK_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: TIDEMARK_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - {name: TIDEMARK_RESP, value: "127.0.0.1:6379"}
          ports:
            - {name: http, containerPort: 7422}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12
          resources:  # Two versions of a 10 GB table that takes up to 7.5 GB.
            requests: {cpu: "1", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/tidemark, readOnly: true}
      containers:
        - name: bidder
          image: registry.example.com/your-bidder
      volumes:
        - {name: data, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: credentials, secret: {secretName: tidemark-subscriber, defaultMode: 288}}  # 0440
