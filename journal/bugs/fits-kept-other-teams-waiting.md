# Two teams' fits kept every other submission waiting

Kind: broken promise. Status: fixed.

Cause: A fit may take 1,200 s, and ran in the four processes in which a server also checks campaigns, picks and renders fronts. Two teams could fill them.

Fix: Fits have two processes of their own, of which a team gets one. They can delay only other fits.

Test: `tests/service/api/test_fitting.py`.
