"""Checks of the fine stage against references. Run each as `python -m validation.fine.NAME`."""
