# A sprayed mixture of experts and two tenants, on up to four cards of a long catalogue. Prices are invented.
name: many-cards
cluster: {gpus: 4096, gpus_per_server: 4, host_gbps: 800, scale_up_gbps: 3000, gpu_tflops: 660, servers_per_rack: 8, racks_per_row: 18}
hardware:
  switches:
    - {name: 4.8T, price: 4700, watts: 260, ports: {200: 24, 100: 48}}
    - {name: 8T, price: 7900, watts: 400, ports: {400: 20, 200: 40, 100: 80}}
    - {name: 12.8T, price: 13800, watts: 560, ports: {400: 32, 200: 64, 100: 128}}
    - {name: 25.6T, price: 29500, watts: 930, ports: {400: 64, 200: 128}}
  nics:
    - {name: 1x100G, ports: 1, gbps: 100, price: 430, watts: 11}
    - {name: 1x200G, ports: 1, gbps: 200, price: 810, watts: 18}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1560, watts: 27}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 40}
    - {name: dac-200, gbps: 200, max_m: 3, price: 75}
    - {name: aec-200, gbps: 200, max_m: 7, price: 260, watts: 5}
    - {name: dac-400, gbps: 400, max_m: 3, price: 140}
    - {name: optic-100, gbps: 100, max_m: 500, price: 330, price_per_m: 0.6, watts: 7}
    - {name: optic-200, gbps: 200, max_m: 500, price: 560, price_per_m: 0.9, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 990, price_per_m: 1.3, watts: 17}
workloads:
  - name: moe-512
    weight: 2
    model: {layers: 40, hidden: 5120, seq_len: 4096, ffn_hidden: 12288, gated: true, experts: 512, top_k: 6, expert_hidden: 1536}
    parallel: {pp: 4, ep: 512, virtual_stages: 2}
    global_batch: 8192
    dispatcher: deepep
    ep_overlap: 1
  - name: tenants
    copies: 2
    model: {layers: 64, hidden: 8192, seq_len: 4096, gated: true, ffn_hidden: 24576}
    parallel: {tp: 4, pp: 8, virtual_stages: 2}
    global_batch: 1024
routing: spray
limits: {max_tiers: 3, max_nics_per_gpu: 3, gpu_forwarding: true, lossless_classes: 2}
