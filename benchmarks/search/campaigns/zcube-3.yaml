# Held out from tuning. Three ports a GPU and 24 a switch, which just fit a three-level ZCube.
# Prices are illustrative.
name: zcube-3
cluster: {gpus: 512, host_gbps: 600, port_pairing: best}
hardware:
  switches:
    - {name: 24x200G, price: 6000, watts: 300, ports: {200: 24}}
  nics:
    - {name: 3x200G, ports: 3, gbps: 200, price: 2200}
  cables:
    - {name: dac, gbps: 200, max_m: 3, price: 90}
    - {name: optic, gbps: 200, max_m: 500, price: 700, price_per_m: 1}
workloads:
  - name: moe
    model:
      {layers: 32, hidden: 4096, seq_len: 4096, ffn_hidden: 8192, gated: true, experts: 128, top_k: 4}
    parallel: {pp: 4, ep: 128}
    global_batch: 1024
    dispatcher: deepep
    ep_overlap: 1
routing: spray
limits: {max_tiers: 1, lossless_classes: 2}
