# Expert groups of 192 and 384 beside a dense job, on servers of 8 and switches of 24 to 48 ports. Prices are invented.
name: odd-groups
cluster: {gpus: 3072, scale_up_gbps: 3600, gpu_tflops: 610, servers_per_rack: 6, racks_per_row: 14}
hardware:
  switches:
    - {name: e24, price: 4100, watts: 190, ports: {200: 24, 100: 48}}
    - {name: e36, price: 7000, watts: 280, ports: {400: 18, 200: 36, 100: 72}}
    - {name: e48, price: 11200, watts: 390, ports: {400: 24, 200: 48, 100: 96}}
  nics:
    - {name: 2x100G, ports: 2, gbps: 100, price: 780, watts: 16}
    - {name: 1x200G, ports: 1, gbps: 200, price: 840, watts: 18}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1490, watts: 26}
  cables:
    - {name: dac-100, gbps: 100, max_m: 4, price: 48}
    - {name: dac-200, gbps: 200, max_m: 4, price: 95}
    - {name: dac-400, gbps: 400, max_m: 2.5, price: 160}
    - {name: optic-100, gbps: 100, max_m: 400, price: 260, price_per_m: 0.9, watts: 6}
    - {name: optic-200, gbps: 200, max_m: 400, price: 540, price_per_m: 1.4, watts: 11}
    - {name: optic-400, gbps: 400, max_m: 400, price: 940, price_per_m: 2.2, watts: 17}
workloads:
  - name: moe-384
    model: {layers: 32, hidden: 5120, seq_len: 4096, ffn_hidden: 8192, experts: 384, top_k: 4, expert_hidden: 2048, moe_layers: 24}
    parallel: {pp: 2, ep: 384}
    global_batch: 6144
    dispatcher: deepep
    ep_overlap: 1
  - name: moe-192
    model: {layers: 48, hidden: 6144, seq_len: 4096, gated: true, ffn_hidden: 12288, experts: 192, top_k: 6, expert_hidden: 2048}
    parallel: {pp: 8, ep: 192, virtual_stages: 2}
    global_batch: 6144
    dispatcher: deepep
    ep_overlap: 1
  - name: dense
    model: {layers: 96, hidden: 12288, seq_len: 4096}
    parallel: {tp: 8, pp: 12}
    global_batch: 1536
routing: ecmp
limits: {max_tiers: 3, max_nics_per_gpu: 2, gpu_forwarding: true, lossless_classes: 2}
