# An image that was built from deploy/worker.Dockerfile.
image: fabricsearch:0.9.0

database:
  # postgresql://USER@HOST,HOST/DATABASE, with no password.
  url: ""
  # A secret with the key `password`.
  secret: fabricsearch-database
  # standby, replicated or one-copy.
  storage: standby

servers:
  # Each uses about a core, and each running campaign another.
  replicas: 6
  port: 7400
  # The files of the `server` folder.
  secret: fabricsearch-server
  serviceType: ClusterIP
  resources:
    requests: {cpu: "2", memory: 4Gi}

workers:
  # The files of the `worker` folder.
  secret: fabricsearch-worker
  cores: 8
  memory: 16Gi
  # Their number while they do not scale.
  replicas: 4
  scaling:
    # It needs KEDA, and a Prometheus that reads the servers' /metrics with a monitor's token.
    enabled: false
    prometheus: http://prometheus:9090
    least: 1
    most: 125
    # How long the work that waits should take.
    waitSeconds: 60
