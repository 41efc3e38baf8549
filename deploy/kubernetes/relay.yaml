# Nodes learn of the relays from the origins. While every origin is down, a new one asks here.
apiVersion: v1
kind: Service
metadata: {name: tidemark-relay}
spec:
  selector: {app: tidemark-relay}
  ports:
    - {name: http, port: 7412}
---
# Relays need no lasting disk.
apiVersion: apps/v1
kind: Deployment
metadata: {name: tidemark-relay}
spec:
  replicas: 6
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 1}
  selector:
    matchLabels: {app: tidemark-relay}
  template:
    metadata:
      labels: {app: tidemark-relay}
    spec:
      enableServiceLinks: false
      automountServiceAccountToken: false
      securityContext: {runAsNonRoot: true, fsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
      # Tainted nodes are left out, or their count of 0 would limit every other to one relay.
      # Each rollout is spread by itself, or the old pods' places would skew the new.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          nodeTaintsPolicy: Honor
          matchLabelKeys: [pod-template-hash]
          labelSelector: {matchLabels: {app: tidemark-relay}}
        - topologyKey: kubernetes.io/hostname
          maxSkew: 1
          whenUnsatisfiable: ScheduleAnyway  # A node that is merely full must not block them either.
          matchLabelKeys: [pod-template-hash]
          labelSelector: {matchLabels: {app: tidemark-relay}}
      containers:
        - name: relay
          image: tidemark
          args: [relay, "--listen=0.0.0.0:7410", "--http=0.0.0.0:7412", --credentials=/etc/tidemark]
          envFrom:
            - configMapRef: {name: tidemark}
          env:
            - name: TIDEMARK_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: TIDEMARK_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: TIDEMARK_ADVERTISE
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
          ports:
            - {name: http, containerPort: 7412}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 12
          resources:
            requests: {cpu: "2", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: tmp, mountPath: /tmp}
            - {name: credentials, mountPath: /etc/tidemark, readOnly: true}
      volumes:
        - {name: data, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
        - {name: credentials, secret: {secretName: tidemark-relay, defaultMode: 288}}  # 0440
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tidemark-relay}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: tidemark-relay}
