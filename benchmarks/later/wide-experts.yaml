# Expert groups of 1,024 GPUs under ECMP, on up to three ports a GPU. Prices are invented.
# The search was not tuned on this folder's campaigns.
name: wide-experts
cluster: {gpus: 16384, scale_up_gbps: 3600, host_gbps: 800, gpu_tflops: 820, servers_per_rack: 2, racks_per_row: 24}
hardware:
  switches:
    - {name: s-14.4T, price: 11900, watts: 600, ports: {400: 36, 200: 72}}
    - {name: s-28.8T, price: 21400, watts: 980, ports: {800: 36, 400: 72, 200: 144}}
    - {name: s-51.2T, price: 43500, watts: 1250, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: one-200, ports: 1, gbps: 200, price: 950, watts: 18}
    - {name: one-400, ports: 1, gbps: 400, price: 1550, watts: 25}
    - {name: two-200, ports: 2, gbps: 200, price: 1750, watts: 27}
    - {name: two-400, ports: 2, gbps: 400, price: 2650, watts: 43}
  cables:
    - {name: copper-200, gbps: 200, max_m: 3, price: 75}
    - {name: copper-400, gbps: 400, max_m: 3, price: 170}
    - {name: copper-800, gbps: 800, max_m: 2, price: 230}
    - {name: optic-200, gbps: 200, max_m: 500, price: 560, price_per_m: 0.6, watts: 11}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1020, price_per_m: 0.9, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1900, price_per_m: 1.6, watts: 30}
workloads:
  - name: moe-1024
    weight: 3
    model: {layers: 56, hidden: 6144, seq_len: 4096, ffn_hidden: 16384, gated: true, kv_ratio: 0.125, vocab: 150000,
            experts: 1024, top_k: 6, expert_hidden: 1536, moe_layers: 54}
    parallel: {pp: 4, ep: 1024, virtual_stages: 2}
    global_batch: 65536
    dispatcher: deepep
    ep_overlap: 0.8
  - name: dense
    model: {layers: 80, hidden: 10240, seq_len: 8192, ffn_hidden: 28672, gated: true, kv_ratio: 0.125}
    parallel: {tp: 8, pp: 4, virtual_stages: 2}
    global_batch: 4096
routing: ecmp
limits: {max_tiers: 3, max_nics_per_gpu: 2, lossless_classes: 2}
