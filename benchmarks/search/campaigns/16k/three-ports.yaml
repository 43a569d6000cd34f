# Cards of three ports, under sprayed traffic. Prices are invented.
name: three-ports
cluster: {gpus: 16384, gpu: h200, nic_failover: server}
hardware:
  switches:
    - {name: 19.2T, price: 16000, ports: {400: 48, 200: 96, 100: 192}}
    - {name: 38.4T, price: 33000, ports: {400: 96, 200: 192, 100: 384}}
  nics:
    - {name: 1x200G, ports: 1, gbps: 200, price: 900}
    - {name: 3x100G, ports: 3, gbps: 100, price: 1150}
    - {name: 1x400G, ports: 1, gbps: 400, price: 1750}
  cables:
    - {name: dac-100, gbps: 100, max_m: 3, price: 50}
    - {name: optic-100, gbps: 100, max_m: 500, price: 310, price_per_m: 1}
    - {name: dac-200, gbps: 200, max_m: 3, price: 90}
    - {name: optic-200, gbps: 200, max_m: 500, price: 640, price_per_m: 1}
    - {name: dac-400, gbps: 400, max_m: 3, price: 170}
    - {name: optic-400, gbps: 400, max_m: 500, price: 1250, price_per_m: 1}
workloads:
  - {name: mixtral-8x22b, model: mixtral-8x22b, parallel: {pp: 8, ep: 8}, global_batch: 8192}
  - {name: llama-70b, model: llama3-70b, parallel: {tp: 4, pp: 4}, global_batch: 2048}
routing: spray
limits: {max_tiers: 3, lossless_classes: 2}
