# Small switches, GPUs that forward, and expert groups of over a hundred servers. Prices are invented.
name: 4k-small-switches
cluster: {gpus: 4096, gpus_per_server: 4, scale_up_gbps: 3200, gpu_tflops: 480, servers_per_rack: 8, racks_per_row: 12}
hardware:
  switches:
    - {name: p16, price: 2700, watts: 130, ports: {200: 16, 100: 32}}
    - {name: p24, price: 5000, watts: 180, ports: {200: 24, 100: 48}}
    - {name: p32, price: 7400, watts: 250, ports: {400: 16, 200: 32}}
  nics:
    - {name: 1x100G, ports: 1, gbps: 100, price: 500, watts: 13}
    - {name: 2x100G, ports: 2, gbps: 100, price: 880, watts: 17}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1620, watts: 25}
  cables:
    - {name: dac-100, gbps: 100, max_m: 5, price: 55}
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-100, gbps: 100, max_m: 300, price: 300, price_per_m: 1.5, watts: 6}
    - {name: optic-200, gbps: 200, max_m: 300, price: 590, price_per_m: 2, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 300, price: 1100, price_per_m: 3, watts: 18}
workloads:
  - name: sparse-512
    model: {layers: 32, hidden: 5120, seq_len: 4096, gated: true, ffn_hidden: 12288, experts: 256, top_k: 8, expert_hidden: 2048}
    parallel: {tp: 2, pp: 4, ep: 256, virtual_stages: 2}
    global_batch: 8192
    dispatcher: deepep
    ep_overlap: 1
routing: ecmp
limits: {max_tiers: 4, max_nics_per_gpu: 2, gpu_forwarding: true, lossless_classes: 2}
