# A pattern to copy: publishes the folder that your nightly job has filled, with its stamp. A retry publishes once.
apiVersion: batch/v1
kind: CronJob
metadata: {name: tidemark-publish}
spec:
  schedule: "0 5 * * *"
  timeZone: Etc/UTC
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 3
      template:
        spec:
          restartPolicy: Never
          enableServiceLinks: false
          automountServiceAccountToken: false
          securityContext: {runAsNonRoot: true, fsGroup: 7400, seccompProfile: {type: RuntimeDefault}}
          containers:
            - name: publish
              image: tidemark
              command: [bash, -c]
              args:
                - >-
                  day=$(date -u +%F) &&
                  exec tidemark publish s3://ads/users/$day/ --id nightly-$day --wait --credentials=/etc/tidemark
              envFrom:
                - configMapRef: {name: tidemark}
                - secretRef: {name: tidemark-s3, optional: true}  # AWS keys, if the pod has no role.
              resources:
                requests: {cpu: "8", memory: 8Gi}
                limits: {memory: 8Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: tmp, mountPath: /tmp}
                - {name: credentials, mountPath: /etc/tidemark, readOnly: true}
          volumes:
            - {name: tmp, emptyDir: {}}
            - {name: credentials, secret: {secretName: tidemark-publish, defaultMode: 288}}  # 0440
