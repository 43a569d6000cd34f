# The NetBox export gave Ethernet interfaces to switches that were scored as InfiniBand

Kind: a wrong answer. Status: fixed.

Found by a model that tested the exports, with `protocol: InfiniBand NDR`. The default routing and the export each had their own test for InfiniBand, and the export's knew only two words.

Fix: both ask `Switch.is_infiniband`. Test: the last of `tests/report/test_exported_parts.py`.
