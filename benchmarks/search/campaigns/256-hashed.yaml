# Held out from tuning. Small switches, no usable copper, and priced power. Prices are illustrative.
name: 256-hashed
cluster: {gpus: 256, gpus_per_server: 4, scale_up_gbps: 2400}
hardware:
  switches:
    - {name: 6.4T, price: 8000, watts: 350, ports: {400: 16, 200: 32}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 1079, watts: 18}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 2129, watts: 25}
  cables:
    - {name: optic-200, gbps: 200, max_m: 100, price: 478, watts: 11}
    - {name: optic-400, gbps: 400, max_m: 100, price: 1318, watts: 18}
  price_per_watt: 6
workloads:
  - name: mixtral
    model:
      {layers: 32, hidden: 4096, seq_len: 4096, ffn_hidden: 14336, gated: true, experts: 16, top_k: 2}
    parallel: {tp: 2, pp: 4, ep: 16}
    global_batch: 512
    dispatcher: deepep
    ep_overlap: 1
routing: ecmp
limits: {lossless_classes: 2}
