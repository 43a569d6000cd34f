# 256 GPUs with packet spraying: small enough to finish on a laptop. Prices are illustrative.
name: example-256
cluster:
  gpus: 256
  gpu: h100
  gpu_price: 35000 # with its share of the server
hardware:
  switches:
    - {name: 6.4T, price: 7000, watts: 350, ports: {400: 16, 200: 32}}
    - {name: 12.8T, price: 13000, watts: 550, ports: {400: 32, 200: 64}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
workloads:
  - name: dense-22b
    model: {layers: 48, hidden: 6144, seq_len: 2048}
    parallel: {tp: 4, pp: 4}
    global_batch: 256
  - name: moe
    model:
      layers: 24
      hidden: 4096
      seq_len: 4096
      ffn_hidden: 8192
      gated: true
      experts: 64
      top_k: 2
    parallel: {pp: 4, ep: 64}
    global_batch: 512
    dispatcher: deepep
    ep_overlap: 1
routing: spray
limits: {lossless_classes: 2} # leave this out unless your switches can change a packet's class
search:
  evaluations: 5000
