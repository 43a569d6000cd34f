# Three bids for 1,152 B300 GPUs. The search finds each one's best wiring, and the price at which
# a loser would win. Prices are illustrative.
name: three-offers
cluster: {gpus: 1152, gpu: b300, gpu_price: 50000, switch_space_u: 0}
hardware: # what every offer has
  fibres:
    - {sku: SMF-15, medium: smf, metres: 15, price: 80, spares: 0.02}
    - {sku: SMF-50, medium: smf, metres: 50, price: 120, spares: 0.02}
offers:
  - name: infiniband
    routing: spray
    hardware:
      switches: [{sku: IB-144, price: 120000, watts: 2900, ports: {800: 144}}]
      nics: [{sku: IB-NIC, ports: 1, gbps: 800, price: 2000, watts: 50}]
      modules:
        - {sku: IB-TWIN, fits: [IB-144], ports: {800: 2}, medium: smf, max_m: 500, price: 1400, watts: 30, spares: 0.05}
        - {sku: IB-HOST, fits: [host], ports: {800: 1}, medium: smf, max_m: 500, price: 800, watts: 17, spares: 0.05}
      extras: [{sku: IB-MANAGER, per: server, price: 1000}]
  - name: ethernet
    routing: ecmp
    hardware:
      switches: [{sku: ETH-64, price: 37000, watts: 940, ports: {800: 64, 400: 128}, owned: 8}]
      nics: [{sku: ETH-NIC, ports: 2, gbps: 400, price: 2000, watts: 50}]
      modules:
        - {sku: ETH-DR8, fits: [ETH-64, host], ports: {800: 1, 400: 2}, medium: smf, max_m: 500, price: 800, watts: 17, spares: 0.05}
      extras: [{sku: ETH-SUPPORT, per: switch, price: 4000}]
      discounts: [{from: 5e6, off: 0.05}]
  - name: cpo
    routing: spray
    hardware:
      switches: [{sku: CPO-128, price: 150000, watts: 2600, ports: {800: 128, 400: 256}}]
      nics: [{sku: CPO-NIC, ports: 2, gbps: 400, price: 2200, watts: 50}]
      modules:
        - {name: co-packaged, built_in: true, fits: [CPO-128], ports: {800: 1, 400: 2}, medium: smf, max_m: 500, price: 0}
        - {sku: CPO-HOST, fits: [host], ports: {400: 2}, medium: smf, max_m: 500, price: 800, watts: 17, spares: 0.05}
workloads:
  - {name: moe, model: qwen3-235b, parallel: {pp: 4, ep: 32}, global_batch: 4608, dispatcher: deepep, ep_overlap: 0}
limits: {lossless_classes: 1}
search: {evaluations: 3000}
