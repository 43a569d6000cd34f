# One switch, sprayed packets and a mixture of experts. Prices are invented.
name: 512-experts
cluster: {gpus: 512, gpu: h100}
hardware:
  switches:
    - {name: 12.8T, price: 12000, ports: {400: 32, 200: 64}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1600}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1750}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 85}
    - {name: optic-200, gbps: 200, max_m: 500, price: 660, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 155}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1200, price_per_m: 1}
workloads:
  - name: moe
    model: {layers: 32, hidden: 4096, seq_len: 4096, ffn_hidden: 8192, gated: true, experts: 32, top_k: 2}
    parallel: {pp: 4, ep: 32}
    global_batch: 1024
    dispatcher: deepep
    ep_overlap: 1
routing: spray
limits: {lossless_classes: 2}
