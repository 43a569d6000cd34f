# Small switches of at most 64 ports. Prices are invented.
name: radix-64
cluster: {gpus: 16384, gpu: a100, nic_failover: server, servers_per_rack: 2}
hardware:
  switches:
    - {name: p40, price: 8200, ports: {200: 40}}
    - {name: p64, price: 13500, ports: {200: 64}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 880}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1350}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 80}
    - {name: optic-200, gbps: 200, max_m: 500, price: 540, price_per_m: 1}
workloads:
  - {name: gpt3, model: gpt3-175b, parallel: {tp: 8, pp: 8}, global_batch: 2048}
routing: spray
limits: {max_tiers: 3, lossless_classes: 2}
