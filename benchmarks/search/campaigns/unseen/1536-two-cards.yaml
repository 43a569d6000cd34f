# Held out from tuning. Two cards a GPU, three speeds and sprayed packets. Prices are invented.
name: 1536-two-cards
cluster: {gpus: 1536, gpu: b200}
hardware:
  switches:
    - {name: 14.4T, price: 13000, ports: {400: 36, 200: 72}}
    - {name: 51.2T, price: 47000, ports: {800: 64, 400: 128, 200: 256}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 880}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1480}
  cables:
    - {name: dac-200, gbps: 200, max_m: 3, price: 85}
    - {name: optic-200, gbps: 200, max_m: 500, price: 610, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 150}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1040, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 250}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1800, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 8, pp: 4}, global_batch: 768}
routing: spray
limits: {max_nics_per_gpu: 2, lossless_classes: 2}
