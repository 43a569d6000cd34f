# Dense and sparse jobs whose steps are short beside their gradients, on servers of four.
name: small-batches
cluster: {gpus: 12288, gpus_per_server: 4, servers_per_rack: 8, gpu_tflops: 650}
hardware:
  switches:
    - {name: 25.6T, price: 20500, watts: 800, ports: {800: 32, 400: 64, 200: 128}}
    - {name: 51.2T, price: 39000, watts: 1100, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 1000, watts: 19}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1550, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1700, watts: 26}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 80}
    - {name: dac-400, gbps: 400, max_m: 3, price: 140}
    - {name: optic-200, gbps: 200, max_m: 500, price: 620, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1100, price_per_m: 1, watts: 18}
workloads:
  - name: dense
    model: {layers: 72, hidden: 10240, seq_len: 4096}
    parallel: {tp: 4, pp: 6, virtual_stages: 4}
    global_batch: 6144
  - name: moe-64
    model: {layers: 32, hidden: 4096, seq_len: 4096, gated: true, ffn_hidden: 14336, experts: 64, top_k: 4,
            expert_hidden: 3584}
    parallel: {tp: 2, pp: 2, ep: 64}
    global_batch: 24576
routing: ecmp
limits: {lossless_classes: 2}
