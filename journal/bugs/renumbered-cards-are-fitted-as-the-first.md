# A test of a host's last cards is fitted on its first

Kind: wrong answer. Status: fixed.

Found in tests of the fixes to calibration. Each host had four cards at 400G and four at 200G. A test of the slow four fitted `link_efficiency` 0.35, where 0.7 is right.

Cause: nccl-tests prints CUDA's device numbers, which start at 0 among the cards that a launcher or `CUDA_VISIBLE_DEVICES` shows. PCI addresses give those cards' order, but not their places among the idle ones.

Fix: A test that shows only the first few cards is refused if a host's cards differ in speed. Each card counts with its fastest host, so that one link that is down refuses nothing.

Test: `test_cards_that_may_be_renumbered_are_not_guessed_where_their_links_differ` in `tests/calibration/test_as_measured.py`.

Cost: On such hosts a test that really ran on the first cards is refused too, since its output is the same.
