# Few stages and few micro-batches, so that gradients meet a large share of the all-to-alls.
name: short-experts
cluster: {gpus: 4096, gpu_tflops: 480}
hardware:
  switches:
    - {name: 25.6T, price: 20500, watts: 800, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 39000, watts: 1100, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 1000, watts: 19}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1550, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1700, watts: 26}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 80}
    - {name: dac-400, gbps: 400, max_m: 3, price: 140}
    - {name: optic-200, gbps: 200, max_m: 500, price: 620, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1100, price_per_m: 1, watts: 18}
workloads:
  - name: moe-128
    model: {layers: 48, hidden: 4096, seq_len: 4096, ffn_hidden: 12288, gated: true, kv_ratio: 0.125,
            experts: 128, top_k: 8, expert_hidden: 1536}
    parallel: {pp: 4, ep: 32}
    global_batch: 8192
    ep_overlap: 0.7
routing: spray
limits: {lossless_classes: 2}
