# 4,096 GPUs in four halls, with ducts that hold few links. Prices are illustrative.
name: example-halls
cluster:
  gpus: 4096
  gpu: h100
  gpu_price: 35000 # with its share of the server
  racks_per_row: 8
site:
  halls: # servers fill them in this order, four to a rack
    - {name: A, racks: 32, network_racks: 16}
    - {name: B, racks: 32, network_racks: 16}
    - {name: C, racks: 32, network_racks: 16}
    - {name: D, racks: 32, network_racks: 16}
  routes: # a ring, so links from A to C pass through B or D
    - {between: [A, B], metres: 120, max_links: 640}
    - {between: [B, C], metres: 180, max_links: 640}
    - {between: [C, D], metres: 120, max_links: 640}
    - {between: [D, A], metres: 180, max_links: 640}
  network_rack: {kw: 20, u: 42}
  server_rack: {u: 0} # no room for switches
hardware:
  switches:
    - {name: 12.8T, price: 13000, watts: 550, height_u: 1, ports: {400: 32, 200: 64}}
    - {name: 25.6T, price: 19000, watts: 750, height_u: 2, ports: {400: 64, 200: 128}}
  nics:
    - {name: 1x400G, ports: 1, gbps: 400, price: 1700, watts: 25}
    - {name: 2x200G, ports: 2, gbps: 200, price: 1800, watts: 25}
  cables:
    - {name: mmf-200, gbps: 200, max_m: 50, price: 480, watts: 9}
    - {name: mmf-400, gbps: 400, max_m: 50, price: 900, watts: 15}
    - {name: smf-200, gbps: 200, max_m: 500, price: 700, price_per_m: 1, watts: 10}
    - {name: smf-400, gbps: 400, max_m: 500, price: 1300, price_per_m: 1, watts: 17}
workloads:
  - name: dense
    model: llama3-405b
    parallel: {tp: 8, pp: 8, virtual_stages: 4}
    global_batch: 1024
routing: spray
search:
  evaluations: 10000
