# Heavy: two mixtures of experts and a dense model, four tiers and four ports a GPU.
# Prices are illustrative.
name: heavy-spray
cluster:
  gpus: 16384
  scattered_share: 0.25
hardware:
  switches:
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
    - {name: ib-64, price: 42000, watts: 747, ports: {400: 64, 200: 128}}
  nics:
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2400, watts: 40}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: active-copper-400, gbps: 400, max_m: 7, price: 480, watts: 9}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 2400, price_per_m: 1, watts: 30}
workloads:
  - name: moe-256
    token_bytes: 1.5
    ep_overlap: 0.7
    model:
      layers: 61
      hidden: 7168
      seq_len: 4096
      ffn_hidden: 18432
      gated: true
      vocab: 129280
      experts: 256
      top_k: 8
      expert_hidden: 2048
      moe_layers: 58
    parallel: {pp: 16, ep: 128}
    global_batch: 61440
  - name: moe-128
    model:
      layers: 48
      hidden: 5120
      seq_len: 4096
      ffn_hidden: 16384
      gated: true
      experts: 128
      top_k: 2
      expert_hidden: 8192
      moe_layers: 24
    parallel: {tp: 2, pp: 4, ep: 64}
    global_batch: 16384
  - name: llama-405b
    model:
      layers: 126
      hidden: 16384
      seq_len: 8192
      ffn_hidden: 53248
      gated: true
      kv_ratio: 0.0625
      vocab: 128000
    parallel: {tp: 8, pp: 16}
    global_batch: 2048
routing: spray
limits:
  max_tiers: 4
  max_nics_per_gpu: 2
search:
  evaluations: 100000
  seed: 10
