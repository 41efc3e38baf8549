# A pattern to copy: two connectors share a topic's partitions, and each takes over when the other stops.
apiVersion: apps/v1
kind: Deployment
metadata: {name: tidemark-connector}
spec:
  replicas: 2
  selector:
    matchLabels: {app: tidemark-connector}
  template:
    metadata:
      labels: {app: tidemark-connector}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: connector
          image: tidemark
          args:
            - ingest
            - kafka
            - --bootstrap-server=kafka:9092
            - --topic=segments
            - --credentials=/etc/tidemark
            - --http=0.0.0.0:7442
          ports:
            - {name: http, containerPort: 7442}
          envFrom:
            - configMapRef: {name: tidemark}
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        - {name: tmp, emptyDir: {}}
        - {name: credentials, secret: {secretName: tidemark-write, defaultMode: 288}}  # 0440
