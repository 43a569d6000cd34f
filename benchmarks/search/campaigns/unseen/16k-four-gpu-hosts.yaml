# Hosts of four GPUs that must outlive any switch, under a limit on power. Prices are invented.
name: four-gpu-hosts
cluster: {gpus: 16384, gpus_per_server: 4, host_gbps: 900, scale_up_gbps: 3600, gpu_tflops: 650, servers_per_rack: 8, racks_per_row: 16}
hardware:
  switches:
    - {name: 12.8T, price: 9900, watts: 520, ports: {400: 32, 200: 64, 100: 128}}
    - {name: 51.2T, price: 34000, watts: 1250, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 2x100G, ports: 2, gbps: 100, price: 780, watts: 17}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1400, watts: 24}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2300, watts: 42}
  cables:
    - {name: dac-100, gbps: 100, max_m: 5, price: 45}
    - {name: dac-200, gbps: 200, max_m: 3, price: 80}
    - {name: aec-400, gbps: 400, max_m: 7, price: 420, watts: 9}
    - {name: optic-100, gbps: 100, max_m: 500, price: 250, price_per_m: 0.5, watts: 6}
    - {name: optic-200, gbps: 200, max_m: 500, price: 560, price_per_m: 0.7, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 990, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1850, price_per_m: 1.5, watts: 30}
workloads:
  - name: dense-70b
    model: {layers: 80, hidden: 8192, seq_len: 4096, ffn_hidden: 28672, gated: true, kv_ratio: 0.125}
    parallel: {tp: 4, pp: 8, virtual_stages: 2}
    global_batch: 8192
routing: ecmp
limits: {max_tiers: 3, survive_any_switch: true, max_watts: 2600000, lossless_classes: 2}
