# Held out from tuning. GPUs forward and switches are dear, which suits BCube.
# Prices are illustrative.
name: bcube
cluster: {gpus: 1024}
hardware:
  switches:
    - {name: 32x200G, price: 30000, watts: 350, ports: {200: 32}}
  nics:
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800}
  cables:
    - {name: dac, gbps: 200, max_m: 3, price: 90}
    - {name: optic, gbps: 200, max_m: 500, price: 700, price_per_m: 1}
workloads:
  - name: moe
    model:
      {layers: 32, hidden: 4096, seq_len: 4096, ffn_hidden: 8192, gated: true, experts: 128, top_k: 4}
    parallel: {pp: 4, ep: 128}
    global_batch: 2048
    dispatcher: deepep
    ep_overlap: 1
routing: spray
limits: {gpu_forwarding: true, lossless_classes: 2}
