"""Judges an event log by docs/promises.md.

The rules are written from the promises and not from the code, and know nothing but the events.
So nothing here imports the product or the rest of the rig.
"""
