# A pattern to copy: backs up every table. Each attempt needs a new folder, so the time is in its name.
apiVersion: batch/v1
kind: CronJob
metadata: {name: tidemark-backup}
spec:
  schedule: "0 7 * * *"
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
            - name: backup
              image: tidemark
              command: [bash, -c]
              args:
                - >-
                  exec tidemark backup --all-tables --to s3://backups/tidemark/$(date -u +%FT%H%M%S)
                  --credentials=/etc/tidemark
              envFrom:
                - configMapRef: {name: tidemark}
                - secretRef: {name: tidemark-s3, optional: true}  # AWS keys, if the pod has no role.
              resources:
                requests: {cpu: "2", memory: 4Gi}
                limits: {memory: 4Gi}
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
