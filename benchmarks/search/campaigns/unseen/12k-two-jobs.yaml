# A dense job and a sparse one, on 12,288 GPUs in racks of six servers. Prices are invented.
name: two-jobs
cluster: {gpus: 12288, gpu_tflops: 480, servers_per_rack: 6, racks_per_row: 16}
hardware:
  switches:
    - {name: 25.6T, price: 16800, watts: 800, ports: {400: 64, 200: 128}}
    - {name: 38.4T, price: 27500, watts: 1150, ports: {800: 48, 400: 96, 200: 192}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1500, watts: 24}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1550, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 70}
    - {name: dac-400, gbps: 400, max_m: 3, price: 140}
    - {name: optic-200, gbps: 200, max_m: 500, price: 610, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1050, price_per_m: 1, watts: 18}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1980, price_per_m: 1.5, watts: 30}
workloads:
  - name: dense-130b
    weight: 2
    model: {layers: 72, hidden: 12288, seq_len: 4096}
    parallel: {tp: 8, pp: 6, virtual_stages: 2}
    global_batch: 3072
  - name: moe-48
    model: {layers: 48, hidden: 5120, seq_len: 4096, experts: 48, top_k: 2, moe_layers: 24}
    parallel: {tp: 2, pp: 4, ep: 24}
    global_batch: 12288
    dispatcher: deepep
    ep_overlap: 1
routing: ecmp
limits: {lossless_classes: 2}
