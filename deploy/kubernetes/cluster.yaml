apiVersion: v1
kind: ConfigMap
metadata: {name: tidemark}
data:
  TIDEMARK_PEERS: "\
    tidemark-origin-0=tidemark-origin-0.tidemark-origin:7400,\
    tidemark-origin-1=tidemark-origin-1.tidemark-origin:7400,\
    tidemark-origin-2=tidemark-origin-2.tidemark-origin:7400"
  TIDEMARK_ORIGIN: "\
    https://tidemark-origin-0.tidemark-origin:7402,\
    https://tidemark-origin-1.tidemark-origin:7402,\
    https://tidemark-origin-2.tidemark-origin:7402"
  TIDEMARK_RELAY: https://tidemark-relay:7412
