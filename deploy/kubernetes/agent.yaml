# One copy of the tables on each node, for pods such as those of attached-bidder.yaml.
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: tidemark-agent}
spec:
  selector:
    matchLabels: {app: tidemark-agent}
  updateStrategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 10%}  # A folder has one writer. Its readers go on meanwhile.
  template:
    metadata:
      labels: {app: tidemark-agent}
    spec:
      nodeSelector: {tidemark/agent: "true"}
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {fsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
      initContainers:
        - name: own-folders  # Kubernetes makes a node's folders for root, whatever fsGroup says.
          image: tidemark
          command: [install, --directory, --owner=7400, --group=7400, --mode=2750, /var/lib/tidemark, /run/tidemark]
          securityContext:
            runAsUser: 0
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL], add: [CHOWN, FOWNER, DAC_OVERRIDE]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tables, mountPath: /run/tidemark}
      containers:
        - name: agent
          image: tidemark
          args:
            - subscriber
            - --share=/run/tidemark
            - --table=default
            - --table=spend
            - --listen=0.0.0.0:7420
            - --http=0.0.0.0:7422
            - --credentials=/etc/tidemark
          envFrom:
            - configMapRef: {name: tidemark}
          env:
            - name: TIDEMARK_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: TIDEMARK_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: http, containerPort: 7422}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12
          resources:  # Two versions of tables that together take up to 7.5 GB.
            requests: {cpu: "1", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            runAsNonRoot: true
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tables, mountPath: /run/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        - {name: data, hostPath: {path: /var/lib/tidemark-agent, type: DirectoryOrCreate}}
        - {name: tables, hostPath: {path: /dev/shm/tidemark, type: DirectoryOrCreate}}
        - {name: tmp, emptyDir: {}}
        - {name: credentials, secret: {secretName: tidemark-subscriber, defaultMode: 288}}  # 0440
