# A mixture of experts on 64-port InfiniBand.
# Prices are illustrative.
name: moe-infiniband
cluster:
  gpus: 16384
hardware:
  switches:
    - {name: ib-64, price: 42000, watts: 747, ports: {400: 64, 200: 128}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 1079, watts: 18}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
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
    parallel: {pp: 16, ep: 64}
    global_batch: 61440
    dispatcher: deepep
routing: spray
limits: {lossless_classes: 2}
search:
  evaluations: 100000
  seed: 3
