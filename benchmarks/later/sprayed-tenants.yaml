# Hosts of four GPUs under spraying, for one large job or eight smaller ones. Prices are invented.
# The search was not tuned on this folder's campaigns.
name: sprayed-tenants
cluster: {gpus: 16384, gpus_per_server: 4, scale_up_gbps: 2400, host_gbps: 600, gpu_tflops: 540, servers_per_rack: 6, racks_per_row: 20}
hardware:
  switches:
    - {name: t-9.6T, price: 7400, watts: 430, ports: {400: 24, 200: 48, 100: 96}}
    - {name: t-25.6T, price: 17800, watts: 790, ports: {400: 64, 200: 128, 100: 256}}
    - {name: t-38.4T, price: 29500, watts: 1150, ports: {400: 96, 200: 192}}
  nics:
    - {name: two-100, ports: 2, gbps: 100, price: 820, watts: 17}
    - {name: one-200, ports: 1, gbps: 200, price: 790, watts: 17}
    - {name: one-400, ports: 1, gbps: 400, price: 1480, watts: 24}
  cables:
    - {name: copper-100, gbps: 100, max_m: 3, price: 41}
    - {name: copper-200, gbps: 200, max_m: 3, price: 72}
    - {name: copper-400, gbps: 400, max_m: 2.5, price: 140}
    - {name: optic-100, gbps: 100, max_m: 400, price: 230, price_per_m: 0.4, watts: 6}
    - {name: optic-200, gbps: 200, max_m: 400, price: 510, price_per_m: 0.6, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 400, price: 940, price_per_m: 1, watts: 17}
workloads:
  - name: large
    weight: 2
    model: {layers: 96, hidden: 14336, seq_len: 4096, ffn_hidden: 40960, gated: true, kv_ratio: 0.125}
    parallel: {tp: 4, pp: 16, virtual_stages: 3}
    global_batch: 12288
  - name: tenants
    copies: 8
    model: {layers: 48, hidden: 4096, seq_len: 4096, ffn_hidden: 14336, gated: true, experts: 32, top_k: 2}
    parallel: {pp: 4, ep: 16}
    global_batch: 4096
    dispatcher: alltoall
    ep_overlap: 0
routing: spray
limits: {max_tiers: 3, max_nics_per_gpu: 2, lossless_classes: 2}
