# Servers of four GPUs, under a cap on cost.
# Prices are illustrative.
name: capped
cluster:
  gpus: 16384
  gpus_per_server: 4
  servers_per_rack: 8
hardware:
  switches:
    - {name: 12.8T, price: 13000, watts: 550, ports: {400: 32, 200: 64}}
    - {name: 25.6T, price: 19000, watts: 750, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 37000, watts: 913, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 1079, watts: 18}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: active-copper-400, gbps: 400, max_m: 7, price: 480, watts: 9}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
workloads:
  - name: gpt3
    model:
      layers: 96
      hidden: 12288
      seq_len: 2048
    parallel: {tp: 4, pp: 16}
    global_batch: 8192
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
    parallel: {pp: 8, ep: 32}
    global_batch: 32768
    dispatcher: deepep
    ep_overlap: 1
routing: ecmp
limits:
  max_cost: 90000000
  lossless_classes: 2
search:
  evaluations: 100000
  seed: 8
