# A wiring was refused although a dearer switch fitted the racks

Kind: wrong answer. Status: fixed.

Adding a cheap switch to a quote made wirings unbuildable, if it was too hot or too tall for a rack, or if the racks held too few of it.

Cause: Switches were chosen by price, and placed afterwards.

Leaving out the models that fit no rack would mend only the first case. Dropping a model altogether would fail where it alone has a spine's ports.

Fix: When the racks run out, each protocol is tried alone, and then the models that have a lower or cooler rival are avoided, together and one by one.
An avoided model is still bought where no other has the ports. The cheapest of up to 16 tries wins. Switches with like ports are not mixed to fill the last rack.

Test: `tests/fabric/test_site.py`.

Cost: none for a wiring that fits at once. One that does not may be placed 16 times.
