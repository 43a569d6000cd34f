# Offers, claims, ownership, phases, halls, modules, layouts, flaps and measurements, all together.
name: everything
cluster:
  gpus: 64
  gpu: h100
  gpu_price: 30000
  gpu_memory_gb: 80
  servers_per_rack: 2
  racks_per_row: 2
  phases: [{gpus: 32}, {gpus: 64, months: 12}]
growth: {discount_rate: 0.1, life_months: 60, price_per_move: 50}
ownership: {years: 4, price_per_kwh: 0.11, pue: 1.3}
limits: {max_order: 900000}
failures: {flaps: {per_year: 4, seconds: 8}}
site:
  halls:
    - {name: A, racks: 2, network_racks: 2}
    - {name: B, racks: 2, network_racks: 2}
  routes: [{between: [A, B], metres: 60, max_links: 96}]
hardware:
  fibres:
    - {name: smf-15, medium: smf, metres: 15, price: 80.1, spares: 0.02}
    - {name: smf-100, medium: smf, metres: 100, price: 140.35, spares: 0.02}
offers:
  - name: twin
    routing: spray
    link_efficiency: 0.95
    hop_latency_us: 0.5
    failures: {switch_per_year: 0.003}
    hardware:
      switches: [{name: ib-32, price: 15000, watts: 500, ports: {400: 32}}]
      nics: [{name: ib-nic, ports: 1, gbps: 400, price: 1700, watts: 25}]
      modules:
        - {name: ib-twin, fits: [ib-32], ports: {400: 2}, medium: smf, max_m: 500, price: 1100, watts: 17, failures_per_year: 0.01, spares: 0.05}
        - {name: ib-host, fits: [host], ports: {400: 1}, medium: smf, max_m: 500, price: 600, watts: 9, spares: 0.05}
      extras: [{name: manager, per: server, price: 1000}]
  - name: plain
    routing: ecmp
    hardware:
      switches: [{name: eth-16, price: 7000, watts: 350, ports: {400: 16}, owned: 1}]
      nics: [{name: eth-nic, ports: 1, gbps: 400, price: 1500, watts: 25}]
      cables: [{name: dac, gbps: 400, max_m: 3, price: 160}]
      modules:
        - {name: dr4, fits: [eth-16, host], ports: {400: 1}, medium: smf, max_m: 500, price: 550, watts: 9, spares: 0.05}
      discounts: [{from: 100000, off: 0.05}]
workloads:
  - name: dense
    model: {layers: 8, hidden: 4096, seq_len: 2048}
    parallel: [{tp: 4, pp: 2}, {tp: 4, pp: 2, schedule: dualpipe, order: [tp, pp, dp]}]
    global_batch: 64
measured:
  - {design: fat-tree@twin, gpus: 32, global_batch: 32, step_s: 0.2, parallel: {schedule: 1f1b, order: [tp, dp, pp]}}
search: {evaluations: 60}
