"""The screen: phase times from link loads, with every single-switch failure covered."""
