# What the exports assume of other tools

**Problem.** An export that its tool refuses, or reads as another fabric, is found out on the day of
installation. Notes taken from each tool's documentation had never been run against the tool.

## What was checked, and what it changed

| Tool | Checked against | Finding |
| --- | --- | --- |
| NetBox | `dcim/forms/bulk_import.py` and `dcim/choices.py` of 4.6.8; then a real 4.7.3 | Device names are unique only within a site, so the cable file also names each side's site. There are types up to 1.6T. |
| SimAI | `SetupNetwork` in `network_frontend/ns3/common.h`, and `SimAI.conf` (August 2026) | Link i gets the subnet 10.(i / 254 + 1).(i % 254 + 1).0, hence 64,770 links. The stock ECN maps cover 25, 50, 100, 200, 400 and 1,600 Gbps, and a missing rate is an assertion failure. |
| Cumulus PTM | NVIDIA's user guide | It compares host and port names with LLDP's, and reads undirected graphs only. |

A wrong guess: that NetBox could not be run without a checkout and a web server. It is on PyPI, and
Django's test client can post to its import pages inside a transaction that is rolled back. That is
`validation/netbox_import.py`. It needs Python 3.12, PostgreSQL and Redis, and its migrations alone
took nine minutes on a busy machine, so it is not in the tests.

## Decisions

- **Servers or GPUs as the hosts.** The scored graph has GPUs, but LLDP and NetBox know servers. So
  `dot` and `netbox` have servers, with a port-name template, and `cables` and `graphml` keep GPUs.
  Two sets of names could drift apart, so the cable list carries both.
- **Cable lengths in the bill.** A cable priced by the metre has no one unit price. A mean price would
  not multiply back to the total, and a length in the name would no longer match the catalogue. There
  is a row for each length and a sixth column. Amounts are decimals made from integers: the tests use
  prices such as 7000.01 and 1.07 a metre, and a price on power.
- **A file that SimAI can't address is still written**, with a note. The limit is one line of SimAI's
  source, and the file is right.
- **Formulas in CSV.** A leading `'` changes the name, which NetBox would then store. The other way is
  that `=1+1` in a shared quote runs in the buyer's spreadsheet. Only names that begin with `=`, `+`,
  `-` or `@` pay.
- **Templates are not `str.format`**, which would let a typo raise a traceback and follow attributes.
  Names are checked to be plain and distinct after filling, so DOT needs no escaping.
- **GraphML is written as text.** It has a few distinct values repeated some 300,000 times, so each is
  escaped once: 0.5 s for 65,536 cables, building the wiring included.
