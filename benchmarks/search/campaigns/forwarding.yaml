# GPUs may forward, and there is no copper.
# Prices are illustrative.
name: forwarding
cluster:
  gpus: 16384
  host_gbps: 800
hardware:
  switches:
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2400, watts: 40}
  cables:
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2400, price_per_m: 1, watts: 30}
workloads:
  - name: llama-70b
    model:
      layers: 80
      hidden: 8192
      seq_len: 8192
      ffn_hidden: 28672
      gated: true
      kv_ratio: 0.125
      vocab: 128000
    parallel: {tp: 8, pp: 4}
    global_batch: 4096
routing: spray
limits:
  gpu_forwarding: true
  lossless_classes: 2
search:
  evaluations: 100000
  seed: 7
