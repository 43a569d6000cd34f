# 1,024 GPUs training GPT-3 175B on 12.8T switches. Prices are illustrative.
name: example-1k
cluster:
  gpus: 1024
  gpu: h100
  gpu_price: 35000 # with its share of the server
hardware:
  switches:
    - {name: 12.8T, price: 12000, watts: 600, ports: {400: 32, 200: 64}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: dac-400, gbps: 400, max_m: 3, price: 160}
    - {name: optic-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 18}
workloads:
  - name: gpt3
    model: {layers: 96, hidden: 12288, seq_len: 2048}
    parallel: {tp: 8, pp: 8, virtual_stages: 3}
    global_batch: 1536
routing: ecmp
limits: {lossless_classes: 2} # leave this out unless your switches can change a packet's class
search:
  evaluations: 20000
