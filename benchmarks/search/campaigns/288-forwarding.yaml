# Six-GPU servers, GPUs that may forward, and four-port NICs. Prices are illustrative.
name: 288-forwarding
cluster: {gpus: 288, gpus_per_server: 6, scale_up_gbps: 2400, gpu_tflops: 300}
hardware:
  switches:
    - {name: 1.6T, price: 2600, watts: 150, ports: {200: 8, 100: 16}}
    - {name: 3.6T, price: 5000, watts: 250, ports: {200: 18, 100: 36}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 1079}
    - {name: 2x100G, ports: 2, gbps: 100, price: 1100}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 39}
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-100, gbps: 100, max_m: 100, price: 198}
    - {name: optic-200, gbps: 200, max_m: 100, price: 478}
workloads:
  - name: dense-30b
    model: {layers: 48, hidden: 7168, seq_len: 2048}
    parallel: {tp: 2, pp: 6}
    global_batch: 384
routing: ecmp
limits: {gpu_forwarding: true, lossless_classes: 2}
