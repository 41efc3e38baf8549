apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [cluster.yaml, origin.yaml, relay.yaml]
images:
  - {name: tidemark, newName: registry.example.com/tidemark, newTag: 0.5.1}
