# A round trip through NetBox loses ranks and spoils names

Kind: wrong answer. Status: fixed.

Found by running NetBox 4.7.8. Our export was imported, exported again and read back. Hosts were then called `wren01 (West/wren01)`, and the ranks in our own comments
were ignored: 1.88 s a step where they give 4.59 s. InfiniBand ports had Ethernet types, and NetBox's lists of connections were refused.

Cause: Only the columns of NetBox's import were known. Its export has others, and shows each device with its asset tag.

Fix: `importing/netbox.py` reads its four layouts, with the comments, and drops a tag unless two devices share a name. An interface's type follows the switches' protocol.

Test: `test_a_round_trip_through_netbox_keeps_ranks_and_names` and `test_netbox_gets_ports_of_the_wirings_protocol` in `tests/importing/test_formats.py`.
