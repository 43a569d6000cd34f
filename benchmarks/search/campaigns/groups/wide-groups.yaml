# Expert groups of 256 and 512 on switches of 20 to 40 ports. Prices are invented.
name: wide-groups
cluster: {gpus: 2048, gpus_per_server: 4, scale_up_gbps: 2800, gpu_tflops: 480, servers_per_rack: 8, racks_per_row: 12}
hardware:
  switches:
    - {name: p20, price: 3300, watts: 160, ports: {200: 20, 100: 40}}
    - {name: p32, price: 5900, watts: 240, ports: {200: 32, 100: 64}}
    - {name: p40, price: 8800, watts: 310, ports: {400: 20, 200: 40, 100: 80}}
  nics:
    - {name: 1x100G, ports: 1, gbps: 100, price: 490, watts: 12}
    - {name: 2x100G, ports: 2, gbps: 100, price: 820, watts: 17}
    - {name: 1x200G, ports: 1, gbps: 200, price: 890, watts: 19}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1520, watts: 25}
  cables:
    - {name: dac-100, gbps: 100, max_m: 5, price: 55}
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-100, gbps: 100, max_m: 300, price: 300, price_per_m: 1.2, watts: 6}
    - {name: optic-200, gbps: 200, max_m: 300, price: 580, price_per_m: 1.8, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 300, price: 1020, price_per_m: 2.5, watts: 18}
workloads:
  - name: sparse-512
    model: {layers: 24, hidden: 4096, seq_len: 2048, ffn_hidden: 4096, experts: 512, top_k: 2, moe_layers: 12}
    parallel: {ep: 512}
    global_batch: 8192
    dispatcher: deepep
    ep_overlap: 1
  - name: sparse-256
    model: {layers: 48, hidden: 5120, seq_len: 4096, gated: true, ffn_hidden: 14336, experts: 256, top_k: 6, expert_hidden: 2048}
    parallel: {pp: 4, ep: 256, virtual_stages: 2}
    global_batch: 4096
    dispatcher: deepep
    ep_overlap: 1
routing: ecmp
limits: {max_tiers: 4, max_nics_per_gpu: 2, gpu_forwarding: true, lossless_classes: 2}
