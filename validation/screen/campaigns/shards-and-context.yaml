# Passes that gather shards or send keys and values, in place of all-to-alls.
name: shards-and-context
cluster: {gpus: 6144, gpu_tflops: 520}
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
  - name: sharded
    model: {layers: 60, hidden: 6656, seq_len: 8192, ffn_hidden: 17920, gated: true, kv_ratio: 0.125}
    parallel: {tp: 2, fsdp: 128}
    global_batch: 6144
  - name: long-context
    model: {layers: 80, hidden: 8192, seq_len: 65536, ffn_hidden: 28672, gated: true, kv_ratio: 0.125}
    parallel: {tp: 8, cp: 8, pp: 4, virtual_stages: 2}
    global_batch: 192
routing: ecmp
limits: {lossless_classes: 2}
