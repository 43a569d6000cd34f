# Held out from tuning. One tier of switches, so that a dragonfly is the only textbook build.
# Prices are illustrative.
name: dragonfly
cluster: {gpus: 2048}
hardware:
  switches:
    - {name: 32x200G, price: 7000, watts: 350, ports: {200: 32}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 1079}
  cables:
    - {name: dac, gbps: 200, max_m: 3, price: 90}
    - {name: optic, gbps: 200, max_m: 500, price: 700, price_per_m: 1}
workloads:
  - name: moe
    model:
      {layers: 32, hidden: 4096, seq_len: 4096, ffn_hidden: 8192, gated: true, experts: 128, top_k: 4}
    parallel: {pp: 4, ep: 128}
    global_batch: 4096
    dispatcher: deepep
    ep_overlap: 1
routing: spray
limits: {max_tiers: 1, lossless_classes: 2}
