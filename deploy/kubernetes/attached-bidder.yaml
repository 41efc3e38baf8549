# A pattern to copy: a bidder that attaches to /run/tidemark, where agent.yaml keeps its node's tables.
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
      nodeSelector: {tidemark/agent: "true"}
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, supplementalGroups: [7400], seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: bidder  # Let its readiness wait for each table that it reads, as a new node has none at first.
          image: registry.example.com/your-bidder
          volumeMounts:
            - {name: tables, mountPath: /run/tidemark, readOnly: true}
      volumes:
        - {name: tables, hostPath: {path: /dev/shm/tidemark, type: DirectoryOrCreate}}
