# Sprayed experts, with up to four ports a GPU and a switch whose radix is no power of two. Prices are invented.
name: experts-quad
cluster: {gpus: 16384, scale_up_gbps: 2400, gpu_tflops: 540, servers_per_rack: 2, racks_per_row: 24}
hardware:
  switches:
    - {name: s40, price: 11900, watts: 600, ports: {400: 40, 200: 80}}
    - {name: s72, price: 20500, watts: 950, ports: {800: 36, 400: 72, 200: 144}}
    - {name: s144, price: 47000, watts: 1900, ports: {800: 72, 400: 144, 200: 288}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1250, watts: 23}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1380, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 4, price: 75}
    - {name: dac-400, gbps: 400, max_m: 3, price: 130}
    - {name: optic-200, gbps: 200, max_m: 500, price: 520, price_per_m: 0.6, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 880, price_per_m: 0.8, watts: 17}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1650, price_per_m: 1.2, watts: 29}
workloads:
  - name: moe-160
    model: {layers: 48, hidden: 6144, seq_len: 4096, ffn_hidden: 16384, gated: true, experts: 160, top_k: 6, expert_hidden: 1536}
    parallel: {pp: 4, ep: 32}
    global_batch: 32768
    dispatcher: deepep
    ep_overlap: 1
routing: spray
limits: {max_tiers: 3, max_nics_per_gpu: 2, lossless_classes: 2}
