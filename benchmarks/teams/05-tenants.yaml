# Sixteen tenants at once, often scattered.
# Prices are illustrative.
name: tenants
cluster:
  gpus: 16384
  scattered_share: 0.4
hardware:
  switches:
    - {name: 12.8T, price: 13000, watts: 550, ports: {400: 32, 200: 64}}
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
workloads:
  - name: llama-70b
    copies: 16
    model:
      layers: 80
      hidden: 8192
      seq_len: 8192
      ffn_hidden: 28672
      gated: true
      kv_ratio: 0.125
      vocab: 128000
    parallel: {tp: 4, pp: 4}
    global_batch: 1024
  - name: mixtral
    copies: 8
    model:
      layers: 56
      hidden: 6144
      seq_len: 4096
      ffn_hidden: 16384
      gated: true
      kv_ratio: 0.1667
      experts: 8
      top_k: 2
    parallel: {tp: 2, pp: 8, ep: 8}
    global_batch: 2048
routing: ecmp
limits: {lossless_classes: 2}
search:
  evaluations: 100000
  seed: 5
