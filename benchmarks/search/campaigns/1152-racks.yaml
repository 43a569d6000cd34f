# Racks of 72 and a long catalogue. Prices are invented.
name: 1152-racks
cluster: {gpus: 1152, gpu: gb200, nic_failover: server}
hardware:
  switches:
    - {name: 6.4T, price: 6500, ports: {400: 16, 200: 32, 100: 64}}
    - {name: 12.8T, price: 11500, ports: {800: 16, 400: 32, 200: 64, 100: 128}}
    - {name: 25.6T, price: 21000, ports: {800: 32, 400: 64, 200: 128, 100: 256}}
    - {name: 51.2T, price: 44000, ports: {800: 64, 400: 128, 200: 256, 100: 512}}
  nics:
    - {name: 4x100G, ports: 4, gbps: 100, price: 1450}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1550}
    - {name: 2x400G, ports: 2, gbps: 400, price: 2500}
    - {name: 1x800G, ports: 1, gbps: 800, price: 2300}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 45}
    - {name: optic-100, gbps: 100, max_m: 500, price: 310, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-200, gbps: 200, max_m: 500, price: 590, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 150}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1020, price_per_m: 1}
    - {name: dac-800, gbps: 800, max_m: 2, price: 260}
    - {name: optic-800, gbps: 800, max_m: 500, price: 1900, price_per_m: 1}
workloads:
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 4, pp: 4}, global_batch: 576}
routing: spray
limits: {lossless_classes: 2}
