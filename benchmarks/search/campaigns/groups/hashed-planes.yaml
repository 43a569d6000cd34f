# One hashed mixture of experts. Its groups of 128 are larger than the smaller leaves. Prices are invented.
name: hashed-planes
cluster: {gpus: 2048, scale_up_gbps: 2400, gpu_tflops: 560, servers_per_rack: 4, racks_per_row: 16}
hardware:
  switches:
    - {name: s-6.4T, price: 5200, watts: 330, ports: {400: 16, 200: 32, 100: 64}}
    - {name: s-12.8T, price: 9400, watts: 520, ports: {400: 32, 200: 64, 100: 128}}
    - {name: s-25.6T, price: 19800, watts: 900, ports: {400: 64, 200: 128, 100: 256}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1280, watts: 23}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1390, watts: 25}
    - {name: 4x100G, ports: 4, gbps: 100, price: 1530, watts: 28}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 42}
    - {name: dac-200, gbps: 200, max_m: 3, price: 70}
    - {name: dac-400, gbps: 400, max_m: 3, price: 125}
    - {name: optic-100, gbps: 100, max_m: 300, price: 240, price_per_m: 0.4, watts: 6}
    - {name: optic-200, gbps: 200, max_m: 300, price: 450, price_per_m: 0.6, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 300, price: 790, price_per_m: 1, watts: 16}
workloads:
  - name: moe-256
    model: {layers: 48, hidden: 6144, seq_len: 4096, ffn_hidden: 16384, gated: true, kv_ratio: 0.1,
            experts: 256, top_k: 6, expert_hidden: 2048, moe_layers: 46}
    parallel: {pp: 4, ep: 128}
    global_batch: 8192
    dispatcher: deepep
    ep_overlap: 1
routing: ecmp
limits: {max_tiers: 3, max_nics_per_gpu: 2, lossless_classes: 2}
